package view_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// between puts a service whose ends are like "s0 p 7".
func between(name, carries, from, to string) *pb.Operation {
	end := func(text string) *pb.ServiceEnd {
		e := new(pb.ServiceEnd)
		_, _ = fmt.Sscan(text, &e.Switch, &e.Port, &e.Vlan)
		return e
	}
	return &pb.Operation{Put: &pb.ServiceSpec{Name: name, Prefix: carries, From: end(from), To: end(to)}}
}

func line(name, from, to string) *pb.Operation { return between(name, netfile.Line, from, to) }

func planned(n *viewtest.Net, operations ...*pb.Operation) *pb.PlanEdit {
	edit := new(pb.PlanEdit)
	for _, op := range operations {
		edit.Services = append(edit.Services, must.Get(plan.Numbering(n.View.Plan().Named).Service(plan.SpecRow(op.Put))))
	}
	return edit
}

func TestALineHasItsCircuitsToItself(t *testing.T) {
	const ip = "10.0.0.0/8"
	for _, c := range []struct {
		held, carries, end string
		clash              bool
	}{
		{"s0 p", netfile.Line, "s0 p", true}, {"s0 p", netfile.Line, "s0 p 7", true}, {"s0 p", ip, "s0 p", true}, {"s0 p", ip, "s0 p 7", true},
		{"s0 p 7", netfile.Line, "s0 p 7", true}, {"s0 p 7", ip, "s0 p 7", true},
		{"s0 p 7", netfile.Line, "s0 p 8", false}, {"s0 p 7", ip, "s0 p", false}, {"s0 p", netfile.Line, "s0 pp", false}, {"s0 p", ip, "s0", false}, {"s0 p", ip, "s3 p", false},
	} {
		for _, pair := range [][2]*pb.Operation{
			{line("x", c.held, "s1 q"), between("y", c.carries, c.end, "s2 q")},
			{line("x", "s1 q", c.held), between("y", c.carries, "s2 q", c.end)},
			{between("y", c.carries, "s2 q", c.end), line("x", c.held, "s1 q")},
		} {
			n, want := viewtest.New(t, viewtest.Ring(4, 1)), plan.Refusal(0)
			if c.clash {
				want = plan.LineOverlaps
			}
			// A grant that names the ports lets IP services share them, and no line.
			a := n.Grant(&pb.PlanGrant{Name: "a", Sites: []*pb.PlanSite{{}, {Port: "p"}}})
			if _, err := n.Sign(n.View.Plan(), planned(n, pair[:]...)); (err != nil) != c.clash {
				t.Fatalf("the plan says %v of %v", err, pair)
			}
			writes(t, a, 0, pair[0])
			writes(t, a, want, pair[1])
			n.Commit(n.Change(planned(n, pair[1])))
			if first := pair[0].Put.Name; serviceOf(n, a, first).Displaced() != c.clash {
				t.Fatalf("after the operators' %v, it is %+v", pair[1], serviceOf(n, a, first))
			}
			writes(t, a, want, pair[0])
			n.Commit(n.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: pair[1].Put.Name}}}))
			writes(t, a, 0, remove("x"), remove("y"), pair[1])
		}
	}
}

func TestALineNeedsTwoPortsWithinItsGrant(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a := n.Grant(&pb.PlanGrant{Name: "a", Sites: []*pb.PlanSite{{Switch: "s0"}, {Switch: "s1", Port: "p", LastVlan: plan.MaxVLAN}}})
	writes(t, a, plan.BadLine, line("x", "s0", "s1 p 7"))
	writes(t, a, plan.BadLine, line("x", "s0 p", "s0 p 7"))
	writes(t, a, plan.BadLine, with(line("x", "s0 p", "s1 p 7"), func(s *pb.ServiceSpec) { s.ToMac = "02:00:00:00:00:01" }))
	writes(t, a, plan.EndOutOfScope, line("x", "s0 p", "s1 p"))
	writes(t, n.Grant(&pb.PlanGrant{Name: "b", Prefixes: [][]byte{{0, 0, 0, 0, 0}}}), plan.PrefixOutOfScope, line("x", "s0 p", "s1 p"))
	writes(t, a, plan.Unpaired, constrained(line("x", "s0 p", "s1 p 7"), &pb.ServiceConstraints{DiverseFrom: "y"}),
		constrained(put("y", "10.0.0.0/8", "s0", "s0"), &pb.ServiceConstraints{DiverseFrom: "x"}))
	writes(t, a, 0, line("x", "s0 p", "s1 p 7"), line("hairpin", "s0 q 1", "s0 q 2"))
	if spec := n.View.Plan().Spec(serviceOf(n, a, "x")); !proto.Equal(spec, line("x", "s0 p", "s1 p 7").Put) {
		t.Errorf("it reads back as %v", spec)
	}
}

func TestNoLineComesBeforeTheUpgradeIsFinalized(t *testing.T) {
	n := underRules3(t)
	writes(t, n.Grant(&pb.PlanGrant{Name: "a"}), plan.BadPrefix, line("x", "s0 p", "s1 p"))
	if _, err := n.Sign(n.View.Plan(), planned(n, line("x", "s0 p", "s1 p"))); err == nil || !strings.Contains(err.Error(), "finalized") {
		t.Errorf("the plan says %v", err)
	}
}
