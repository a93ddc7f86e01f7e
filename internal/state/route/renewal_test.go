package route

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// trunked is a lattice with uneven costs, and cheap trunks between switches that are chosen at random.
func trunked(t *testing.T) (g *Graph, table costs.Table, trunks []uint32) {
	const side = 60
	rng, topology := rand.New(rand.NewPCG(1, 1)), Topology{Switches: make([]Switch, side*side)}
	plain, _ := lattice(t, side)
	for id := range plain.arcsAlong {
		ends := plain.ends(uint32(id))
		topology.Links = append(topology.Links, Link{ends[0], ends[1]})
	}
	for ends := range slices.Chunk(rng.Perm(side * side)[:200], 2) {
		trunks, topology.Links = append(trunks, uint32(len(topology.Links))), append(topology.Links, Link{uint32(ends[0]), uint32(ends[1])})
	}
	editor := costs.New(len(topology.Links)).Edit()
	for id := range topology.Links {
		editor.Set(uint32(id), 10+rng.Uint32N(10))
	}
	g, err := New(topology)
	if err != nil {
		t.Fatal(err)
	}
	return g.Searched(), editor.Table(), trunks
}

// workOf returns the work of so many searches, each of which waits for the builds that it sets off.
func workOf(r *Router, searches int) (work int64) {
	rng, n := rand.New(rand.NewPCG(2, 2)), r.graph.size()
	for range searches {
		r.search(question{src: rng.Uint32N(n), dst: rng.Uint32N(n)}, func(s *search) { work += s.work() })
		synctest.Wait()
	}
	return work
}

func TestSearchesSoonCostNoMoreThanIfLostTrunksHadNeverBeenUp(t *testing.T) {
	for name, steps := range map[string][]int{"at once": nil, "over several builds": {40, 60, 70}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const searches = 2000
				g, table, trunks := trunked(t)
				g.At(table).Prepare()
				m := g.metrics.list[0]
				// Each build is overtaken by the next loss before it has served a search.
				for _, lost := range steps {
					table = table.Avoiding(trunks[:lost])
					workOf(g.At(table), usualSearches)
					m.rebuild(&m.upkeep.buildingLandmarks, m.renewLandmarks)
					synctest.Wait()
				}
				table = table.Avoiding(trunks)
				got := workOf(g.At(table), searches)

				control, _, _ := trunked(t)
				control.At(table).Prepare()
				want := workOf(control.At(table), searches)
				if price := landmarksPrice(g); got > want+2*price {
					t.Errorf("the searches did %d work in place of %d, and new bounds cost %d", got, want, price)
				}
			})
		})
	}
}
