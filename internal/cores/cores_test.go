package cores

import (
	"runtime"
	"testing"
)

func TestSparesAreGivenUpOnlyForTheCollection(t *testing.T) {
	defer func(was int) {
		count = was
		SetSpare(0)
	}(count)
	for _, c := range []struct{ cores, spare, collecting int }{{8, 5, 8}, {4, 5, 4}, {1, 5, 4}, {2, 0, 2}, {8, 0, 8}} {
		count = c.cores
		SetSpare(c.spare)
		var threads, spare int
		WithoutSpares(func() { threads, spare = runtime.GOMAXPROCS(0), Spare() })
		if after := runtime.GOMAXPROCS(0); threads != c.collecting || spare != c.spare || after != c.cores+c.spare {
			t.Errorf("%+v: %d threads and %d spare during it, and %d threads after", c, threads, spare, after)
		}
	}
}
