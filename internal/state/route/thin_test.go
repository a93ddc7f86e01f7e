package route

import (
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/costs"
)

// chains returns a network in which so many chains of one length join switches 0 and 1. Every route must pass switch 2.
func chains(t *testing.T, count, length uint32) (*Graph, *costs.Editor) {
	topology := Topology{Switches: make([]Switch, 2+count*length), Policies: []Policy{{Via: 1}}}
	topology.Switches[2].Role = 1
	for first := uint32(2); first < 2+count*length; first += length {
		topology.Links = append(topology.Links, Link{0, first}, Link{first + length - 1, 1})
		for v := first + 1; v < first+length; v++ {
			topology.Links = append(topology.Links, Link{v - 1, v})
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
	return g, table
}

func TestOnLongRingsAndHugeHubsWorkFollowsTheRouteAndTheChange(t *testing.T) {
	for _, length := range []uint32{1, 500} {
		g, table := chains(t, 30_000/length, length)
		rng, before := rand.New(rand.NewPCG(1, 1)), g.At(table.Table()).weights()
		if before == nil {
			t.Fatalf("chains of %d are searched", length)
		}
		for range 50 {
			table.Set(rng.Uint32N(uint32(len(g.arcsAlong))), costs.Unusable)
			w, copied := g.At(table.Table()).weights(), 0
			for i := range w.books {
				if w.books[i] != before.books[i] {
					copied++
				}
			}
			d := w.take()
			d.layers[0].aim(rng.Uint32N(g.size()))
			d.layers[1].aimThrough(1, &d.layers[0])
			d.layers[1].from(rng.Uint32N(g.size()))
			if read := len(d.layers[0].touched) + len(d.layers[1].touched); read > 80 || copied > 8 {
				t.Fatalf("with chains of %d, a cut copied %d books of weights, and a first hop took a look at %d switches", length, copied, read)
			}
			before = w
		}
	}
}

func TestAReaderOfThePastLeavesTheNewestWeightsAlone(t *testing.T) {
	g, table := chains(t, 3, 10)
	old := table.Table()
	table.Set(0, 11)
	newest := g.AtVersion(table.Table(), 1000).weights()
	if r, _ := g.AtVersion(old, 1).Route(0, 2); r.Cost != 10 || g.recent.newest.Load() != newest || g.recent.past.Load() == nil {
		t.Errorf("the old route costs %d, or the wrong weights were kept", r.Cost)
	}
}
