package gen

import (
	"io"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func generate(t rapid.TB, preset string, seed uint64, o Overrides) *workload.Workload {
	t.Helper()
	w, err := Generate(preset, seed, o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// tally is what a storm adds up to.
type tally struct {
	updates, linkUpdates int
	kinds                map[workload.Kind]int
	perSecond            map[time.Duration]int
}

// replay fails the test at the first event that does not fit the state before it.
func replay(t rapid.TB, w *workload.Workload) tally {
	t.Helper()
	type key struct {
		priority uint32
		prefix   netip.Prefix
	}
	index, state := w.Network.Index(), workload.NewState(w.Network)
	flows := make([]map[key]string, len(index))
	for sw := range flows {
		flows[sw] = map[key]string{}
	}
	for _, f := range w.Flows {
		flows[index[f.Switch]][key{f.Priority, f.Prefix}] = f.OutPort
	}
	sum := tally{kinds: map[workload.Kind]int{}, perSecond: map[time.Duration]int{}}
	for i, e := range w.Events {
		sw, k := index[e.Switch], key{e.Priority, e.Prefix}
		link, wired := state.LinkAt(e.Switch, e.Port)
		fits := state.Alive(sw)
		switch e.Kind {
		case workload.LinkDown:
			fits = wired && state.Up(link)
		case workload.LinkUp:
			fits = wired && !state.Up(link) && state.Powered(link) && e.Cost >= w.Network.Links[link].Cost
		case workload.LinkCost:
			fits = wired && state.Up(link) && e.Cost != state.Cost(link) && e.Cost >= w.Network.Links[link].Cost
		case workload.FlowAdd:
			fits = fits && wired && flows[sw][k] != e.Port
			flows[sw][k] = e.Port
		case workload.FlowDel:
			fits = fits && flows[sw][k] != ""
			delete(flows[sw], k)
		case workload.SwitchDown:
			clear(flows[sw])
		case workload.SwitchUp:
			fits = !fits
		}
		if !fits || i > 0 && e.At < w.Events[i-1].At {
			t.Fatalf("event %d does not fit: %+v", i, e)
		}
		updates := state.Apply(e)
		sum.updates += updates
		sum.kinds[e.Kind]++
		sum.perSecond[e.At.Truncate(time.Second)] += updates
		if e.Kind.IsLink() {
			sum.linkUpdates += updates
		}
	}
	return sum
}

func TestMeridianIsTheReferenceStorm(t *testing.T) {
	w := generate(t, "meridian", 1, Overrides{})
	if s, l, f := len(w.Network.Switches), len(w.Network.Links), len(w.Flows); s != 12_000 || l != 180_000 || f != 2_000_000 {
		t.Errorf("%d switches, %d links, %d flows", s, l, f)
	}
	held := map[string]int{}
	busiest := 0
	for _, f := range w.Flows {
		held[f.Switch]++
		busiest = max(busiest, held[f.Switch])
	}
	if busiest != 100_000 {
		t.Errorf("the busiest switch has %d flows", busiest)
	}

	sum := replay(t, w)
	if sum.updates != 5000*120 || 2*sum.linkUpdates < sum.updates || len(sum.perSecond) != 120 || len(sum.kinds) != len(workload.Kinds) {
		t.Errorf("%d updates, %d about links, in %d seconds: %v", sum.updates, sum.linkUpdates, len(sum.perSecond), sum.kinds)
	}
	state := workload.NewState(w.Network)
	reporters := make([]map[int]bool, 12)
	for _, e := range w.Events {
		if since := e.At%(10*time.Second) - 5*time.Second; e.Kind == workload.LinkDown && since >= 0 && since < 5*time.Millisecond {
			burst := e.At / (10 * time.Second)
			if reporters[burst] == nil {
				reporters[burst] = map[int]bool{}
			}
			link, _ := state.LinkAt(e.Switch, e.Port)
			for _, sw := range state.Ends(link) {
				reporters[burst][sw] = true
			}
		}
	}
	for burst, switches := range reporters {
		if len(switches) < 4000 {
			t.Errorf("burst %d reaches %d switches", burst, len(switches))
		}
	}
}

func TestStormsFitTheStateAndKeepTheirRate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rate, seconds := rapid.IntRange(20, 1500).Draw(t, "rate"), rapid.IntRange(0, 16).Draw(t, "seconds")
		w := generate(t, rapid.SampledFrom([]string{"small", "demo"}).Draw(t, "preset"), rapid.Uint64().Draw(t, "seed"),
			Overrides{Rate: &rate, Seconds: &seconds, Bursts: new(rapid.Bool().Draw(t, "bursts")), Spread: new(rapid.Bool().Draw(t, "spread"))})
		if sum := replay(t, w); sum.updates != rate*seconds {
			t.Fatalf("%d updates, want %d", sum.updates, rate*seconds)
		}
	})
}

func TestNetworkIsConnectedWithFirewallsInEveryRegion(t *testing.T) {
	for _, name := range []string{"small", "demo", "tenth"} {
		p, _ := Lookup(name)
		n := generate(t, name, 3, Overrides{Seconds: new(0)}).Network
		state, reached := workload.NewState(n), []int{0}
		for i := 0; i < len(reached); i++ {
			for _, link := range state.LinksOf(reached[i]) {
				for _, sw := range state.Ends(link) {
					if !slices.Contains(reached, sw) {
						reached = append(reached, sw)
					}
				}
			}
		}
		guarded := map[string]bool{}
		for _, s := range n.Switches {
			if s.Role == netfile.Firewall {
				guarded[s.Region] = true
			}
		}
		if len(reached) != p.Switches || len(n.Links) != p.Links || len(guarded) != p.Regions {
			t.Errorf("%s: %d switches in reach, %d links, %d regions with a firewall", name, len(reached), len(n.Links), len(guarded))
		}
	}
}

func TestCommandWritesWhatGenerateReturns(t *testing.T) {
	dir, cmd := t.TempDir(), Command()
	cmd.SetArgs([]string{"small", dir, "--seed", "9", "--services", "5", "--bursts=false"})
	cmd.SetOut(io.Discard)
	if err := cmd.Execute(); err != nil {
		t.Fatal(err)
	}
	got, err := workload.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	if len(got.Network.Services) != 5 || !reflect.DeepEqual(got, generate(t, "small", 9, Overrides{Services: new(5), Bursts: new(false)})) {
		t.Error("the folder differs from the workload of the same seed")
	}
}

func TestOnlyTheSeedChangesTheNetwork(t *testing.T) {
	plain := generate(t, "small", 1, Overrides{})
	faster := generate(t, "small", 1, Overrides{Rate: new(900), Services: new(3)})
	if !slices.Equal(plain.Network.Links, faster.Network.Links) || !slices.Equal(plain.Flows, faster.Flows) {
		t.Error("an override changed the network")
	}
	if slices.Equal(plain.Network.Links, generate(t, "small", 2, Overrides{}).Network.Links) {
		t.Error("two seeds gave one network")
	}
}

func TestImpossibleRequestsAreRefused(t *testing.T) {
	for want, o := range map[string]Overrides{
		"seconds must be":  {Seconds: new(-1)},
		"rate must be":     {Rate: new(1 << 30)},
		"services must be": {Services: new(1 << 30)},
		"turn bursts off":  {Rate: new(100)},
	} {
		if _, err := Generate("meridian", 1, o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := Generate("huge", 1, Overrides{}); err == nil || !strings.Contains(err.Error(), "meridian") {
		t.Errorf("got %v, want the list of presets", err)
	}
}

func TestEveryShapeIsAWorkloadThatCanBeReadAndPlayed(t *testing.T) {
	for _, p := range Shapes {
		for _, switches := range []int{192, 500} {
			w, dir := generate(t, p.Name, 1, Overrides{Switches: &switches, Seconds: new(6), Rate: new(300)}), t.TempDir()
			if sum := replay(t, w); sum.updates < 6*300 {
				t.Errorf("%s has %d updates", p.Name, sum.updates)
			}
			if err := workload.Write(dir, w); err != nil {
				t.Fatal(err)
			}
			if _, err := workload.Read(dir); err != nil {
				t.Errorf("%s: %v", p.Name, err)
			}
		}
	}
}

func TestAMeshLeavesNoSwitchWithoutALink(t *testing.T) {
	n := generate(t, "mesh", 6, Overrides{Switches: new(2400), Seconds: new(6)}).Network
	state := workload.NewState(n)
	for sw, s := range n.Switches {
		if len(state.LinksOf(sw)) == 0 {
			t.Errorf("%s has no link", s.Name)
		}
	}
}
