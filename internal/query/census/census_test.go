package census_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/query/census"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestEachVersionListsItsFirstServicesThatAreDown(t *testing.T) {
	const services = 40
	network := vt.Ring(3, 1)
	for i := range byte(services) {
		network.Services = append(network.Services, netfile.Service{Name: fmt.Sprint("v", i), From: "s0", To: "s0", Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, i}), 16)})
	}
	n := vt.New(t, network).Boot().Connect()
	down := map[*view.View][]string{}
	for i, row := range network.Services {
		for _, left := range network.Services[i:] {
			down[n.View] = append(down[n.View], left.Name)
		}
		s, _ := n.Plan.Service(row.Name)
		n.Commit(n.S[0].Report(vt.Set(rule.Rule{Service: s.ID, Match: rule.Match{Prefix: row.Prefix}, Action: rule.Action{Deliver: true}}.Flow())))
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
	n, put := vt.New(t, vt.Ring(3, 1)).Boot().Connect(), vt.Put("x", "10.0.0.0/8", "s0", "s0")
	l := n.Plan.Link(0)
	avoided := n.Plan.Switch(l.A).Name + ":" + l.APort
	put.Put.Constraints = &pb.ServiceConstraints{AvoidLinks: []string{avoided}}
	a := n.Grant(&pb.PlanGrant{Name: "a"})
	a.Write(put)
	s, _ := n.View.Service(a.ID, "x")
	n.Commit(n.S[0].Report(vt.Set(rule.Rule{Service: s.ID, Match: rule.Match{Prefix: s.Prefix}, Action: rule.Action{Deliver: true}}.Flow())))
	n.Commit(n.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}}}))
	status := must.Get(census.New().Take(t.Context(), n.View, &pb.ServicesQuestion{Application: "a", Limit: 1}))
	if x := status.Listed[0]; x.State != "protected" || !strings.Contains(x.Why, avoided) {
		t.Errorf("got %v", x)
	}
}
