package lawful_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ring has six switches, and links that cost 1.
func ring(t *testing.T) lawful.Network {
	p := viewtest.New(t, viewtest.Ring(6, 1)).Plan
	table := costs.New(p.NumLinks()).Edit()
	for link := range uint32(p.NumLinks()) {
		table.Set(link, 1)
	}
	return lawful.Network{Plan: p, Router: must.Get(route.New(p.Topology())).At(table.Table())}
}

func service(name string, c *pb.ServiceConstraints) plan.Service {
	return plan.Service{Name: name, From: 0, To: 2, Constraints: plan.ConstraintsOf(c)}
}

var short, long = []uint32{0, 1, 2}, []uint32{0, 5, 4, 3, 2}

func TestASearchGivesNoPathThatIsJudgedABreach(t *testing.T) {
	n := ring(t)
	cheapest, _ := n.Router.Route(0, 2)
	atLink := service("x", nil)
	atLink.Out.Port = n.Plan.Link(cheapest.Links[1]).From(2).Port
	for breach, c := range map[lawful.Breach]struct {
		plan.Service
		want []uint32
	}{
		lawful.None:       {service("x", &pb.ServiceConstraints{MaxCost: 2}), short},
		lawful.Avoided:    {service("x", &pb.ServiceConstraints{AvoidSwitches: []string{"s1"}}), long},
		lawful.TooDear:    {service("x", &pb.ServiceConstraints{MaxCost: 1}), nil},
		lawful.EndsAtLink: {atLink, nil},
	} {
		terms := lawful.TermsOf(n.Plan, c.Service)
		if got := terms.Judge(cheapest, 0); got != breach || terms.MayUse(cheapest.Links[0]) == (breach == lawful.Avoided) {
			t.Errorf("%q is judged %q", breach, got)
		}
		if r, ok := n.Route(terms); !slices.Equal(r.Switches, c.want) || ok != (c.want != nil) || ok && terms.Judge(r, 0) != lawful.None {
			t.Errorf("%q: the route is %v", breach, r)
		}
	}
}

func TestOnlyTheFirstOfAPairGetsTheOnlyWay(t *testing.T) {
	n, pair := ring(t), []plan.Service{service("b", &pb.ServiceConstraints{DiverseFrom: "a"}), service("a", &pb.ServiceConstraints{DiverseFrom: "b"})}
	if ways := n.Routes(pair); !slices.Equal(ways[0].Switches, long) || !slices.Equal(ways[1].Switches, short) || ways[0].Unpaired {
		t.Errorf("with two ways: %+v", ways)
	}
	n.Deaf = map[ident.Switch]bool{1: true}
	if ways := n.Routes(pair); ways[0].Found || !slices.Equal(ways[1].Switches, long) || !ways[0].Unpaired || !ways[1].Unpaired {
		t.Errorf("with one way: %+v", ways)
	}
}
