package storm

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/lab/workload"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 2, "how many seeds to run")
	rounds    = flag.Int("rounds", 20, "the rounds of each seed")
	rate      = flag.Int("rate", 4000, "frames a second")
	only      = flag.String("faults", "", "make only these faults, with commas between their names")
	withLines = flag.Bool("lines", false, "add two Ethernet lines, one of which has a policer, to even seeds too")
	keepAlive = flag.Duration("keep-alive", 100*time.Millisecond, "the agents' time between keep-alives")
	bfd       = flag.Duration("bfd", 50*time.Millisecond, "their time between BFD packets")
	built     = flag.String("agent", "", "the path of cairn-agent, which is otherwise built")
	keep      = flag.String("logs", "", "a folder in which to keep the logs")
)

func program(t *testing.T) string {
	if *built != "" {
		return *built
	}
	path := filepath.Join(t.TempDir(), "cairn-agent")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "../../../cmd/cairn-agent").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return path
}

// storm is one seed's run.
type storm struct {
	*network
	dice *rand.Rand
	// menu has each fault as often as its weight says.
	menu    []fault
	liars   []string
	events  []event
	handled []handling
	// last is what is left to mend once the controllers are back.
	last []func()
}

type event struct {
	at   time.Time
	text string
}

// handling is a port's deletion and return by ovs-vsctl.
type handling struct {
	end
	began, ended time.Time
}

func newStorm(t *testing.T, seed uint64, p plant) *storm {
	lies := seed%2 == 0
	s := &storm{network: newNetwork(t, seed, map[bool]int{false: 4, true: 7}[lies], p), dice: rand.New(rand.NewPCG(seed, 0))}
	for _, f := range faults {
		if names := cmp.Or(p.faults, *only); names == "" || slices.Contains(strings.Split(names, ","), f.name) {
			s.menu = append(s.menu, slices.Repeat([]fault{f}, f.weight)...)
		}
	}
	if lies {
		s.liars = s.Homes("w")[:2]
		s.check(s.Lie(s.liars, workload.BadRoute))
	}
	return s
}

func (s *storm) note(text string) { s.events = append(s.events, event{time.Now(), text}) }

// run ends early at a leak.
func (s *storm) run(rounds int) (leaks []finding) {
	s.heal()
	if s.plant.flaw != nil {
		s.plant.flaw(s)
	}
	for n := 0; n < rounds && s.leaks() == nil; n++ {
		s.note(fmt.Sprint("round ", n))
		s.round()
		s.heal()
		s.locked(func() { s.count("rounds", true) })
	}
	s.end()
	return s.leaks()
}

func (s *storm) round() {
	rest := func(ms ...int) { time.Sleep(time.Duration(pick(s.dice, ms...)) * time.Millisecond) }
	r := &round{storm: s, held: map[string]bool{}}
	for range 1 + s.dice.IntN(5) {
		f := pick(s.dice, s.menu...)
		r.dice = rand.New(rand.NewPCG(s.dice.Uint64(), 0))
		began := time.Now()
		if hit := f.make(r); hit != "" {
			s.note(fmt.Sprintf("%s, in %v: %s", f.name, time.Since(began).Round(time.Millisecond), hit))
			s.locked(func() { s.count("faults: "+f.name, true) })
		}
		rest(0, 0, 20, 150)
	}
	rest(100, 200, 700)
	s.dice.Shuffle(len(r.mends), func(i, j int) { r.mends[i], r.mends[j] = r.mends[j], r.mends[i] })
	for _, mend := range slices.Concat(r.mends, s.last) {
		mend()
		rest(0, 0, 20, 150)
	}
	s.last = nil
}

// heal waits until the certified view says that every service carries, and the packets agree. Former terms lapse in between.
func (s *storm) heal() {
	ctx, began := s.Context(), time.Now()
	await := func(check func() error) {
		if err := testbed.Until(ctx, func() error {
			if err := check(); err != nil && s.strays() == nil {
				return err
			}
			return nil
		}); err != nil {
			status, _ := s.Cairnctl(ctx, "service", "status")
			s.Fatalf("all is mended, but %v\n%s%s", err, status, s.story(time.Now()))
		}
	}
	await(func() error {
		status, _, err := s.Client.Services(ctx, 1, client.Linearizable())
		if err == nil && status.Carrying != status.Services {
			err = fmt.Errorf("only %d of %d services carry", status.Carrying, status.Services)
		}
		return err
	})
	s.locked(func() { s.oldest = len(s.history) - 1 })
	since := time.Now()
	await(func() (err error) {
		s.locked(func() {
			if idle := s.idle(since); idle != nil {
				err = fmt.Errorf("%v deliver nothing", idle)
			}
		})
		return err
	})
	took := time.Since(began)
	s.note(fmt.Sprint("all carry, after ", took.Round(time.Millisecond)))
	s.locked(func() {
		s.tally["ms to the slowest recovery"] = max(s.tally["ms to the slowest recovery"], int(took.Milliseconds()))
	})
}

// strays returns the findings of single packets, but for what came of swaps by hand.
func (s *storm) strays() (all []finding) {
	s.locked(func() {
		for _, f := range s.findings {
			if !s.swappedByHand(f) {
				all = append(all, f)
			}
		}
		s.tally["astray at swaps by hand"] = len(s.findings) - len(all)
	})
	return all
}

func (s *storm) leaks() []finding {
	all := s.strays()
	s.locked(func() { all = append(all, s.comparePairs()...) })
	return all
}

// swappedByHand says that a packet came in or out by one of two ports of a switch that had just been replugged with ovs-vsctl.
// The datapath may then have given it the other's number, and its cache goes by that.
func (s *storm) swappedByHand(f finding) bool {
	const cached = time.Second
	recent := slices.DeleteFunc(slices.Clone(s.handled), func(h handling) bool { return h.began.After(f.seen) || f.sent.After(h.ended.Add(cached)) })
	return slices.ContainsFunc(recent, func(h handling) bool {
		return (h.port == f.sender || strings.HasPrefix(f.where, h.port+" ")) &&
			slices.ContainsFunc(recent, func(other handling) bool { return other.sw() == h.sw() && other.port != h.port })
	})
}

// story returns the last events before a time.
func (s *storm) story(before time.Time) (text string) {
	events := slices.DeleteFunc(slices.Clone(s.events), func(e event) bool { return e.at.After(before.Add(time.Second)) })
	for _, e := range events[max(len(events)-24, 0):] {
		text += fmt.Sprintf("%s %s\n", e.at.Format(clock), e.text)
	}
	return text
}

func TestStormLeaksNothing(t *testing.T) {
	testbed.Require(t)
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStorm(t, seed, plant{lines: *withLines || seed%2 == 1})
			defer func() {
				s.end()
				for what, count := range s.tally {
					total[what] = map[bool]int{false: total[what] + count, true: max(total[what], count)}[strings.Contains(what, "slowest")]
				}
			}()
			if leaks := s.run(*rounds); leaks != nil {
				for _, f := range leaks[:min(len(leaks), 5)] {
					t.Error(f)
				}
				t.Fatalf("%d findings, the last at %s, after:\n%s", len(leaks), leaks[len(leaks)-1].seen.Format(clock), s.story(leaks[0].seen))
			}
			if s.tally["lies told"] = int(s.Acts()[string(workload.BadRoute)+"/rule"]); s.liars != nil && s.tally["lies told"] == 0 {
				t.Errorf("the liars pushed no rule: %v", s.Acts())
			}
		})
	}
	for _, what := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d %s", total[what], what)
	}
	for _, what := range []string{"delivered fragments", "delivered over IPv6", "delivered tracked replies", "seen by the appliance", "hops on backups", "sent for a filter to drop"} {
		if total[what] == 0 && *only == "" {
			t.Errorf("the trial shows nothing of packets that were %s", what)
		}
	}
}
