package starved

import (
	"testing"
	"time"
)

type verdict struct {
	testing.TB
	failed, skipped bool
}

func (*verdict) Helper()                 {}
func (v *verdict) Errorf(string, ...any) { v.failed = true }
func (v *verdict) Skip(...any)           { v.skipped = true }
func (v *verdict) Failed() bool          { return v.failed }
func (v *verdict) Skipped() bool         { return v.skipped }
func (*verdict) Cleanup(end func())      { end() }

func TestABrokenClaimFailsUnlessTheMachineStalledAndNeverPasses(t *testing.T) {
	for wait, judged := range map[time.Duration]bool{0: true, stall: true, stall + 1: false} {
		var v verdict
		m := &Machine{tb: &v}
		m.Saw(wait)
		m.Saw(0)
		if m.Errorf("late"); v.failed != judged || v.skipped == judged {
			t.Errorf("after a wait of %v: %+v", wait, v)
		}
	}
}
