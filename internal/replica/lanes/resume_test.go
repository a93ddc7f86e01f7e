package lanes

import (
	"testing"
	"time"
)

// renumbered returns batches as their owner puts them back in a new term.
func renumbered(batches []parcel) (again []parcel) {
	var at Position
	for _, b := range batches {
		b.From = at
		again, at = append(again, b), b.To()
	}
	return again
}

func TestANewTermAcksWhatOwnersWillPutBackOnceAllCanHaveTheCertificate(t *testing.T) {
	for name, c := range map[string]struct {
		age                   time.Duration
		abstained, cutFurther bool
		want                  int
	}{
		"a hop old": {limits.RoundTrip / 2, false, false, 2}, "newer": {limits.RoundTrip/2 - ms, false, false, 0}, "awaited": {0, true, false, 2},
		"perhaps not the last": {limits.RoundTrip - ms, false, true, 0}, "long the last": {limits.RoundTrip, false, true, 2},
	} {
		v, first := opened(t)
		lane := chain(c2, 3, 100, "a")
		v.due(lane...)
		if last := v.final(first.child(lane[0])); c.cutFurther {
			v.confirmed(last.child(lane[1]))
		}
		v.wait(c.age)
		config := v.config
		config.Term, config.Abstained, config.Drained = 2, c.abstained, !c.cutFurther
		v.Term, v.sent = NewTerm(v.time, config, v.Term), nil
		if v.flush(); v.ackedPrefix(renumbered(lane[1:])) != c.want {
			t.Errorf("%s: it did not ack just %d batches", name, c.want)
		}
	}
}

func TestABatchThatComesATermLateContinuesTheGuess(t *testing.T) {
	v, first := opened(t)
	lane := chain(c2, 4, 100, "a")
	v.due(lane[:2]...)
	v.final(first.child(lane[0]))
	v.wait(limits.RoundTrip)
	v.sent = nil
	v.enter(c7, 2)
	v.hear(BatchMessage(1, 1, lane[2].ID, lane[2].wire), c2)
	if v.hear(BatchMessage(1, 1, lane[3].ID, lane[3].wire), c3); v.ackedPrefix(renumbered(lane[1:])) != 2 {
		t.Error("it must ack the one that came from its owner, and no more")
	}
}

func TestANewTermGuessesNeitherBranchOfAFork(t *testing.T) {
	v, _ := opened(t)
	lane := chain(c2, 2, 100, "a")
	rival := makeBatch(c2, lane[0].To(), 100, "b")
	v.give(lane[0], lane[1], rival)
	v.sent = nil
	v.enter(c7, 2)
	if v.flush(); v.ackedPrefix(lane) != 1 || v.ackedPrefix([]parcel{rival}) != 0 {
		t.Error("it must ack the batch before the fork, and no more")
	}
}

func TestADeadOwnersBatchIsResumedOnlyIfALiveQuorumHoldsIt(t *testing.T) {
	v, _ := opened(t)
	lane := chain(c2, 2, 100, "a")
	v.due(lane...)
	v.acked(lane[:1], c6)
	config := v.config
	config.Term, config.Silent = 3, append(config.Silent, c1, c2)
	v.Term, v.sent = NewTerm(v.time, config, v.Term), nil
	if v.flush(); v.ackedPrefix(lane) != 1 {
		t.Errorf("it acked %d", v.ackedPrefix(lane))
	}
}
