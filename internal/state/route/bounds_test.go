package route

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// lattice returns a square grid with every cost 10. Every 17th switch is a waypoint for routes within region 1.
func lattice(t *testing.T, side uint32) (*Graph, costs.Table) {
	topology := Topology{Switches: make([]Switch, side*side), Policies: []Policy{{From: 1, To: 1, Via: 1}}}
	for v := range side * side {
		if v%17 == 0 {
			topology.Switches[v].Role = 1
		}
		if v%side > 0 {
			topology.Links = append(topology.Links, Link{v - 1, v})
		}
		if v >= side {
			topology.Links = append(topology.Links, Link{v - side, v})
		}
	}
	table := costs.New(len(topology.Links)).Edit()
	for id := range topology.Links {
		table.Set(uint32(id), 10)
	}
	g, err := New(topology)
	if err != nil {
		t.Fatal(err)
	}
	return g.Searched(), table.Table()
}

// buildBounds gives a router bounds that have served no search.
func buildBounds(r *Router) {
	m := r.lockMetric()
	m.mu.RUnlock()
	m.renewLandmarks()
	m.renewHubs()
}

// touched returns how many nodes a route's search and walk look at.
func touched(r *Router, src, dst uint32) (nodes int) {
	r.search(question{src: src, dst: dst}, func(s *search) {
		s.route()
		nodes = len(s.touched)
	})
	return nodes
}

func TestTiesDoNotCostASearchOfAllEqualPaths(t *testing.T) {
	const side = 60
	g, table := lattice(t, side)
	r := g.At(table)
	buildBounds(r)
	// The first searches are by landmarks, and the rest by hub labels.
	for range 2 * usualSearches {
		if nodes := touched(r, side+1, side*side-side-2); nodes > 12*side {
			t.Fatalf("a route of %d hops took a look at %d switches", 2*side-6, nodes)
		}
	}
}

func TestASearchDoesNotExpandAHubAtWhichItsHalvesMeet(t *testing.T) {
	g, table := chains(t, 1000, 10)
	work := int64(0)
	g.At(table.Table()).search(question{src: 12, dst: 25}, func(s *search) { work = s.work() })
	if work == 0 || work > 500 {
		t.Errorf("a route of five hops took %d work", work)
	}
}

func TestBoundsAreRenewedAfterACutMisleadsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const side = 60
		g, table := lattice(t, side)
		rng := rand.New(rand.NewPCG(1, 1))
		// ask returns the mean nodes for a route from the north to the south.
		ask := func(r *Router, routes int) (nodes int) {
			for range routes {
				nodes += touched(r, rng.Uint32N(side*side/4), side*side-1-rng.Uint32N(side*side/4))
				synctest.Wait()
			}
			return nodes / routes
		}
		ask(g.At(table), 300)
		wall := table.Edit()
		for id := range uint32(table.Len()) {
			if l := g.ends(id); l[0] < side*side/2 && l[1] >= side*side/2 && l[0]%side > 0 {
				wall.Set(id, costs.Unusable)
			}
		}
		r := g.At(wall.Table())
		misled := ask(r, 10)
		ask(r, 1500)
		if mended := ask(r, 100); mended > misled/2 {
			t.Errorf("routes round a wall took a look at %d switches at first, and later still at %d", misled, mended)
		}
	})
}

func TestBoundsThatWereBuiltJustBeforeASplitAreSoonRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const side = 60
		g, table := lattice(t, side)
		buildBounds(g.At(table))
		split := table.Edit()
		for id := range uint32(table.Len()) {
			if l := g.ends(id); l[0] < side*side/2 && l[1] >= side*side/2 {
				split.Set(id, costs.Unusable)
			}
		}
		r, across := g.At(split.Table()), question{src: 0, dst: side*side - 1}
		for lost := int64(0); lost < 2*landmarksPrice(g); synctest.Wait() {
			s := r.begin()
			known, found := s.metric.landmarks.islands.separate(across), s.run(across)
			lost += s.work()
			if s.end(); found {
				t.Fatal("a route crosses the split")
			} else if known {
				return
			}
		}
		t.Error("searches that found nothing have cost twice as much as new bounds, which would answer them at once")
	})
}

func TestRepairedBoundsAreTheDistancesOverTheirEnvelope(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		g, table := lattice(t, 9)
		editor := table.Edit()
		change := func(links int) costs.Table {
			for range links {
				editor.Set(rng.Uint32N(uint32(len(g.arcsAlong))), rng.Uint32N(30)*min(1, rng.Uint32N(4)))
			}
			return editor.Table()
		}
		m := newMetric(g, change(150))
		l, h := findLandmarks(m.envelope()), findHubs(m.envelope())
		for range 8 {
			m.admit(change(10), 0)
			l.repair(l.missed(m))
			for done := h.repair(h.missed(m), 0); !done; {
				done = h.repair(nil, rng.Int64N(500))
			}
		}
		for v := range g.size() {
			dist := h.newColumn()
			h.offer(dist, v, 0)
			h.spread(dist)
			for u, want := range dist.values {
				gaps, ends := make([][2]int32, 1), [2]row{*rowOf(l.direct, v), *rowOf(l.via[0].crossed, v)}
				widenGaps(gaps, l.direct, []uint32{uint32(u)}, &ends)
				if got := h.between(v, uint32(u)); got != want || gaps[0][0] > want || (want == far) != l.islands.separate(question{src: v, dst: uint32(u)}) {
					t.Fatalf("seed %d: from %d to %d it is %d, but the labels say %d, and the landmarks %d", seed, v, u, want, got, gaps[0][0])
				}
			}
		}
	}
}

func TestGapsAreTheSameInAssembly(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	rows := make([]int32, 50*width)
	for i := range rows {
		rows[i] = rng.Int32N(far+1) >> rng.IntN(30)
	}
	for count := range 40 {
		ends, switches, got := [2]row{*rowOf(rows, rng.Uint32N(50)), *rowOf(rows, rng.Uint32N(50))}, make([]uint32, count), make([][2]int32, count)
		for i := range switches {
			switches[i], got[i] = rng.Uint32N(50), [2]int32{rng.Int32N(far), 0}
		}
		want := slices.Clone(got)
		widenGaps(got, rows, switches, &ends)
		if widenGapsPlainly(want, rows, switches, &ends); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestBoundsOutlastAnyLeapForwardAndAReaderOfThePast(t *testing.T) {
	g, old := lattice(t, 30)
	g.AtVersion(old, 1).Prepare()
	kept := g.metrics.list[0].landmarks
	dearer := old.Edit()
	for id := range g.arcsAlong {
		dearer.Set(uint32(id), 11)
	}
	for version, table := range []costs.Table{dearer.Table(), old, dearer.Table()} {
		r, _ := g.AtVersion(table, []uint64{2, 1, 3}[version]).Route(0, 2)
		if newest := g.metrics.list[0]; r.Cost != 2*uint64(table.At(0)) || newest.landmarks != kept || newest.last.At(0) != 11 {
			t.Fatalf("read %d costs %d, or has disturbed the bounds", version, r.Cost)
		}
	}
}
