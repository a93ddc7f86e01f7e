package trace_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func TestAuditFollowsALineBothWays(t *testing.T) {
	line := netfile.Service{Name: "web", Line: true, From: "e", FromPort: "out", FromVLAN: 7, To: "w", ToPort: "in"}
	for name, c := range map[string]struct {
		back   string
		change func(*plan.Service)
		want   []string
	}{
		"a sound line":       {back: "w hub fw* hub e"},
		"no way back":        {want: []string{"web black hole invalid IP [w]"}},
		"round the firewall": {back: "w hub e", want: []string{"web bypass invalid IP [w hub e]"}},
		"to another VLAN":    {"w hub fw* hub e", func(s *plan.Service) { s.Out.VLAN = 8 }, []string{"web leak invalid IP [w hub fw hub e]"}},
	} {
		w := newWorld(t, netfile.Network{Policies: westEastFirewall, Services: []netfile.Service{line}}, "hub-w hub-fw hub-e").lay("e hub fw* hub w").flows(append(allMoved, passAll)...)
		back := w.View.Plan().Services()[0].Reversed()
		if c.change != nil {
			c.change(&back)
		}
		if c.back != "" {
			w.layAs(back, c.back)
		}
		w.wantAudit(t, name, c.want)
	}
}
