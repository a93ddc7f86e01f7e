package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestACopyThatFoundNoRoomIsSubmittedAtTheNextRetry(t *testing.T) {
	o := newOffice(t, 3)
	o.show(0)
	for range 2 {
		o.run(240 * time.Millisecond)
		o.retry(0, 2, self, 3)
		o.wantSubmitted(1)
		o.refusals, o.submitted = []replica.Refusal{{Entry: o.submitted[0], Err: replica.ErrBusy}}, nil
	}
}

// The switches of a large network retry only every two seconds.
func TestAStaleCarrierKeepsALateReportUntilTheNextRetry(t *testing.T) {
	o := newOffice(t, 3)
	o.stale = true
	o.run(tick)
	o.retry(0, self, 2, 3)
	o.retry(1, 2, self, 3)
	o.run(2 * time.Second)
	o.stale = false
	o.run(tick)
	o.wantSubmitted(1) // The other's carrier has only just had its chance.
}

func TestAConvictionIsProvedToABusyNetworkByDegrees(t *testing.T) {
	const switches = 1000
	o, told := newOffice(t, switches), map[ident.Switch]bool{}
	must.Pass(t, o.Convict(2))
	for second := 1; len(told) < switches; second++ {
		o.run(time.Second)
		for sw := range ident.Switch(switches) {
			m := new(pb.SwitchMessage)
			if len(o.heard(sw)) > 0 || told[sw] {
				told[sw], m.Holds = true, &pb.Holdings{Convicted: []uint32{2}}
			}
			o.send(sw, m)
		}
		if len(told) > 200*second || second > 15 {
			t.Fatalf("after %d s, %d switches have been told", second, len(told))
		}
	}
}

// A switch that took it for slow would back off, and be late for the outage's end.
func TestAStaleControllerSaysSoToAProbe(t *testing.T) {
	o := newOffice(t, 3)
	o.stale = true
	o.run(tick)
	if o.send(0, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1}}); o.only(0).Refusal.GetReason() != pb.RefusalReason_REFUSAL_REASON_STALE {
		t.Error("it seems to be at work")
	}
}
