package poll_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAReplayedPollMakesNoSwitchCountAsRelayed(t *testing.T) {
	o := newOffice()
	const victim, liar = 0, 1
	old := o.parcel(victim, victim, new(pb.Poll))
	if o.Answer(o.now, liar, old); o.Relayed(o.now) != 1 {
		t.Fatal("the switch's own poll does not count")
	}
	if o.now = o.now.Add(time.Hour); o.Relayed(o.now) != 0 {
		t.Fatal("it still counts after an hour")
	}
	o.Answer(o.now, liar, old)
	known.Bug(t, "replayed-poll-counts-as-relayed", "switches that count as relayed an hour after their last poll", o.Relayed(o.now), 1)
}
