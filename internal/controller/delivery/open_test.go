package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestANeighbourReadsNoRecordByRepeatingAnOldPoll(t *testing.T) {
	o := newOffice(t, 3)
	old := o.parcel(0, 0, &pb.SwitchMessage{Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Flows: new(pb.FlowSpan)}}}})
	o.now = o.now.Add(time.Hour)
	o.run(time.Second)
	known.Bug(t, "relay-reads-and-replays", "the pages that it reads an hour later", len(o.poll(1, old).GetRecords()), 1)
}

func TestASwitchGetsNoMoreCarriedThanItsCredit(t *testing.T) {
	const sent = 200
	o := newOffice(t, 3)
	for seq := range uint64(sent) {
		o.report(0, seq)
	}
	covered := receipt.RestingCredit / len(o.sign(0, 0, 1, 1))
	known.Bug(t, "switch-overdraws-its-share", "the reports that are carried beyond it", len(o.submitted)-covered, sent-covered)
}
