package apart

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

func TestTheQuickestReadingGivesTheOffset(t *testing.T) {
	at := time.UnixMilli
	// The other clock is 7 ms ahead and 10 ms away. The first and last readings waited in a queue.
	got := offset([]reading{{at(0), at(47), at(50)}, {at(100), at(117), at(120)}, {at(200), at(217), at(290)}})
	if got != 7*time.Millisecond {
		t.Errorf("the offset is %s", got)
	}
	if err := refuseSkew(got); err == nil || !strings.Contains(err.Error(), "7ms apart") {
		t.Errorf("a skew of %s gave %v", got, err)
	}
	if err := refuseSkew(MostSkew); err != nil {
		t.Error(err)
	}
}

func TestALoadThatRunsIntoTheScheduleSpoilsTheRun(t *testing.T) {
	for said, want := range map[string]string{
		"loaded\nsettled at +20.1 s\n":           "",
		"loaded at -3.0 s\nsettled at +20.1 s\n": "",
		"loaded at +1.5 s\nsettled at +20.1 s\n": "the load ended 1.5 s after the schedule began; allow it more time",
	} {
		got := "never settled"
		if err := follow(strings.NewReader(said), func(m mark, trouble string) error { got = string(m) + ":" + trouble; return nil }); err != nil || got != "settled:"+want {
			t.Errorf("%q gave %q, %v", said, got, err)
		}
	}
}

func TestAnyNumberOfControllersKeepsToTheHostsOfItsSites(t *testing.T) {
	for size, want := range map[int]string{0: "a b c d e f g", 4: "a b d f", 13: "a b c a b d e d e f g f g"} {
		r := run{Machine: &Machine{Controllers: strings.Fields("a b c d e f g")}, Drill: Drill{Size: size}}
		if got := strings.Join(r.placed(), " "); got != want {
			t.Errorf("%d controllers are on %s, want %s", size, got, want)
		}
	}
}

func TestEachSiteHasItsReadersOnce(t *testing.T) {
	m := run{Machine: &Machine{Controllers: []string{"a", "b", "a"}, Switches: []runfolder.Host{{Site: "dc1", Name: "s"}, {Site: "dc1", Name: "a"}, {Site: "dc2", Name: "a"}}}}
	for self, want := range map[string]map[string][]string{
		"a": {"controller": {"c1", "c3"}, "switches": {"a"}, "readers": {"dc2"}},
		"b": {"controller": {"c2"}},
		"s": {"switches": {"s"}, "readers": {"dc1"}},
	} {
		if m.Self = self; !reflect.DeepEqual(m.parts(), want) {
			t.Errorf("%s plays %v, want %v", self, m.parts(), want)
		}
	}
}
