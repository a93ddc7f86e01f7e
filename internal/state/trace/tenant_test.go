package trace_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAuditFindsLeaksBetweenTenants(t *testing.T) {
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "w", Region: "west", Role: netfile.Edge}}}
	p := must.Get(bootstrap.New(network, bootstrap.Options{Seed: 1})).Plan
	var services []plan.Service
	for i, name := range []string{"red", "blue"} {
		vlan := uint16(100 * i)
		services = append(services, plan.Service{
			ID: uint32(1 + i), Name: name, Prefix: netip.MustParsePrefix("10.1.0.0/16"),
			In: plan.Attachment{Port: "in", VLAN: vlan}, Out: plan.Attachment{Port: "out", VLAN: vlan},
		})
	}
	for name, c := range map[string]struct {
		exits   [2]int
		planned int
		flow    string
		want    []string
	}{
		"each to its own":           {[2]int{0, 1}, 2, "5 dst=10.1.0.0/16 out", nil},
		"a rule for the wrong VLAN": {[2]int{1, 1}, 2, "5 any", []string{"red leak"}},
		"a flow above the rules":    {[2]int{0, 1}, 2, "65000 dst=10.1.7.0/24 host", []string{"red leak", "blue leak"}},
		"a removed service's rule":  {[2]int{0, 1}, 1, "5 any", []string{" leak"}},
	} {
		s := trace.NewSnapshot()
		s.Table("w").Add(parseFlow(strings.Fields(c.flow)))
		for i, service := range services {
			match := rule.Match{Prefix: service.Prefix, From: rule.Attachment(service.In)}
			s.Table("w").Add(rule.Rule{Service: service.ID, Match: match, Action: rule.Exit{Attachment: rule.Attachment(services[c.exits[i]].Out)}.Action()}.Flow())
		}
		var found []string
		coverage := trace.Audit(p, s, func(f trace.Finding) { found = append(found, fmt.Sprint(f.Service, " ", f.Fault)) }, services[:c.planned]...)
		if !slices.Equal(found, c.want) || coverage.Unfollowed > 0 {
			t.Errorf("%s: found %q, with %+v", name, found, coverage)
		}
	}
}
