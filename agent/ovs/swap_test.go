package ovs_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func successor(prefix string) *pb.Flow {
	return rule.Rule{Service: 2, Match: rule.Match{Prefix: netip.MustParsePrefix(prefix)}}.Flow()
}

// The decision also removes service 9's rule, which nothing may hold up. Service 8's goes in the next, which shows that the first is done.
func TestAFirstRuleGoesOnlyWithThoseThatTakeItsPlace(t *testing.T) {
	const agentsOwn, installed = 9, 3
	limit := func(flows int) func(*testing.T, *bridge, *attached) {
		return func(t *testing.T, b *bridge, _ *attached) {
			must.Pass(t, b.Configure(t.Context(), "-- --id=@t create Flow_Table flow_limit=%d overflow_policy=refuse -- set Bridge br0 flow_tables=0=@t", flows))
		}
	}
	unfence := func(t *testing.T, b *bridge, a *attached) {
		b.fill(t)
		must.Pass(t, b.Exec(t.Context(), "ovs-ofctl del-flows br0 cookie=%#x/-1", rule.FenceCookie))
		a.await(t, rule.FenceCookie)
	}
	wider := []*pb.Flow{successor("10.0.0.0/15")}
	for name, c := range map[string]struct {
		prepare func(*testing.T, *bridge, *attached)
		set     []*pb.Flow
		swapped bool
	}{
		"a full table":                     {limit(agentsOwn + installed), wider, true},
		"beside rules that find no room":   {limit(agentsOwn + installed), append([]*pb.Flow{entrance(5, ""), entrance(6, "")}, wider...), true},
		"too many take its place":          {limit(agentsOwn + installed), []*pb.Flow{successor("10.1.0.0/24"), successor("10.1.1.0/24"), successor("10.1.2.0/24")}, false},
		"a table that is over its limit":   {limit(1), wider, false},
		"a bridge that has lost its fence": {unfence, wider, false},
	} {
		t.Run(name, func(t *testing.T) {
			b, a := carrying(t)
			a.Install([]*pb.Flow{entrance(1, ""), entrance(8, ""), entrance(9, "")}, nil)
			a.await(t, rule.Cookie|9, ":0")
			c.prepare(t, b, a)
			a.Install(c.set, []*pb.Flow{entrance(1, ""), entrance(9, "")})
			a.Install(nil, []*pb.Flow{entrance(8, "")})
			a.await(t, rule.Cookie|8)
			a.await(t, rule.Cookie|9)
			there, gone := uint64(1), uint64(2)
			if c.swapped {
				there, gone = gone, there
			}
			a.await(t, rule.Cookie|there, ":0")
			a.await(t, rule.Cookie|gone)
		})
	}
}

func TestAWiderRuleDropsWhileANarrowerOneHasNoRoom(t *testing.T) {
	b, a := carrying(t)
	a.Install([]*pb.Flow{entrance(3, "east"), entrance(8, "")}, nil)
	a.await(t, rule.Cookie|8, ":0")
	b.fill(t)
	a.Install([]*pb.Flow{successor("10.1.7.0/24")}, nil)
	a.await(t, rule.Cookie|1, ":0")
	both := []*pb.Flow{successor("10.1.7.0/24"), entrance(1, "east")}
	a.Install(both, []*pb.Flow{entrance(8, "")})
	a.await(t, rule.Cookie|8)
	a.await(t, rule.Cookie|1, ":0")
	a.await(t, rule.Cookie|3, ":2")
	must.Pass(t, b.Configure(t.Context(), "clear Bridge br0 flow_tables"))
	a.Install(both, nil)
	a.await(t, rule.Cookie|1, ":2")
}

func TestAWiderRuleReturnsOnlyWithDropsForThoseThatWereLostWithIt(t *testing.T) {
	for port, lose := range map[string]string{
		"":    "ovs-ofctl del-flows br0 table=0,ip,nw_dst=10.0.0.0/8",
		"red": "ovs-vsctl del-port br0 red -- add-port br0 red -- set Interface red type=patch options:peer=none ofport_request=9",
	} {
		first := func(service uint32, prefix string) *pb.Flow {
			match := rule.Match{Prefix: netip.MustParsePrefix(prefix), From: rule.Attachment{Port: port}}
			return rule.Rule{Service: service, Match: match, Action: rule.Action{Deliver: true}}.Flow()
		}
		b := newBridge(t)
		b.addPort(t, "red", 5)
		a, rules := attach(t, ovs.Config{Socket: b.Socket()}), []*pb.Flow{first(1, "10.0.0.0/8"), first(2, "10.2.0.0/24"), first(3, "10.3.0.0/24")}
		if port != "" {
			a.Install([]*pb.Flow{rule.Admission(2, rule.Attachment{Port: port}, netip.MustParsePrefix("10.2.0.0/24"), 1).Flow()}, nil)
		}
		a.Install(rules, nil)
		a.reports(t, rules...)
		a.Install(nil, rules[2:])
		a.await(t, rule.Cookie|3)
		must.Pass(t, b.Exec(t.Context(), "%s", lose))
		count := func(service uint64) int {
			return strings.Count(must.Get(b.Output(t.Context(), "ovs-ofctl dump-flows br0 cookie=%#x/-1", rule.Cookie|service)), "cookie=")
		}
		if port == "" {
			a.await(t, rule.Cookie|2, ":0")
		} else {
			must.Await(t, "the driver knows of the loss", func() bool { return count(2) == 0 && len(a.Ports()) == 1 })
		}
		a.Install(rules[:1], nil)
		drop := first(2, "10.2.0.0/24")
		drop.Actions = nil
		if a.reports(t, drop, rules[0]); count(1) != 1 || count(3) != 0 {
			t.Errorf("at the port %q, the wider rule is missing, or a removed one is back", port)
		}
	}
}
