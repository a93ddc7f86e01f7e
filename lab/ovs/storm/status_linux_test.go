package storm

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

var statusRounds = flag.Int("status-rounds", 0, "the rounds in which to hold the status against the packets; each takes up to a minute")

// disagreement returns how a status differs from what becomes of the packets that are sent right after it.
func (s *storm) disagreement(tally map[string]int) error {
	all, _, err := s.Client.PlannedServices(s.Context(), client.Linearizable())
	if err != nil {
		return err
	}
	since := time.Now()
	time.Sleep(time.Second)
	var idle []string
	s.locked(func() { idle = s.idle(since) })
	var wrong []error
	clear(tally)
	for _, is := range all {
		delivers, carries := !slices.Contains(idle, is.Name), slices.Contains([]string{"protected", "spur", "unprotected"}, is.State)
		if tally[fmt.Sprintf("%s, and %s", is.State, map[bool]string{true: "delivers", false: "does not deliver"}[delivers])]++; carries && !delivers || is.State == "down" && delivers {
			wrong = append(wrong, fmt.Errorf("%s is %s (%s at %s:%s, by %v), and delivers: %t", is.Name, is.State, is.Reason, is.Switch, is.Port, is.Path, delivers))
		}
	}
	return errors.Join(wrong...)
}

// Agents are stopped and links are cut, and nothing is mended until the status agrees with the packets.
func TestStatusAgreesWithThePackets(t *testing.T) {
	if testbed.Require(t); *statusRounds == 0 {
		t.Skip("it needs -status-rounds")
	}
	s, total := newStorm(t, *firstSeed|1, plant{}), map[string]int{}
	defer s.end()
	for n := range *statusRounds {
		s.heal()
		r := &round{storm: s, dice: s.dice, held: map[string]bool{}}
		for _, fault := range slices.Concat(slices.Repeat([]func() string{r.stopAgent}, 1+s.dice.IntN(4)), slices.Repeat([]func() string{r.cut}, 1+s.dice.IntN(3))) {
			s.note(fault())
			time.Sleep(pick(s.dice, 0, 0, 300*time.Millisecond, 2*time.Second))
		}
		began, tally := time.Now(), map[string]int{}
		if err := testbed.Until(s.Context(), func() error { return s.disagreement(tally) }); err != nil {
			t.Fatalf("round %d: %v\n%s", n, err, s.story(time.Now()))
		}
		t.Logf("round %d agrees after %v: %v", n, time.Since(began).Round(time.Second), tally)
		for what, count := range tally {
			total[what] += count
		}
		for _, mend := range r.mends {
			mend()
		}
	}
	t.Log(total)
}
