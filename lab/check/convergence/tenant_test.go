package convergence_test

import (
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

func TestTenantsAndListsOfRolesAreJudged(t *testing.T) {
	for _, c := range []struct {
		vlan uint16
		via  netfile.Role
		want string
	}{{7, "firewall", ""}, {8, "firewall", "another port or VLAN"}, {7, "firewall;nat", "passed no nat"}, {7, "nat;firewall", "passed no nat"}} {
		n := guarded(3, 1)
		s := &n.Services[0]
		s.FromPort, s.FromVLAN, s.ToPort, s.ToVLAN, n.Policies[0].Via = "in", 5, "out", 7, c.via
		got := measure(n, nil, reports{
			swap(-1, 2, last, rule.Exit{Attachment: rule.Attachment{Port: "out", VLAN: c.vlan}}.Action()),
			set(-1, 0, rule.Rule{Service: 1, Match: rule.Match{Prefix: prefix, From: rule.Attachment{Port: "in", VLAN: 5}}, Action: rule.Action{Port: "e0", Next: first}}),
		})
		if text := strings.Join(got.Violations, "\n"); !strings.Contains(text, c.want) || (got.Out == 0 && text == "") != (c.want == "") {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
