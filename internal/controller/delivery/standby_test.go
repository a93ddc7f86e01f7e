package delivery_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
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
	o.report(0, 0, 3, self, 2)
	o.wantSubmitted(1)
	for sw := range ident.Switch(switches - 1) {
		o.report(sw+1, 0, 3, self, 2)
	}
	if len(o.submitted) > switches/2 {
		t.Errorf("it has copied %d of %d reports", len(o.submitted), switches)
	}
}
