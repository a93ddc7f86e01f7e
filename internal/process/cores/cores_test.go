package cores

import (
	"runtime"
	"testing"
)

func TestSpareThreadsAreNotCountedAsCores(t *testing.T) {
	cores := Count()
	KeepSpareThreads()
	KeepSpareThreads()
	if Count() != cores || runtime.GOMAXPROCS(0) != cores+spareThreads {
		t.Errorf("%d cores have become %d, with %d threads", cores, Count(), runtime.GOMAXPROCS(0))
	}
}
