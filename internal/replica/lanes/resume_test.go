package lanes

import "testing"

// renumbered returns batches as their owner puts them back in a new term.
func renumbered(batches []parcel) (again []parcel) {
	var at Position
	for _, b := range batches {
		b.From = at
		again, at = append(again, b), b.To()
	}
	return again
}

func TestANewTermAcksWhatOwnersWillPutBackIfTheLanesStoodStill(t *testing.T) {
	for still, want := range map[bool]int{true: 2, false: 0} {
		v, first := opened(t)
		lane := chain(c2, 3, 100, "a")
		v.due(lane...)
		v.final(first.child(lane[0]))
		if v.wait(limits.RoundTrip - ms); still {
			v.wait(ms)
		}
		v.sent = nil
		v.enter(c7, 2)
		if v.flush(); v.ackedPrefix(renumbered(lane[1:])) != want {
			t.Errorf("stood still %t: it did not ack just %d batches", still, want)
		}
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
