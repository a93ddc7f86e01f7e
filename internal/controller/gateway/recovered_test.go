package gateway_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The recovery lost the switch's enrolment, and it was enrolled again under another number. It sends what it has
// waiting as soon as it is connected, and so before it can have heard of that.
func TestAReportUnderANumberFromBeforeARecoveryEndsNoConnection(t *testing.T) {
	homes := serve(t)
	homes.Recover(time.Now(), homes.View())
	c := &caller{t, homes, dial(t, homes, homes.Switches[0]), 0}
	c.send(append(hello(), entry(report(homes, 0, 1, 0))...))
	if c.next().GetEpochNews() == nil || c.next().GetRecord() == nil {
		t.Fatal("it is not told of the recovery")
	}
	c.send(query(&pb.RecordQuery{Scope: &pb.RecordScope{Enrolments: []uint32{1}}}))
	if answer := c.next(); answer.GetRecord() == nil || len(homes.Offences) > 0 {
		t.Errorf("its next question gets %v, and it is blamed %d times", answer, len(homes.Offences))
	}
}
