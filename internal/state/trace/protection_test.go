package trace_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// square is the ring w e fw x, with a service from w straight to e, whose bypass goes the other way round.
// Ports are named after the switch that they face.
type square struct {
	// down has links as in "w-e", and cut the port of w to suppose cut.
	down, cut string
	policy    bool
	// extraHops is added to the protection's.
	extraHops int
	flows     []string
}

// look returns the service's way, and then what audit says.
func (q square) look() string {
	prefix, names := netip.MustParsePrefix("10.1.0.0/16"), []string{"w", "e", "fw", "x"}
	network, s := &netfile.Network{Services: []netfile.Service{{Name: "web", Prefix: prefix, From: "w", To: "e"}}}, trace.NewSnapshot()
	s.Cut(trace.End{Switch: "w", Port: q.cut})
	for i, name := range names {
		next := names[(i+1)%len(names)]
		network.Switches = append(network.Switches, netfile.Switch{Name: name, Region: "r", Role: netfile.Core})
		network.Links = append(network.Links, netfile.Link{A: name, APort: next, B: next, BPort: name, Cost: 1})
		s.AddLink(&pb.LinkInfo{A: name, APort: next, B: next, BPort: name, Up: !strings.Contains(" "+q.down, " "+name+"-"+next)})
		for _, f := range []*pb.Flow{rule.BypassEnd(), rule.BypassStray(), {Table: rule.ProtectionTable, Cookie: rule.FailoverCookie, Match: &pb.Match{}}, rule.Transit{Ring: 99, Port: name}.Flow()} {
			s.Table(next).Add(f)
		}
	}
	if network.Switches[2].Role = netfile.Firewall; q.policy {
		network.Policies = []netfile.Policy{{FromRegion: "r", ToRegion: "r", Via: netfile.Firewall}}
	}
	p := must.Get(bootstrap.New(network, bootstrap.Options{Seed: 1})).Plan
	id := p.Services()[0].ID
	label := rule.NewLabel(id, false, rule.Cleared, 1, 0)
	s.Table("w").Add(rule.Rule{Service: id, Match: rule.Match{Prefix: prefix}, Action: rule.Action{Port: "e", Next: label}}.Flow())
	s.Table("e").Add(rule.Rule{Service: id, Match: rule.Match{Label: label}, Action: rule.Action{Deliver: true}}.Flow())
	s.Table("w").Add(rule.Protection{Port: "e", Via: "x", Ring: 99, Hops: uint8(3 + q.extraHops)}.Flow())
	s.Table("x").Add(rule.Protection{Port: "fw", Via: "w", Ring: 98, Hops: 3}.Flow())
	for _, text := range q.flows {
		words := strings.Fields(text)
		s.Table(words[0]).Add(parseFlow(words[1:]))
	}
	way := trace.Follow(s, trace.Packet{End: trace.End{Switch: "w"}, Dst: prefix.Addr()})[0]
	said := fmt.Sprint(way.Fate, way.Switches())
	coverage := trace.Audit(p, s, func(f trace.Finding) {
		if f.Service != "" {
			said += fmt.Sprint("; ", f.Fault, f.Way.Switches())
		}
	})
	return said + strings.Repeat("; unready", coverage.Unready) + strings.Repeat("; unfollowed", min(1, coverage.Unfollowed))
}

func TestTraceAndAuditFollowBypasses(t *testing.T) {
	gates := []string{"w 65533 labels", "w 65534 labels,token,in=e admit", "e 65533 labels", "e 65534 labels,token,in=fw admit", "e 65534 labels,token,in=w admit"}
	for name, c := range map[string]struct {
		square
		want string
	}{
		"not in use":                {square{}, "delivered[w e]"},
		"in use":                    {square{down: "w-e"}, "delivered[w x fw e]"},
		"a supposed cut":            {square{cut: "e", flows: gates}, "delivered[w x fw e]"},
		"a dead agent":              {square{down: "w-e", flows: gates}, "delivered[w e]"},
		"a shut gate":               {square{flows: gates[:4]}, "delivered[w x fw e]"},
		"a fence on the way":        {square{down: "w-e", flows: []string{"x 65533 labels"}}, "dropped[w x]; black hole[w x]; unready"},
		"a link of the bypass":      {square{down: "fw-x"}, "delivered[w e]; unready"},
		"no second bypass":          {square{down: "w-e fw-x"}, "sent to a link that is down[w x]; black hole[w x]; unready"},
		"a firewall only crossed":   {square{down: "w-e", policy: true}, "delivered[w x fw e]; bypass[w x fw e]; unfollowed"},
		"too few hops":              {square{extraHops: -1}, "delivered[w e]; broken protection[w x fw]"},
		"back into itself":          {square{extraHops: 1}, "delivered[w e]; broken protection[w x fw e w]"},
		"twice round":               {square{extraHops: 4}, "delivered[w e]; broken protection[w x fw e w x]"},
		"twice round, and in use":   {square{down: "w-e", extraHops: 4, flows: []string{"e 65000 label=99 clear_in_port fw", "fw 65000 label=99 clear_in_port e"}}, "loops[w x fw e fw e]; loop[w x fw e fw e]; broken protection[w x fw e fw e]"},
		"an operator's drop":        {square{flows: []string{"x 65000 eth_type=0x8847"}}, "delivered[w e]; broken protection[w x]"},
		"an operator's leak":        {square{flows: []string{"x 65000 label=99 host"}}, "delivered[w e]; broken protection[w x]"},
		"an operator's lower label": {square{flows: []string{"x 5 label=99 host"}}, "delivered[w e]"},
	} {
		if got := c.look(); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
