package lanes

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func TestOnlyWhatALaneHasEarnedRunsPastItsWindow(t *testing.T) {
	const window = int(Window / BatchLength)
	for _, c := range []struct{ rate, earning, fit int }{{20_000, 0, window}, {20_000, 3, window + 3}, {20_000, 100, 31}, {5000, 100, window}} {
		v, _ := opened(t)
		v.SetLimits(NewLimits(500*ms, c.rate, 7))
		lane := chain(c2, 100, BatchLength, "a")
		v.give(lane...)
		if v.wait(time.Second); v.ackedPrefix(lane) != window {
			t.Errorf("%+v: it acked %d batches before any was checked", c, v.ackedPrefix(lane))
		}
		v.earnings = map[string]evidence.Work{}
		for _, b := range lane[:c.earning] {
			v.earnings[string(b.wire.Entries[0])] = b.Length
		}
		if v.wait(time.Second); v.ackedPrefix(lane) != c.fit {
			t.Errorf("%+v: it acked %d batches", c, v.ackedPrefix(lane))
		}
	}
}

func TestAnOwnerKeepsToWhatItHasEarned(t *testing.T) {
	v, _ := opened(t)
	v.SetLimits(NewLimits(500*ms, 20_000, 7))
	v.own.proven, v.earnings = true, map[string]evidence.Work{"new": BatchLength}
	for _, text := range []string{"new", "a copy"} {
		v.Offer(v.time, makeBatch(v.config.Signer.ID, Position{}, BatchLength, text).wire, BatchLength, makeBatch(c2, Position{}, BatchLength, text).wire)
	}
	if v.Room() != Window-BatchLength {
		t.Errorf("it has room for %d", v.Room())
	}
}
