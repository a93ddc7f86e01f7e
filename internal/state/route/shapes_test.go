package route_test

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

var (
	size     = flag.Int("switches", 0, "the size of each shape (default 480 in tests, and the preset's in benchmarks)")
	seed     = flag.Uint64("seed", 1, "the seed of each shape")
	nats     = flag.Int("nats", 0, "make so many switches NATs, which each policy asks for after its own role")
	searched = flag.Bool("searched", false, "have BenchmarkServing search thin networks too")
	silent   = flag.Bool("silent", false, "have a third of the switches fall silent halfway through a benchmark's storm")
	folder   = flag.String("network", "", "a network folder to use instead of the shapes")
)

// changesPerVersion makes 2,500 changes a second at 100 versions.
const changesPerVersion = 25

// storm is a network, and its costs at each version of a storm.
type storm struct {
	route.Topology
	tables []costs.Table
}

func shapes() (names []string) {
	if *folder != "" {
		return []string{"network"}
	}
	for _, p := range gen.Shapes {
		names = append(names, p.Name)
	}
	return append([]string{"meridian"}, names...)
}

// stormOn returns the last versions of a shape's storm.
func stormOn(tb testing.TB, shape string, o gen.Overrides, versions int) storm {
	tb.Helper()
	var w *workload.Workload
	var err error
	if *folder == "" {
		w, err = gen.Generate(shape, *seed, o)
	} else if w, err = workload.Read(*folder); err == nil && len(w.Events) == 0 {
		w.Events = churn(w.Network, versions*changesPerVersion)
	}
	if err != nil {
		tb.Fatal(err)
	}
	s, state, ids := storm{Topology: topologyOf(w.Network)}, workload.NewState(w.Network), w.Network.Index()
	table, changes := costs.New(len(s.Links)).Edit(), 0
	for id, l := range w.Network.Links {
		table.Set(uint32(id), l.Cost)
	}
	for _, e := range slices.DeleteFunc(w.Events, func(e workload.Event) bool { return e.Kind.IsFlow() }) {
		state.Apply(e)
		links := state.LinksOf(ids[e.Switch])
		if link, ok := state.LinkAt(e.Switch, e.Port); ok {
			links = []int{link}
		}
		for _, link := range links {
			if table.Set(uint32(link), costs.Unusable); state.Up(link) {
				table.Set(uint32(link), state.Cost(link))
			}
			if changes++; changes%changesPerVersion == 0 {
				s.tables = append(s.tables[max(0, len(s.tables)+1-versions):], table.Table())
			}
		}
	}
	return s
}

// churn gives random links other costs, and now and then cuts one for a while.
func churn(n *netfile.Network, count int) (events []workload.Event) {
	rng := rand.New(rand.NewPCG(*seed, 0))
	for range count {
		l := n.Links[rng.IntN(len(n.Links))]
		e := workload.Event{Kind: workload.LinkUp, Switch: l.A, Port: l.APort, Cost: l.Cost + rng.Uint32N(l.Cost+1)}
		if rng.IntN(20) == 0 {
			e.Kind = workload.LinkDown
		}
		events = append(events, e)
	}
	return events
}

func topologyOf(n *netfile.Network) (t route.Topology) {
	var regions []string
	region := func(name string) uint32 {
		if !slices.Contains(regions, name) {
			regions = append(regions, name)
		}
		return uint32(slices.Index(regions, name))
	}
	role := func(r netfile.Role) route.Role { return route.Role(slices.Index(netfile.Roles, r)) }
	for _, s := range n.Switches {
		t.Switches = append(t.Switches, route.Switch{Region: region(s.Region), Role: role(s.Role)})
	}
	id := n.Index()
	for _, l := range n.Links {
		t.Links = append(t.Links, route.Link{A: uint32(id[l.A]), B: uint32(id[l.B])})
	}
	for _, p := range n.Policies {
		t.Policies = append(t.Policies, route.Policy{From: region(p.FromRegion), To: region(p.ToRegion), Via: role(p.Via)})
	}
	const nat = 4
	for i := range *nats {
		t.Switches[(2*i+1)*len(t.Switches)/(2**nats)].Role = nat
		for p := range t.Policies {
			t.Policies[p].Then = []route.Role{nat}
		}
	}
	return t
}

func TestEveryShapeMatchesDijkstraThroughAStorm(t *testing.T) {
	byBothEngines(t, everyShapeMatchesDijkstraThroughAStorm)
}

func everyShapeMatchesDijkstraThroughAStorm(t *testing.T, layOut engine) {
	for _, shape := range shapes() {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			s := stormOn(t, shape, gen.Overrides{Switches: new(cmp.Or(*size, 480)), Seconds: new(6), Rate: new(max(1000, *size/3))}, 60)
			g, rng, n := layOut(t, s.Topology), rand.New(rand.NewPCG(*seed, 0)), uint32(len(s.Switches))
			for version, table := range s.tables {
				r := g.At(table)
				if version == 5 {
					r.Prepare()
				}
				if r.Route(rng.Uint32N(n), rng.Uint32N(n)); version%4 > 0 {
					continue
				}
				o := newOracle(s.Topology, table)
				o.check(t, r, rng.Uint32N(n), rng.Uint32N(n))
				usual, _ := o.check(t, r, rng.Uint32N(n), rng.Uint32N(n))
				if version%20 == 0 {
					o.checkBackup(t, r, usual)
					checkTable(t, r, rng.Uint32N(n), 1+int(n)/50)
				}
			}
		})
	}
}

func TestInheritedBoundsGiveTheRightRoutesAfterEachChangeOfWiring(t *testing.T) {
	for _, shape := range []string{"meridian", "mesh", "split", "firewalls"} {
		s := stormOn(t, shape, gen.Overrides{Switches: new(480), Seconds: new(1), Rate: new(1000)}, 1)
		topology, table, rng := s.Topology, s.tables[0], rand.New(rand.NewPCG(*seed, 0))
		old := layOut(t, topology).Searched()
		old.At(table).Prepare()
		for range 8 {
			// A twentieth of the links go, and as many come, some of them to a new switch.
			next := route.Topology{Switches: append(slices.Clone(topology.Switches), topology.Switches[0]), Policies: topology.Policies}
			n, edit := uint32(len(next.Switches)), costs.New(table.Len()).Edit()
			for id, l := range topology.Links {
				cost := table.At(uint32(id))
				if rng.IntN(20) == 0 {
					l, cost = route.Link{A: rng.Uint32N(n - 1), B: min(rng.Uint32N(n+n/10), n-1)}, rng.Uint32N(500)
				}
				edit.Set(uint32(id), cost)
				next.Links = append(next.Links, l)
			}
			topology, table = next, edit.Table()
			g := layOut(t, topology).Searched()
			g.Inherit(old)
			r, o := g.At(table), newOracle(topology, table)
			for i := range 30 {
				o.check(t, r, rng.Uint32N(n), []uint32{n - 1, rng.Uint32N(n)}[i%2])
			}
			old = g
		}
	}
}
