package trace_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// The service ends at hub's hand-over, in its own region. The operator's flows carry its packets on to a host at e.
func TestWhatIsCarriedOnFromAHandOverIsStillJudged(t *testing.T) {
	const onward, toTheHost = "hub 5 in=to-cairn set_field:eth_dst=06:00:00:00:00:02 e-twin", "e 5 dst=10.1.0.0/16,in=hub-twin host"
	for name, c := range map[string]struct {
		policies []netfile.Policy
		last     string
		want     []string
	}{
		"under no policy":    {nil, toTheHost, nil},
		"round its firewall": {westEastFirewall, toTheHost, []string{"web bypass 10.1.0.0 [w hub e]"}},
		"and lost there":     {nil, "e 5 dst=10.2.0.0/16 host", []string{"web black hole 10.1.0.0 [w hub e]"}},
	} {
		service := web
		service.To = "hub"
		w := newWorld(t, netfile.Network{Policies: c.policies, Services: []netfile.Service{service}}, "w-hub hub-e hub-fw").lay("w hub")
		w.flows(append([]string{"w 5 dst=10.1.0.0/16,in=host to-cairn", onward, c.last}, allMoved...)...).wantAudit(t, name, c.want)
	}
}
