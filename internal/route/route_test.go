package route

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/costs"
)

const (
	firewall    Role = 3
	unreachable      = math.MaxUint64 / 4
)

// randomNetwork has parallel links, self-loops, ties, raised costs and islands.
func randomNetwork(rng *rand.Rand, switches int) (Topology, costs.Table) {
	var t Topology
	firewallOdds := []int{3, switches, 1000}[rng.IntN(3)]
	for range switches {
		sw := Switch{Region: rng.Uint32N(3), Role: Role(rng.IntN(3))}
		if rng.IntN(firewallOdds) == 0 {
			sw.Role = firewall
		}
		t.Switches = append(t.Switches, sw)
	}
	t.Policies = []Policy{{0, 1, firewall}, {2, 2, firewall}, {1, 2, 0}}
	highest := []uint32{1, 3, 100, 1<<24 - 1}[rng.IntN(4)]
	reach := []int{3, switches}[rng.IntN(2)]
	for range rng.IntN(4*switches + 1) {
		a := rng.IntN(switches)
		t.Links = append(t.Links, Link{uint32(a), uint32((a + rng.IntN(reach)) % switches), 1 + rng.Uint32N(highest)})
	}
	table := costs.New(len(t.Links)).Edit()
	broken := rng.Float64() * rng.Float64()
	for id, l := range t.Links {
		if rng.Float64() >= broken {
			table.Set(uint32(id), l.Floor+rng.Uint32N(highest+1)*(rng.Uint32N(4)/3))
		}
	}
	return t, table.Table()
}

// dijkstra is the textbook algorithm, without a heap or any layout.
func dijkstra(t Topology, table costs.Table, from uint32) []uint64 {
	dist := slices.Repeat([]uint64{unreachable}, len(t.Switches))
	dist[from] = 0
	done := make([]bool, len(dist))
	for {
		v := -1
		for u, d := range dist {
			if !done[u] && d < unreachable && (v < 0 || d < dist[v]) {
				v = u
			}
		}
		if v < 0 {
			return dist
		}
		done[v] = true
		for id, l := range t.Links {
			if cost := uint64(table.At(uint32(id))); cost != 0 && (l.A == uint32(v) || l.B == uint32(v)) {
				dist[l.A], dist[l.B] = min(dist[l.A], dist[v]+cost), min(dist[l.B], dist[v]+cost)
			}
		}
	}
}

type oracle struct {
	Topology
	costs costs.Table
	known map[uint32][]uint64
}

func (o oracle) from(v uint32) []uint64 {
	if o.known[v] == nil {
		o.known[v] = dijkstra(o.Topology, o.costs, v)
	}
	return o.known[v]
}

// want returns the least cost from src to dst, and the policy that applies.
func (o oracle) want(src, dst uint32) (uint64, *Policy) {
	i := slices.IndexFunc(o.Policies, func(p Policy) bool {
		return p.From == o.Switches[src].Region && p.To == o.Switches[dst].Region
	})
	if i < 0 {
		return o.from(src)[dst], nil
	}
	best := uint64(unreachable)
	for w, sw := range o.Switches {
		if sw.Role == o.Policies[i].Via {
			best = min(best, o.from(src)[w]+o.from(dst)[w])
		}
	}
	return best, &o.Policies[i]
}

// checkSegment demands that each hop is the lowest link on a cheapest path to
// the segment's end, and that the router gives each switch the same tail.
func (o oracle) checkSegment(t *testing.T, r *Router, switches, links []uint32) (cost uint64) {
	t.Helper()
	target := switches[len(links)]
	dist := o.from(target)
	for i, v := range switches[:len(links)] {
		if slices.Contains(switches[i+1:], v) {
			t.Fatalf("segment %v loops", switches)
		}
		lowest := -1
		for id, l := range slices.Backward(o.Links) {
			if c := uint64(o.costs.At(uint32(id))); c != 0 && (l.A == v || l.B == v) && dist[l.A+l.B-v]+c == dist[v] {
				lowest = id
			}
		}
		if int(links[i]) != lowest || o.Links[lowest].A+o.Links[lowest].B-v != switches[i+1] {
			t.Fatalf("segment %v leaves switch %d by link %d, want %d", switches, v, links[i], lowest)
		}
		if tail, _ := r.Segment(v, target); !slices.Equal(tail.Links, links[i:]) {
			t.Fatalf("switch %d is given %v, but the route goes on with %v", v, tail.Links, links[i:])
		}
		cost += uint64(o.costs.At(links[i]))
	}
	return cost
}

func (o oracle) check(t *testing.T, r *Router, src, dst uint32) (found, policy bool) {
	t.Helper()
	want, p := o.want(src, dst)
	got, found := r.Route(src, dst)
	if found != (want < unreachable) || found && got.Cost != want {
		t.Fatalf("%d to %d: found %v at cost %d, want %d", src, dst, found, got.Cost, want)
	}
	if !found {
		return false, p != nil
	}
	if got.Switches[0] != src || got.Switches[len(got.Links)] != dst || (p == nil) != (got.Waypoint == NoWaypoint) {
		t.Fatalf("%d to %d under %v: got %+v", src, dst, p, got)
	}
	w := max(got.Waypoint, 0)
	if p != nil && o.Switches[got.Switches[w]].Role != p.Via {
		t.Fatalf("route %+v bypasses its waypoint", got)
	}
	sum := o.checkSegment(t, r, got.Switches[:w+1], got.Links[:w]) + o.checkSegment(t, r, got.Switches[w:], got.Links[w:])
	if sum != want {
		t.Fatalf("the links of %+v add up to %d", got, sum)
	}
	var walked []uint32
	for hop := (Hop{Next: src}); len(walked) <= len(got.Links); walked = append(walked, hop.Link) {
		if hop, _ = r.NextHop(src, dst, hop.Next, hop.PastWaypoint); hop.Arrived {
			break
		}
	}
	if !slices.Equal(walked, got.Links) {
		t.Fatalf("next hops take the links %v, but the route is %+v", walked, got)
	}
	return true, p != nil
}

func TestRoutesMatchDijkstra(t *testing.T) {
	kinds := map[[2]bool]int{}
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		switches := 1 + rng.IntN([]int{8, 40, 40, 300}[seed%4])
		topology, table := randomNetwork(rng, switches)
		g, err := New(topology)
		if err != nil {
			t.Fatal(err)
		}
		o, r := oracle{topology, table, map[uint32][]uint64{}}, g.At(table)
		for i := range 20 {
			if i == 10 {
				g.Prepare(t.Context())
			}
			found, policy := o.check(t, r, rng.Uint32N(uint32(switches)), rng.Uint32N(uint32(switches)))
			kinds[[2]bool{found, policy}]++
		}
	}
	if len(kinds) != 4 {
		t.Errorf("routes with and without a path and a policy were not all reached: %v", kinds)
	}
}

// The same few questions are asked of versions that differ in a link or two, in any order.
func TestRememberedRoutesMatchDijkstra(t *testing.T) {
	recalled, outdated := 0, 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 1))
		switches := 2 + rng.Uint32N(24)
		topology, table := randomNetwork(rng, int(switches))
		g, err := New(topology)
		if err != nil {
			t.Fatal(err)
		}
		if seed%3 > 0 {
			g.Prepare(t.Context())
		}
		tables := []costs.Table{table}
		for range 30 * min(1, len(topology.Links)) {
			editor := tables[rng.IntN(len(tables))].Edit()
			for range 1 + rng.IntN(3) {
				link := rng.Uint32N(uint32(len(topology.Links)))
				floor := topology.Links[link].Floor
				editor.Set(link, []uint32{costs.Unusable, floor, floor, floor + 1, floor + rng.Uint32N(floor+1)}[rng.IntN(5)])
			}
			table = editor.Table()
			tables = append(tables, table)
			o := oracle{topology, table, map[uint32][]uint64{}}
			for src := range min(switches, 4) {
				q := question{src: src, dst: switches - 1 - src}
				if _, ok := g.memos.recall(q, table); ok {
					recalled++
				} else if p, _ := g.memos.placeOf(q); p.memo.Load() != nil {
					outdated++
				}
				o.check(t, g.At(table), q.src, q.dst)
			}
		}
	}
	if recalled < 1000 || outdated < 1000 {
		t.Errorf("only %d routes were recalled, and %d outdated", recalled, outdated)
	}
}

func TestCostsBeyond32Bits(t *testing.T) {
	const switches, cost = 600, 1<<24 - 1
	topology := Topology{Switches: make([]Switch, switches), Policies: []Policy{{0, 0, firewall}}}
	topology.Switches[switches-1].Role = firewall
	table := costs.New(switches - 1).Edit()
	for v := range uint32(switches - 1) {
		topology.Links = append(topology.Links, Link{v, v + 1, cost})
		table.Set(v, cost)
	}
	g, err := New(topology)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		got, _ := g.At(table.Table()).Route(0, 1)
		if want := uint64(2*switches-3) * cost; got.Cost != want || got.Waypoint != switches-1 {
			t.Errorf("cost %d with the waypoint at %d, want %d at %d", got.Cost, got.Waypoint, want, switches-1)
		}
		g.Prepare(t.Context())
	}
}

func TestBadTopologiesAreRefused(t *testing.T) {
	for name, topology := range map[string]Topology{
		"a link to nowhere": {Switches: make([]Switch, 2), Links: []Link{{0, 2, 1}}},
		"rival policies":    {Policies: []Policy{{0, 1, 0}, {0, 1, firewall}}},
	} {
		if _, err := New(topology); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
