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
		m.saw(wait)
		m.saw(0)
		if m.Errorf("late"); v.failed != judged || v.skipped == judged {
			t.Errorf("after a wait of %v: %+v", wait, v)
		}
	}
}

func TestAStallExcusesOnlyTheTimeInWhichItIsFelt(t *testing.T) {
	ended := time.Now()
	for since, judged := range map[time.Duration]bool{-3 * time.Second: true, -2 * time.Second: false, aftermath: false, aftermath + 1: true} {
		var v verdict
		m := &Machine{tb: &v, stalls: []stalled{{ended, time.Second}}}
		if m.ErrorfDuring(ended.Add(since), ended.Add(since+time.Second), "late"); v.failed != judged || v.skipped == judged {
			t.Errorf("a second that begins %v after a stall's end: %+v", since, v)
		}
	}
}
