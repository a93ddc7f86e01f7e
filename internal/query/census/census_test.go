package census_test

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// forwarding returns a network whose links are up, and whose switches take services.
func forwarding(t *testing.T, network *netfile.Network) *vt.Net {
	n := vt.New(t, network)
	for _, sw := range n.Boot().Connect().S {
		n.Commit(sw.Report(vt.Set(entries.Forwards())))
	}
	return n
}

// local is the one rule of a service that crosses no link.
func local(v *view.View, s plan.Service) *pb.Observation {
	terms := fabric.New(v).Terms(&s)
	return vt.Set(terms.Rule(&segment.Chain{Stops: []segment.Stop{{Switch: s.From}}, Terms: terms.Digest}, 0, nil).Entry().Flow())
}

func TestEachVersionListsItsFirstServicesThatAreDown(t *testing.T) {
	const services = 40
	network := vt.Ring(3, 1)
	for i := range byte(services) {
		network.Services = append(network.Services, netfile.Service{Name: fmt.Sprint("v", i), From: "s0", To: "s0", Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, i}), 16)})
	}
	n := forwarding(t, network)
	down := map[*view.View][]string{}
	for i, row := range network.Services {
		for _, left := range network.Services[i:] {
			down[n.View] = append(down[n.View], left.Name)
		}
		s, _ := n.Plan.Service(row.Name)
		n.Commit(n.S[0].Report(local(n.View, s)))
	}
	c := census.New()
	for v, want := range down {
		const limit = 3
		status := must.Get(c.Take(t.Context(), v, &pb.ServicesQuestion{Limit: limit}))
		var got []string
		for _, s := range status.Listed {
			got = append(got, s.Name)
		}
		if slices.Sort(want); !slices.Equal(got, want[:min(limit, len(want))]) || int(status.Down) != len(want) ||
			int(status.Unlisted) != len(want)-len(got) || status.Protected != services-status.Down {
			t.Errorf("version %d has %v down, and got %v", v.Version(), want, status)
		}
	}
}

func TestAnswersAreBoundedInBytes(t *testing.T) {
	const services = 1200
	network := vt.Ring(3, 1)
	var avoided []string
	for i := range 64 {
		avoided = append(avoided, fmt.Sprintf("x%059d", i))
		network.Switches = append(network.Switches, netfile.Switch{Name: avoided[i], Region: network.Switches[0].Region, Role: netfile.Core})
	}
	for i := range services {
		row := netfile.Service{Name: fmt.Sprint("v", i), From: "s0", To: "s1", Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i)}), 24)}
		row.AvoidSwitches = netfile.List(strings.Join(avoided, ";"))
		network.Services = append(network.Services, row)
	}
	v, c := vt.New(t, network).View, census.New()
	status := must.Get(c.Take(t.Context(), v, &pb.ServicesQuestion{Limit: services}))
	if status.SizeVT() > 4<<20 || len(status.Listed) < services/2 || len(status.Listed)+int(status.Unlisted) != services {
		t.Errorf("%d are listed in %d bytes, and %d are not", len(status.Listed), status.SizeVT(), status.Unlisted)
	}
}

func TestAnApplicationIsToldOfAnAvoidedLinkThatHasGone(t *testing.T) {
	n, put := forwarding(t, vt.Ring(3, 1)), vt.Put("x", "10.0.0.0/8", "s0", "s0")
	l := n.Plan.Link(0)
	avoided := n.Plan.Switch(l.A).Name + ":" + l.APort
	put.Put.Constraints = &pb.ServiceConstraints{AvoidLinks: []string{avoided}}
	a := n.Grant(&pb.PlanGrant{Name: "a"})
	a.Write(put)
	s, _ := n.View.Service(a.ID, "x")
	n.Commit(n.S[0].Report(local(n.View, s)))
	n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}}}))
	status := must.Get(census.New().Take(t.Context(), n.View, &pb.ServicesQuestion{Application: "a", Limit: 1}))
	if x := status.Listed[0]; x.State != "protected" || !strings.Contains(x.Why, avoided) {
		t.Errorf("got %v", x)
	}
}

func TestAServiceWithNoPathIsToldWhatIsInTheWay(t *testing.T) {
	// The line is s0, s1, s2, s3, and s4 is a firewall beside s1.
	network := vt.Ring(5, 1)
	network.Links = nil
	for i, ends := range [][2]string{{"s0", "s1"}, {"s1", "s2"}, {"s2", "s3"}, {"s1", "s4"}} {
		network.Links = append(network.Links, netfile.Link{A: ends[0], APort: fmt.Sprint("p", i), B: ends[1], BPort: fmt.Sprint("p", i), Cost: 1})
	}
	for i := range network.Switches {
		network.Switches[i].Region, network.Switches[i].Role = "a", netfile.Core
	}
	network.Switches[3].Region, network.Switches[4].Role = "b", netfile.Firewall
	network.Policies = []netfile.Policy{{FromRegion: "a", ToRegion: "b", Via: netfile.Firewall}}
	network.Services = []netfile.Service{{Name: "x", From: "s0", To: "s3", Prefix: netip.MustParsePrefix("10.0.0.0/8")}}
	fault := func(kind segment.ConditionKind, port string) *pb.Observation {
		return vt.Set(segment.Condition{Kind: kind, Port: port}.Entry().Flow())
	}
	for _, c := range []struct {
		sw   int
		says *pb.Observation
		want string
	}{
		{0, vt.Heartbeat(), "not_laid s0 "},
		{3, vt.Delete(entries.Forwards()), "not_forwarding s3 "},
		{2, vt.Delete(entries.Forwards()), "not_forwarding s2 "},
		{4, vt.Delete(entries.Forwards()), "not_forwarding s4 "},
		{2, fault(segment.NoRoom, "p1"), "no_room s2 p1"},
		{1, fault(segment.GateShut, "p3"), "gate_shut s1 p3"},
		{4, fault(segment.FilterLost, ""), "filter_lost s4 "},
		{4, fault(segment.FilterLost, "tenant"), "not_laid s0 "}, // That is its ingress filter.
		{4, fault(segment.ApplianceCutOff, "box"), "appliance_down s4 box"},
		{0, fault(segment.PortMissing, ""), "no_hand_over s0 "},
		{3, fault(segment.TableFull, ""), "table_full s3 "},
		{1, nil, "link_down s1 p1"},
	} {
		n := forwarding(t, network)
		if c.says == nil {
			c.says = n.S[c.sw].Down("p1")
		}
		moving, q := census.New(), &pb.ServicesQuestion{Name: "x"}
		must.Get(moving.Take(t.Context(), n.View, q))
		n.Commit(n.S[c.sw].Report(c.says))
		if counts := must.Get(moving.Count(t.Context(), n.View)); counts.Version != n.View.Version() || (counts.Faults["no_room"] == 1) != strings.HasPrefix(c.want, "no_room") {
			t.Errorf("with %s it counts %+v", c.want, counts)
		}
		if x := must.Get(moving.Take(t.Context(), n.View, q)).Listed[0]; x.State != "down" || x.InForce || x.Reason+" "+x.Switch+" "+x.Port != c.want {
			t.Errorf("got %v, want %s", x, c.want)
		}
	}
}

func TestBeforeAnUpgradeIsFinalizedNoServiceIsCalledDown(t *testing.T) {
	network := vt.Ring(3, 1)
	network.Services = []netfile.Service{{Name: "x", From: "s0", To: "s1", Prefix: netip.MustParsePrefix("10.0.0.0/8")}}
	n, c := vt.New(t, network), census.New()
	before := n.View
	n.Boot()
	for _, v := range []*view.View{before, n.View, before} {
		got := must.Get(c.Take(t.Context(), v, new(pb.ServicesQuestion)))
		if old := v == before; (got.Unknown == 1) != old || (got.Down == 1) == old || got.Carrying != 0 || (got.Listed[0].Reason == "not_finalized") != old {
			t.Errorf("under rules %d: %v", v.Rules(), got)
		}
	}
}

func TestTheOperatorsServicesComeInPages(t *testing.T) {
	network := vt.Ring(3, 1)
	var want, got []string
	for i := range byte(7) {
		want = append(want, fmt.Sprint("v", i))
		network.Services = append(network.Services, netfile.Service{Name: want[i], From: "s0", To: "s0", Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, i}), 16)})
	}
	v, c := forwarding(t, network).View, census.New()
	for page := (&pb.ServicesInfo{NextPage: "a"}); page.NextPage != ""; {
		page = must.Get(c.Take(t.Context(), v, &pb.ServicesQuestion{All: true, Limit: 3, Page: page.NextPage}))
		for _, s := range page.Listed {
			got = append(got, s.Name)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestWhatCountsAsProtected(t *testing.T) {
	link := func(a, b, port string, ducts netfile.Ducts) netfile.Link {
		return netfile.Link{A: a, APort: port, B: b, BPort: port, Cost: 1, Ducts: ducts}
	}
	round := []netfile.Link{link("s0", "s1", "a", "d1"), link("s0", "s2", "b", ""), link("s2", "s1", "c", "d2")}
	for _, c := range []struct {
		links  []netfile.Link
		backup bool
		want   string
	}{
		{round, true, "protected "},
		{round, false, "unprotected no_backup"},
		{append(round[:2:2], link("s2", "s1", "c", "d1;d2")), true, "spur shared_risk"},
		{round[:2], false, "spur spur"},
		{[]netfile.Link{round[0], link("s0", "s1", "z", "d2")}, false, "protected "},
		{[]netfile.Link{round[0], link("s0", "s1", "z", "")}, false, "spur spur"},
	} {
		network := vt.Ring(3, 1)
		network.Links, network.Services = c.links, []netfile.Service{{Name: "x", From: "s0", To: "s1", Prefix: netip.MustParsePrefix("10.0.0.0/8")}}
		n := forwarding(t, network)
		hop := func(sw ident.Switch, port string) segment.Adjacency {
			id, _ := n.View.Plan().LinkAt(sw, port)
			numbers := fabric.New(n.View).Numbers(sw, id)
			return cmp.Or(numbers.Bundle, numbers.Own)
		}
		s, _ := n.View.Plan().Service("x")
		terms, chain := fabric.New(n.View).Terms(&s), &segment.Chain{Stops: []segment.Stop{{Switch: 0}, {Switch: 1}}}
		for sw := range chain.Stops {
			n.Commit(n.S[sw].Report(vt.Set(terms.Rule(chain, sw, segment.Hops{hop(0, "a")}).Entry().Flow())))
		}
		if c.backup {
			n.Commit(n.S[0].Report(vt.Set(segment.Backup{Failed: hop(0, "a"), Hops: segment.Hops{hop(0, "b"), hop(2, "c")}}.Entry().Flow())))
		}
		moving, q := census.New(), &pb.ServicesQuestion{Name: "x"}
		if x := must.Get(moving.Take(t.Context(), n.View, q)).Listed[0]; x.State+" "+x.Reason != c.want || !x.InForce {
			t.Errorf("on %v got %v, want %s", c.links, x, c.want)
		}
		if c.backup {
			n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Port: "a"}}}))
			if x := must.Get(moving.Take(t.Context(), n.View, q)).Listed[0]; x.Reason != "rewired" || x.InForce {
				t.Errorf("without its link it is %v", x)
			}
		}
	}
}
