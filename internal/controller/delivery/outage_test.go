package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestAStandbyOwesNoReceiptForWhatAnOutageMadeLate(t *testing.T) {
	o := newOffice(t, 3)
	o.stale = true
	o.run(2 * time.Second)
	o.retry(0, 2, 1)
	o.stale = false
	o.show(0)
	o.heard(0)
	if err := o.Submit(o.sign(0, 0, 1, 0)); err != nil {
		t.Fatal(err)
	}
	if o.run(time.Second); len(o.submitted)+len(o.heard(0)) > 0 {
		t.Error("it repeats the carrier's work")
	}
}

// quietCrowd has a stale controller ask so many switches for quiet. Their reports name that order.
func quietCrowd(t *testing.T, crowd int, order ...uint32) *office {
	o := newOffice(t, crowd)
	o.stale = true
	o.run(2 * time.Second)
	for sw := range ident.Switch(crowd) {
		o.retry(sw, order...)
	}
	return o
}

func TestAControllerForgetsNoReportDuringAnOutage(t *testing.T) {
	const crowd = 1200
	o := quietCrowd(t, crowd, self, 2, 3)
	o.run(30 * time.Second)
	o.stale = false
	o.run(tick)
	o.wantSubmitted(crowd)
	o.run(time.Second)
	o.heard(0)
	o.save(1)
	o.wantReceipt(0)
}
