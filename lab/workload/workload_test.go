package workload

import (
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

const (
	eventsHeader = "at_ms,event,switch,port,cost,priority,prefix\n"
	faultsHeader = "at_ms,action,target,arg\n"
)

// line is a - b = c, with two parallel links between b and c.
var line = &netfile.Network{
	Switches: []netfile.Switch{
		{Name: "a", Region: "r", Role: netfile.Edge},
		{Name: "b", Region: "r", Role: netfile.Core},
		{Name: "c", Region: "r", Role: netfile.Edge},
	},
	Links: []netfile.Link{
		{A: "a", APort: "1", B: "b", BPort: "1", Cost: 5},
		{A: "b", APort: "2", B: "c", BPort: "1", Cost: 5},
		{A: "b", APort: "3", B: "c", BPort: "2", Cost: 5},
	},
}

func readWith(t *testing.T, file, content string) (*Workload, error) {
	t.Helper()
	dir := t.TempDir()
	if err := netfile.WriteTopology(dir, line); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, file), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return Read(dir)
}

func TestRoundTrip(t *testing.T) {
	prefix := netip.MustParsePrefix("10.0.0.0/8")
	w := &Workload{
		Network: line,
		Flows:   []netfile.Flow{{Switch: "a", Priority: 1, Prefix: prefix, OutPort: "host"}},
		Queries: []Query{{"a", "c"}, {"a", "a"}},
		Events: []Event{
			{At: 1001 * time.Microsecond, Kind: LinkUp, Switch: "c", Port: "2", Cost: 9},
			{At: time.Second, Kind: FlowAdd, Switch: "a", Port: "host", Prefix: prefix},
			{At: time.Second, Kind: FlowDel, Switch: "a", Priority: 1, Prefix: prefix},
			{At: time.Hour, Kind: SwitchDown, Switch: "b"},
		},
		Faults: []Fault{
			{Action: Rollback, Target: "dc2", Back: 1500 * time.Millisecond},
			{Action: StartLie, Target: Leader, Lie: Lie{Kind: Slow, Every: 2 * time.Second}},
			{Action: StartLie, Target: "c31", Lie: Lie{Kind: Censor, OneSwitch: true}},
			{Action: Honest, Target: All},
		},
	}
	for _, kind := range LieKinds[1:] {
		lie := Lie{Kind: kind}
		if kind == Jam {
			lie.Stolen = "b"
		}
		w.Faults = append(w.Faults, Fault{Action: StartLie, Target: "c2", Lie: lie})
	}
	dir := t.TempDir()
	if err := Write(dir, w); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(dir); err != nil || !reflect.DeepEqual(got, w) {
		t.Errorf("got %+v, %v", got, err)
	}
	if CheckTargets(w.Faults, 31) != nil || CheckTargets(w.Faults, 7) == nil {
		t.Error("c31 must need 31 controllers")
	}
}

func TestFaultsAreSortedStably(t *testing.T) {
	w, err := readWith(t, FaultsFile, "At ms;Action;Target\n9;HEAL;All\n2,5;kill;C1\n2,5;restart;c1\n")
	if err != nil {
		t.Fatal(err)
	}
	const early = 2500 * time.Microsecond
	want := []Fault{{At: early, Action: Kill, Target: "c1"}, {At: early, Action: Restart, Target: "c1"}, {At: 9 * time.Millisecond, Action: Heal, Target: All}}
	if !slices.Equal(w.Faults, want) {
		t.Errorf("got %v", w.Faults)
	}
}

func TestBadRowsNameTheirCause(t *testing.T) {
	for _, c := range []struct{ file, content, want string }{
		{QueriesFile, "src,dst\na,z", `line 2: dst: "z" is not in switches.csv`},
		{EventsFile, eventsHeader + "2,switch-down,a\n1,switch-up,a", "line 3: at_ms: 1 comes after 2"},
		{EventsFile, eventsHeader + "-1,switch-down,a", "at_ms"},
		{EventsFile, eventsHeader + "1,link-gone,a,1", `"link-gone" is not one of`},
		{EventsFile, eventsHeader + "1,link-down,a,2", `port "2" of a has no link`},
		{EventsFile, eventsHeader + "1,link-up,a,1", "cost: the cell is empty"},
		{EventsFile, eventsHeader + "1,flow-add,a,,,1,::/0", "port: the cell is empty"},
		{EventsFile, eventsHeader + "1,flow-del,a,,,1,", "prefix: the cell is empty"},
		{FaultsFile, faultsHeader + "1,kill,all", "all goes only with"},
		{FaultsFile, faultsHeader + "1,kill,c0", `"c0" is not c1`},
		{FaultsFile, faultsHeader + "1,kill,dc4", `"dc4" is not c1`},
		{FaultsFile, faultsHeader + "1,kill,c1,500", "kill takes none"},
		{FaultsFile, faultsHeader + "1,rollback,c1", "arg: the cell is empty"},
		{FaultsFile, faultsHeader + "1,lie,c1,fib", "not one of the lies"},
		{FaultsFile, faultsHeader + "1,lie,c1,slow", "as in slow:2000"},
		{FaultsFile, faultsHeader + "1,lie,c1,mute:3", "after the colon"},
	} {
		if _, err := readWith(t, c.file, c.content); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.content, err, c.want)
		}
	}
}

func TestStateCountsUpdates(t *testing.T) {
	s := NewState(line)
	for i, step := range []struct {
		event   Event
		updates int
	}{
		{Event{Kind: LinkDown, Switch: "c", Port: "2"}, 2},
		{Event{Kind: LinkDown, Switch: "b", Port: "3"}, 0},
		{Event{Kind: LinkCost, Switch: "a", Port: "1", Cost: 8}, 1},
		{Event{Kind: SwitchDown, Switch: "b"}, 2},
		{Event{Kind: FlowAdd, Switch: "b"}, 0},
		{Event{Kind: SwitchDown, Switch: "c"}, 0},
		{Event{Kind: SwitchUp, Switch: "b"}, 2},
		{Event{Kind: SwitchUp, Switch: "c"}, 2},
	} {
		if got := s.Apply(step.event); got != step.updates {
			t.Errorf("step %d gave %d updates, want %d", i, got, step.updates)
		}
	}
	if !s.Up(0) || s.Cost(0) != 8 || !s.Up(1) || s.Up(2) {
		t.Error("a boot must bring back the uncut links at their last cost")
	}
}

func FuzzParseLie(f *testing.F) {
	f.Add("slow:2.5")
	f.Add("Censor:1")
	f.Fuzz(func(t *testing.T, text string) {
		lie, err := ParseLie(text)
		if err != nil {
			return
		}
		if back, err := ParseLie(lie.String()); err != nil || back != lie {
			t.Fatalf("%q is %v, which reads back as %v, %v", text, lie, back, err)
		}
	})
}

// FuzzRead holds that whatever workload can be read is the same once it has been written.
func FuzzRead(f *testing.F) {
	files := []string{QueriesFile, EventsFile, FaultsFile}
	f.Add(uint8(0), "src,dst\na,c\n")
	f.Add(uint8(1), "at_ms,event,switch,port,cost,priority,prefix\n1.5,link-up,c,2,9,,\n2,flow-add,a,host,,7,10.0.0.0/8\n3,switch-down,b,,,,\n")
	f.Add(uint8(2), "at_ms,action,target,arg\n9,rollback,dc2,1500\n2,lie,leader,slow:2.5\n")
	f.Fuzz(func(t *testing.T, file uint8, text string) {
		w, err := readWith(t, files[int(file)%len(files)], text)
		if err != nil {
			return
		}
		dir := t.TempDir()
		if err := Write(dir, w); err != nil {
			t.Fatal(err)
		}
		back, err := Read(dir)
		if err == nil {
			back.Network, w.Network = back.Network.Bare(), w.Network.Bare()
		}
		if !reflect.DeepEqual(back, w) {
			t.Errorf("%+v reads back as %+v, %v", w, back, err)
		}
	})
}
