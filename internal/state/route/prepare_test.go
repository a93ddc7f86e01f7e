package route

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

func TestBoundsPreparedForOtherCostsAreSoonRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const side = 60
		g, guessed := lattice(t, side)
		g.At(guessed).Prepare()
		dear, rng := guessed.Edit(), rand.New(rand.NewPCG(1, 1))
		for id := range g.arcsAlong {
			dear.Set(uint32(id), 100+rng.Uint32N(100))
		}
		r, m := g.At(dear.Table()), g.metrics.list[0]
		first := m.landmarks
		for lost := int64(0); m.landmarks == first; synctest.Wait() {
			r.search(question{src: rng.Uint32N(side * side), dst: rng.Uint32N(side * side)}, func(s *search) { lost += s.work() })
			if lost > 3*landmarksPrice(g) {
				t.Fatal("searches under useless bounds have cost three times as much as new ones")
			}
		}
	})
}

func TestLinksThatComeUpAsPreparedNeedNoRepair(t *testing.T) {
	g, lit := lattice(t, 30)
	g.AtVersion(lit, 1).Prepare()
	m, booting := g.metrics.list[0], costs.New(lit.Len()).Edit()
	landmarks, labels := m.landmarks, m.hubs
	for id := range uint32(lit.Len()) {
		booting.Set(id, lit.At(id))
		g.AtVersion(booting.Table(), 2+uint64(id)).Prepare()
	}
	if m.landmarks != landmarks || m.hubs != labels || labels.work != labels.built {
		t.Error("the bounds were repaired or built again")
	}
}

func TestSearchesWithoutBoundsCostOnlyAShareOfBuildingThem(t *testing.T) {
	const side = 60
	g, table := lattice(t, side)
	for range 1000 {
		g.At(table).Route(0, side*side-1)
	}
	if lost, price := g.metrics.list[0].upkeep.unguided.Load(), landmarksPrice(g); lost > price/4 {
		t.Errorf("they did %d work, and a build takes %d", lost, price)
	}
}

func TestANewWiringIsGuidedFromItsFirstSearch(t *testing.T) {
	const side = 60
	old, table := lattice(t, side)
	old.At(table).Prepare()
	g, _ := lattice(t, side)
	g.Inherit(old)
	if nodes := touched(g.At(table), side+1, side*side-side-2); nodes > 12*side {
		t.Errorf("a route of %d hops took a look at %d switches", 2*side-6, nodes)
	}
}
