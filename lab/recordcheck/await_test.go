package main

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestOnlyAWaitOnSaturatedCoresThatEndsUnderALighterLoadIsAnOverload(t *testing.T) {
	for name, c := range map[string]struct {
		busy         float64
		recovers     bool
		stuck, slows bool
	}{
		"it catches up under less load": {1, true, false, true},
		"it never catches up":           {1, false, true, true},
		"the cores had room":            {0.9, true, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			thinned.Store(false)
			rec.Overloads = nil
			defer func() {
				if _, isStuck := recover().(stuck); isStuck != c.stuck || (len(rec.Overloads) == 1) != c.slows {
					t.Errorf("%s: stuck is %v, with the overloads %q", name, isStuck, rec.Overloads)
				}
			}()
			awaitOn(func() func() float64 { return func() float64 { return c.busy } }, "a fresh watcher", func() error {
				if c.recovers && thinned.Load() {
					return nil
				}
				return errors.New("it is behind")
			})
		})
	}
}

func TestAnOverloadedRunNeverPassesAndStillFailsForABreach(t *testing.T) {
	v := &verdict{Record: &Record{Overloads: []string{"a fresh watcher"}}, checks: map[string]int{}, breaches: map[string][]string{}}
	if status := v.print(); status != notJudged {
		t.Errorf("with no breach, the status is %d", status)
	}
	v.expect("a rule", false, "broken")
	if status := v.print(); status != 1 {
		t.Errorf("with a breach, the status is %d", status)
	}
}
