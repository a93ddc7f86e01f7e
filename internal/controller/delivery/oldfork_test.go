package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A start empties the trail. All other switches name blocks of the log, and probe first.
func TestTheOneWitnessOfAnOldForkIsAskedAtOnce(t *testing.T) {
	const witness = 19
	o := newOffice(t, witness+1)
	other := o.Ring.Latest().Header
	other.Root[0]++
	o.restart()
	o.run(tick)
	own := o.Ring.Latest().Header
	o.run(time.Second)
	for sw := range ident.Switch(witness) {
		o.send(sw, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: own.Bytes()}})
	}
	o.send(witness, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 1, Header: other.Bytes()}})
	known.Wrong(t, "old-fork-unnoticed", o.only(witness).ShowNewest, true, false)
}
