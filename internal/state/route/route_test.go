package route_test

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const firewall route.Role = 3

// randomNetwork has parallel links, self-loops, ties, unvouched links and islands.
func randomNetwork(rng *rand.Rand, switches int) (route.Topology, costs.Table) {
	var t route.Topology
	firewallOdds := []int{3, switches, 1000}[rng.IntN(3)]
	for range switches {
		sw := route.Switch{Region: rng.Uint32N(3), Role: route.Role(rng.IntN(3))}
		if rng.IntN(firewallOdds) == 0 {
			sw.Role = firewall
		}
		t.Switches = append(t.Switches, sw)
	}
	t.Policies = []route.Policy{{From: 0, To: 1, Via: firewall}, {From: 2, To: 2, Via: firewall}, {From: 1, To: 2, Via: 0}}
	t.Policies = append(t.Policies, route.Policy{From: 1, To: 0, Via: firewall, Then: []route.Role{1}}, route.Policy{From: 2, To: 0, Via: 2, Then: []route.Role{0, firewall, 1}})
	highest := []uint32{1, 3, 100, 1<<23 - 1}[rng.IntN(4)]
	reach := []int{3, switches}[rng.IntN(2)]
	for range 1 + rng.IntN(4*switches) {
		a := rng.IntN(switches)
		t.Links = append(t.Links, route.Link{A: uint32(a), B: uint32((a + rng.IntN(reach)) % switches)})
	}
	table := costs.New(len(t.Links)).Edit()
	broken, silent := rng.Float64()*rng.Float64(), []float64{0, 0, 0.1, 0.9}[rng.IntN(4)]
	for id := range t.Links {
		if table.SetUnvouched(uint32(id), rng.Float64() < silent); rng.Float64() >= broken {
			table.Set(uint32(id), 1+rng.Uint32N(highest))
		}
	}
	return t, table.Table()
}

func layOut(tb testing.TB, t route.Topology) *route.Graph {
	tb.Helper()
	g, err := route.New(t)
	if err != nil {
		tb.Fatal(err)
	}
	return g
}

type engine func(testing.TB, route.Topology) *route.Graph

func byBothEngines(t *testing.T, test func(*testing.T, engine)) {
	searched := func(tb testing.TB, t route.Topology) *route.Graph { return layOut(tb, t).Searched() }
	for name, e := range map[string]engine{"as chosen": layOut, "searched": searched} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, e)
		})
	}
}

func TestRoutesMatchDijkstra(t *testing.T) { byBothEngines(t, routesMatchDijkstra) }

func routesMatchDijkstra(t *testing.T, layOut engine) {
	kinds := map[[3]bool]int{}
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		switches := 1 + rng.Uint32N([]uint32{8, 40, 40, 300}[seed%4])
		topology, table := randomNetwork(rng, int(switches))
		g := layOut(t, topology)
		o, r := newOracle(topology, table), g.At(table)
		for i := range 20 {
			if i == 10 {
				r.Prepare()
			}
			want, found := o.check(t, r, rng.Uint32N(switches), rng.Uint32N(switches))
			if kinds[[3]bool{found, want.Waypoint > 0, len(want.Unvouched) > 0}]++; i%4 == 0 {
				o.checkBackup(t, r, want)
			}
		}
		checkTable(t, r, rng.Uint32N(switches), 1)
	}
	if len(kinds) != 5 {
		t.Errorf("routes with and without a path, a policy and unvouched links were not all reached: %v", kinds)
	}
}

// Versions that differ in a link or two are asked of in any order, and by several readers at once.
func TestRoutesAtManyVersionsMatchDijkstra(t *testing.T) {
	byBothEngines(t, routesAtManyVersionsMatchDijkstra)
}

func routesAtManyVersionsMatchDijkstra(t *testing.T, layOut engine) {
	for seed := range uint64(80) {
		rng := rand.New(rand.NewPCG(seed, 1))
		switches := 2 + rng.Uint32N(40)
		topology, table := randomNetwork(rng, int(switches))
		g := layOut(t, topology)
		tables, routers := []costs.Table{table}, []*route.Router{g.At(table)}
		for range 20 + 180*(seed%2) {
			editor := tables[rng.IntN(len(tables))].Edit()
			for range 1 + rng.IntN(3) {
				link := rng.Uint32N(uint32(len(topology.Links)))
				usual := max(1, table.At(link))
				editor.Set(link, []uint32{costs.Unusable, usual, usual + 1, 1 + rng.Uint32N(usual), usual + rng.Uint32N(usual+1)}[rng.IntN(5)])
				editor.SetUnvouched(link, rng.IntN(8) == 0)
			}
			tables, routers = append(tables, editor.Table()), append(routers, g.AtVersion(editor.Table(), uint64(len(tables))))
		}
		var readers sync.WaitGroup
		for reader := range uint64(3) {
			readers.Go(func() {
				rng := rand.New(rand.NewPCG(seed, 2+reader))
				for range 90 {
					i, src := rng.IntN(len(tables)), rng.Uint32N(min(switches, 6))
					if rng.IntN(40) == 0 {
						routers[i].Prepare()
					}
					newOracle(topology, tables[i]).check(t, routers[i], src, switches-1-src)
				}
			})
		}
		readers.Wait()
	}
}

func TestCostsBeyond32Bits(t *testing.T) { byBothEngines(t, costsBeyond32Bits) }

func costsBeyond32Bits(t *testing.T, layOut engine) {
	const switches, cost = 600, 1<<24 - 1
	topology := route.Topology{Switches: make([]route.Switch, switches), Policies: []route.Policy{{Via: firewall}}}
	topology.Switches[switches-1].Role = firewall
	table := costs.New(switches - 1).Edit()
	for v := range uint32(switches - 1) {
		topology.Links = append(topology.Links, route.Link{A: v, B: v + 1})
		table.Set(v, cost)
	}
	g := layOut(t, topology)
	for range 2 {
		got, _ := g.At(table.Table()).Route(0, 1)
		if want := uint64(2*switches-3) * cost; got.Cost != want || got.Waypoint != switches-1 {
			t.Errorf("cost %d with the waypoint at %d, want %d at %d", got.Cost, got.Waypoint, want, switches-1)
		}
		g.At(table.Table()).Prepare()
	}
}

func TestBadTopologiesAreRefused(t *testing.T) {
	for name, topology := range map[string]route.Topology{
		"a link to nowhere": {Switches: make([]route.Switch, 2), Links: []route.Link{{A: 0, B: 2}}},
		"rival policies":    {Policies: []route.Policy{{To: 1}, {To: 1, Via: firewall}}},
	} {
		if _, err := route.New(topology); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
