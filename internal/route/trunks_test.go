package route

import (
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/costs"
)

// regionalNetwork has meshed regions of that size, and then a few trunks, which make a ring or more.
func regionalNetwork(rng *rand.Rand, regions, size uint32) (t Topology, firstTrunk uint32) {
	firewallOdds := []uint32{4, size, size * regions}[rng.IntN(3)]
	highest := []uint32{1, 3, 100, 1 << 22}[rng.IntN(4)]
	for v := range regions * size {
		sw := Switch{Region: v / size}
		if rng.Uint32N(firewallOdds) == 0 {
			sw.Role = firewall
		}
		t.Switches = append(t.Switches, sw)
		first := v / size * size
		t.Links = append(t.Links, Link{v, first + (v+1)%size, 1 + rng.Uint32N(highest)}, Link{v, first + rng.Uint32N(size), 1 + rng.Uint32N(highest)})
	}
	firstTrunk = uint32(len(t.Links))
	for i := range regions + rng.Uint32N(2*regions) {
		from, to := i%regions, (i+1+i/regions*rng.Uint32N(regions))%regions
		t.Links = append(t.Links, Link{from*size + rng.Uint32N(3), to*size + rng.Uint32N(3), highest * (1 + rng.Uint32N(3))})
		if i < regions {
			t.Policies = append(t.Policies, Policy{from, rng.Uint32N(regions), firewall})
		}
	}
	return t, firstTrunk
}

func atFloors(t Topology) costs.Table {
	editor := costs.New(len(t.Links)).Edit()
	for id, l := range t.Links {
		editor.Set(uint32(id), l.Floor)
	}
	return editor.Table()
}

// The same few questions are asked while trunks, and some other links, are cut, raised and repaired.
func TestRoutesRoundCutTrunksMatchDijkstra(t *testing.T) {
	startedAgain := map[bool]int{}
	for seed := range uint64(80) {
		rng := rand.New(rand.NewPCG(seed, 2))
		topology, firstTrunk := regionalNetwork(rng, 3+rng.Uint32N(3), 20+rng.Uint32N(20))
		switches, links, table := uint32(len(topology.Switches)), uint32(len(topology.Links)), atFloors(topology)
		g, err := New(topology)
		if err != nil {
			t.Fatal(err)
		}
		if seed%3 > 0 {
			g.Prepare(t.Context())
		}
		for range 15 {
			editor := table.Edit()
			for _, link := range []uint32{rng.Uint32N(links), firstTrunk + rng.Uint32N(links-firstTrunk)} {
				floor := topology.Links[link].Floor
				editor.Set(link, []uint32{costs.Unusable, floor, floor, floor + rng.Uint32N(floor+1)}[rng.IntN(4)])
			}
			table = editor.Table()
			o, same := oracle{topology, table, map[uint32][]uint64{}}, rand.New(rand.NewPCG(seed, 3))
			for range 6 {
				q := question{src: same.Uint32N(switches), dst: same.Uint32N(switches)}
				o.check(t, g.At(table), q.src, q.dst)
				s := g.searches.New().(*search)
				if q.via, q.policy = g.Policy(q.src, q.dst); s.run(g.At(table), q) && s.estimate == &s.byTrunks {
					startedAgain[q.policy]++
				}
			}
		}
	}
	if startedAgain[false] < 100 || startedAgain[true] < 100 {
		t.Errorf("too few searches started again, without and with a policy: %v", startedAgain)
	}
}

func TestACutTrunkSendsNoSearchThroughWholeRegions(t *testing.T) {
	const regions, size = 8, 1000
	topology, firstTrunk := regionalNetwork(rand.New(rand.NewPCG(2, 4)), regions, size)
	topology.Links = topology.Links[:firstTrunk+regions]
	editor := atFloors(topology).Edit()
	editor.Set(firstTrunk, costs.Unusable)
	g, err := New(topology)
	if err != nil {
		t.Fatal(err)
	}
	g.Prepare(t.Context())
	s := g.searches.New().(*search)
	if !s.run(g.At(editor.Table()), question{src: size / 2, dst: size + size/2}) {
		t.Fatal("there is no way round the ring")
	}
	touched := 0
	for _, l := range s.labels {
		if l.round > 0 {
			touched++
		}
	}
	if touched > size {
		t.Errorf("the search touched %d switches", touched)
	}
}
