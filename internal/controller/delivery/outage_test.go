package delivery_test

import (
	"testing"
	"time"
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
