package lanes

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func TestOnlyWhatALaneHasEarnedRunsPastItsWindow(t *testing.T) {
	const window = int(Window / BatchLength)
	for _, c := range []struct{ earning, fit int }{{0, window}, {3, window + 3}, {200, int(Reach / BatchLength)}} {
		v, _ := opened(t)
		lane := chain(c2, 200, BatchLength, "a")
		v.give(lane...)
		if v.wait(time.Second); v.ackedPrefix(lane) != window {
			t.Errorf("%+v: it acked %d batches before any was checked", c, v.ackedPrefix(lane))
		}
		v.earnings = map[string]evidence.Work{}
		for _, b := range lane[:c.earning] {
			v.earnings[string(b.wire.Entries[0])] = b.Length
		}
		if v.wait(limits.Interval); v.ackedPrefix(lane) != c.fit { // The lane's rate alone would take seconds.
			t.Errorf("%+v: it acked %d batches", c, v.ackedPrefix(lane))
		}
	}
}

func TestAnOwnerKeepsToWhatItHasEarned(t *testing.T) {
	v, _ := opened(t)
	v.own.proven, v.earnings = true, map[string]evidence.Work{"new": BatchLength}
	for _, text := range []string{"new", "a copy"} {
		v.Offer(v.time, makeBatch(v.config.Signer.ID, Position{}, BatchLength, text).wire, BatchLength, makeBatch(c2, Position{}, BatchLength, text).wire)
	}
	if v.Room(Reach) != Window-BatchLength {
		t.Errorf("it has room for %d", v.Room(Reach))
	}
}
