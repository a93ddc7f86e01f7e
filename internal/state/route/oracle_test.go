package route_test

import (
	"container/heap"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

const unreachable = math.MaxUint64 / 4

// oracle follows docs/using/routes.md to the letter, with the textbook Dijkstra and none of the router's code.
type oracle struct {
	route.Topology
	costs   costs.Table
	linksOf [][]uint32
	known   map[uint32][]uint64
}

func newOracle(t route.Topology, table costs.Table) *oracle {
	o := &oracle{t, table, make([][]uint32, len(t.Switches)), map[uint32][]uint64{}}
	for id, l := range t.Links {
		if table.At(uint32(id)) != costs.Unusable && l.A != l.B {
			o.linksOf[l.A], o.linksOf[l.B] = append(o.linksOf[l.A], uint32(id)), append(o.linksOf[l.B], uint32(id))
		}
	}
	return o
}

func (o *oracle) weight(link uint32) uint64 {
	if o.costs.Unvouched(link) {
		return uint64(o.costs.At(link)) + 1<<44
	}
	return uint64(o.costs.At(link))
}

func (o *oracle) across(link, from uint32) uint32 { return o.Links[link].A + o.Links[link].B - from }

type reached struct {
	sw   uint32
	dist uint64
}

type frontier []reached

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i].dist < f[j].dist }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(x any)        { *f = append(*f, x.(reached)) }

func (f *frontier) Pop() (last any) {
	last, *f = (*f)[len(*f)-1], (*f)[:len(*f)-1]
	return last
}

func (o *oracle) dijkstra(open frontier) []uint64 {
	dist := slices.Repeat([]uint64{unreachable}, len(o.Switches))
	for heap.Init(&open); len(open) > 0; {
		if next := heap.Pop(&open).(reached); next.dist < dist[next.sw] {
			dist[next.sw] = next.dist
			for _, link := range o.linksOf[next.sw] {
				if far := o.across(link, next.sw); dist[far] == unreachable {
					heap.Push(&open, reached{far, next.dist + o.weight(link)})
				}
			}
		}
	}
	return dist
}

func (o *oracle) to(target uint32) []uint64 {
	if o.known[target] == nil {
		o.known[target] = o.dijkstra(frontier{{target, 0}})
	}
	return o.known[target]
}

// steps returns the links by which a switch comes nearer at no loss, lowest first.
func (o *oracle) steps(at uint32, dist []uint64) (steps []route.Step) {
	for _, link := range o.linksOf[at] {
		if next := o.across(link, at); dist[next]+o.weight(link) == dist[at] {
			steps = append(steps, route.Step{Link: link, Next: next})
		}
	}
	return steps
}

func (o *oracle) route(src, dst uint32) (want route.Route, ok bool) {
	i := slices.IndexFunc(o.Policies, func(p route.Policy) bool {
		return p.From == o.Switches[src].Region && p.To == o.Switches[dst].Region
	})
	var roles []route.Role
	if i >= 0 {
		roles = append([]route.Role{o.Policies[i].Via}, o.Policies[i].Then...)
	}
	dist, after := o.to(dst), make([][]uint64, len(roles))
	for n, role := range slices.Backward(roles) {
		var waypoints frontier
		for w, sw := range o.Switches {
			if sw.Role == role {
				waypoints = append(waypoints, reached{uint32(w), dist[w]})
			}
		}
		after[n], dist = dist, o.dijkstra(waypoints)
	}
	if dist[src] == unreachable {
		return want, false
	}
	want = route.Route{Switches: []uint32{src}, Waypoint: route.NoWaypoint}
	for at, passed := src, 0; ; {
		if passed < len(roles) && o.Switches[at].Role == roles[passed] {
			if passed == 0 {
				want.Waypoint = len(want.Links)
			} else {
				want.Further = append(want.Further, len(want.Links))
			}
			dist, passed = after[passed], passed+1
		}
		if dist[at] == 0 {
			return want, true
		}
		step := o.steps(at, dist)[0]
		if o.costs.Unvouched(step.Link) {
			want.Unvouched = append(want.Unvouched, uint32(len(want.Links)))
		}
		at, want.Cost = step.Next, want.Cost+uint64(o.costs.At(step.Link))
		want.Switches, want.Links = append(want.Switches, at), append(want.Links, step.Link)
	}
}

// check compares a route, and then the next hop and the equal steps at each switch on it.
func (o *oracle) check(t testing.TB, r *route.Router, src, dst uint32) (want route.Route, found bool) {
	t.Helper()
	want, found = o.route(src, dst)
	got, ok := r.Route(src, dst)
	if ok != found || ok && (got.Cost != want.Cost || got.Waypoint != want.Waypoint || !slices.Equal(got.Further, want.Further) || !slices.Equal(got.Links, want.Links) ||
		!slices.Equal(got.Switches, want.Switches) || !slices.Equal(got.Unvouched, want.Unvouched)) {
		t.Fatalf("%d to %d: got %+v, %v; want %+v, %v", src, dst, got, ok, want, found)
	}
	past := 0
	for i, at := range want.Switches {
		wanted := route.Hop{Arrived: i == len(want.Links), Target: dst, PastWaypoint: want.Waypoint != route.NoWaypoint}
		for _, place := range slices.Backward(want.Waypoints()) {
			if i < place {
				wanted.Target, wanted.PastWaypoint = want.Switches[place], false
			} else {
				wanted.Passed++
			}
		}
		if !wanted.Arrived {
			wanted.Step = route.Step{Link: want.Links[i], Next: want.Switches[i+1]}
			wanted.Unvouched = slices.ContainsFunc(want.Links[i:], o.costs.Unvouched)
		}
		if hop, _ := r.NextHop(src, dst, at, past); hop != wanted {
			t.Fatalf("%d to %d at %d: the next hop is %+v; want %+v", src, dst, at, hop, wanted)
		}
		if got, want := r.EqualSteps(at, wanted.Target), o.steps(at, o.to(wanted.Target)); !slices.Equal(got, want) {
			t.Fatalf("from %d to %d the equal steps are %v; want %v", at, wanted.Target, got, want)
		}
		past = wanted.Passed
	}
	return want, found
}

// checkTable compares a switch's table with its single answers, for every stride-th destination.
func checkTable(t testing.TB, r *route.Router, sw uint32, stride int) {
	t.Helper()
	table := r.Table(sw)
	for dst := 0; dst < len(table); dst += stride {
		var want route.Entry
		whole, _ := r.Route(sw, uint32(dst))
		want.Cost = whole.Cost
		want.Hop, want.Found = r.NextHop(sw, uint32(dst), sw, 0)
		for _, place := range whole.Waypoints() {
			if len(whole.Further) > 0 {
				want.Waypoints = append(want.Waypoints, whole.Switches[place])
			}
		}
		segment, ok := r.Segment(sw, uint32(dst))
		if want.Reachable = ok; len(segment.Links) > 0 {
			want.Transit = route.Step{Link: segment.Links[0], Next: segment.Switches[1]}
		}
		if !reflect.DeepEqual(table[dst], want) {
			t.Fatalf("the table of %d has %+v for %d; want %+v", sw, table[dst], dst, want)
		}
	}
}

// checkBackup avoids a link and a switch of a route.
func (o *oracle) checkBackup(t testing.TB, r *route.Router, usual route.Route) {
	t.Helper()
	hops := len(usual.Links)
	if hops < 2 {
		return
	}
	sw, link, table := usual.Switches[hops/2], usual.Links[hops-1], o.costs.Edit()
	for _, link := range append(slices.Clone(o.linksOf[sw]), link) {
		table.Set(link, costs.Unusable)
	}
	newOracle(o.Topology, table.Table()).check(t, r.Avoiding([]uint32{sw}, []uint32{link}), usual.Switches[0], usual.Switches[hops])
}
