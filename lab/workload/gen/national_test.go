package gen

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// tenthOfNational is large enough to have every tier, and its storm every disaster.
func tenthOfNational(t *testing.T, seconds int) *workload.Workload {
	return generate(t, "national", 5, Overrides{Switches: new(12_000), Rate: new(2000), Seconds: &seconds})
}

func TestTheNationalNetworkIsRingsUnderUnevenLoad(t *testing.T) {
	w := tenthOfNational(t, 0)
	n := w.Network
	if len(n.Switches) != 12_000 || len(n.Links) != 30_000 || len(w.Flows) != 1_000_000 || len(n.Services) != 20_000 {
		t.Errorf("%d switches, %d links, %d flows, %d services", len(n.Switches), len(n.Links), len(w.Flows), len(n.Services))
	}
	state, byNeighbours := workload.NewState(n), map[int]int{}
	for sw, s := range n.Switches {
		others := map[int]bool{}
		for _, link := range state.LinksOf(sw) {
			others[state.Ends(link)[0]+state.Ends(link)[1]-sw] = true
		}
		if s.Role == netfile.Edge {
			byNeighbours[len(others)]++
		}
	}
	if byNeighbours[2] < 9000 || byNeighbours[1] < 400 || byNeighbours[0] > 0 {
		t.Errorf("the access switches, by their numbers of neighbours: %v", byNeighbours)
	}
	flows, ends := map[string]int{}, map[string]int{}
	for _, f := range w.Flows {
		flows[f.Switch]++
	}
	for _, s := range n.Services {
		ends[s.From]++
		ends[s.To]++
	}
	if held := sumOfLargest(flows, 120); held < 500_000 || held > 510_000 {
		t.Errorf("the busiest hundredth of the switches has %d flows", held)
	}
	if served := sumOfLargest(ends, 10); served < 4000 || served > 4200 {
		t.Errorf("the ten busiest switches are an end of %d services", served)
	}
}

func sumOfLargest(counts map[string]int, of int) (sum int) {
	for _, n := range slices.Sorted(maps.Values(counts))[len(counts)-of:] {
		sum += n
	}
	return sum
}

func TestTheNationalStormHasItsBurstsAndDisasters(t *testing.T) {
	w := tenthOfNational(t, 80)
	if sum := replay(t, w); sum.updates < 80*2000 || sum.linkUpdates < sum.updates/4 || sum.linkUpdates > sum.updates/2 {
		t.Errorf("%d updates, %d about links", sum.updates, sum.linkUpdates)
	}
	state, dead := workload.NewState(w.Network), 0
	sudden, mostDead := map[time.Duration]int{}, map[time.Duration]int{}
	for _, e := range w.Events {
		updates, burst := state.Apply(e), (e.At - burstEvery/2).Truncate(burstEvery)
		if e.At-burstEvery/2-burst < disasterWidth && e.At >= burstEvery/2 {
			sudden[burst] += updates
		}
		switch e.Kind {
		case workload.SwitchDown:
			dead++
		case workload.SwitchUp:
			dead--
		}
		mostDead[burst] = max(mostDead[burst], dead)
	}
	for burst, want := range map[time.Duration][2]int{0: {1000, 0}, 10 * time.Second: {2900, 600}, 70 * time.Second: {1000, -1}} {
		if got := sudden[burst]; got < want[0] || got > want[0]+100 || want[1] >= 0 && (mostDead[burst] < want[1] || mostDead[burst] > want[1]+1) {
			t.Errorf("the burst after %v has %d updates, and %d switches are dead; want %v", burst, got, mostDead[burst], want)
		}
	}
	if got := mostDead[40*time.Second]; got < 3599 || got > 3601 || dead != 0 {
		t.Errorf("%d switches are dead when the grid fails, and %d at the end", got, dead)
	}
}

func TestParallelLinksOfTheNationalNetworkAreCutTogether(t *testing.T) {
	w := tenthOfNational(t, 10)
	state, parallel := workload.NewState(w.Network), map[[2]int]int{}
	for link := range w.Network.Links {
		parallel[state.Ends(link)]++
	}
	type cut struct {
		ends [2]int
		at   time.Duration
	}
	cuts := map[cut]int{}
	for _, e := range w.Events {
		if link, _ := state.LinkAt(e.Switch, e.Port); e.Kind == workload.LinkDown {
			cuts[cut{state.Ends(link), e.At}]++
		}
	}
	for c, links := range cuts {
		if links != parallel[c.ends] {
			t.Fatalf("%+v takes %d of %d links", c, links, parallel[c.ends])
		}
	}
	if len(cuts) < 500 {
		t.Errorf("%d ducts are cut", len(cuts))
	}
}

func TestTheSmallestNationalNetworkCanBePlayed(t *testing.T) {
	replay(t, generate(t, "national", 1, Overrides{Switches: new(480), Rate: new(200)}))
}
