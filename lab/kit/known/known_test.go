package known

import "testing"

type verdict struct {
	testing.TB
	failed, skipped bool
}

func (*verdict) Helper()                 {}
func (v *verdict) Fatalf(string, ...any) { v.failed = true }
func (v *verdict) Skipf(string, ...any)  { v.skipped = true }

func TestOnlyHarmUpToTheCeilingIsExcused(t *testing.T) {
	for harm, excused := range map[int]bool{-1: false, 0: false, 1: true, 3: true, 4: false} {
		var v verdict
		if Bug(&v, "leak", "drops", harm, 3); v.skipped != excused || v.failed == excused {
			t.Errorf("a harm of %d under a ceiling of 3 gives %+v", harm, v)
		}
	}
}
