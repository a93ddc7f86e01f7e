package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// Both carriers may be liars, which show a report in lanes that never commit.
func TestAStandbyTakesUpARetryButNotAWholeSlowBurstOfThem(t *testing.T) {
	const switches = 3000
	o := newOffice(t, switches)
	for sw := range ident.Switch(switches) {
		o.report(sw, 0, 2, 3, self)
		o.show(sw)
	}
	o.run(240 * time.Millisecond)
	o.retry(0, 2, 3, self)
	o.wantSubmitted(1)
	for sw := range ident.Switch(switches - 1) {
		o.retry(sw+1, 2, 3, self)
	}
	if len(o.submitted) > switches/2 {
		t.Errorf("it has copied %d of %d reports", len(o.submitted), switches)
	}
}

func TestABurstThatIsRetriedInAChangeOfLeaderIsCopiedOnlyWhereItIsLeftBehind(t *testing.T) {
	const own, others = 2000, 500
	for _, carrierFails := range []bool{false, true} {
		o := newOffice(t, own+others+1)
		for sw := range ident.Switch(own) {
			if o.report(others+sw, 0, self, 2, 3); sw < others {
				o.report(sw, 0, 2, self, 3)
				o.show(sw)
			}
		}
		o.run(300 * time.Millisecond)
		for sw := range ident.Switch(others) {
			o.retry(sw, 2, self, 3)
		}
		o.run(50 * time.Millisecond)
		if o.wantSubmitted(own); carrierFails {
			o.unable = []ident.Member{2}
			o.run(tick)
			o.wantSubmitted(own + others)
			continue
		}
		for sw := ident.Switch(1); sw < others; sw++ { // The other lane lets one lapse.
			must.Pass(t, o.Submit(o.sign(sw, sw, 1, 0)))
		}
		o.report(own+others, 0, self, 2, 3)
		o.save(own + 1)
		o.wantReceipt(1)
		o.wantSubmitted(1)
	}
}
