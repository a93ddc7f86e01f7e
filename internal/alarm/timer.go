package alarm

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/cores"
)

// timer rings once for each arming. Arming it again undoes a ring that nobody has waited for.
type timer interface {
	arm(after time.Duration)
	wait()
	close()
}

// sleepers counts the open alarms that sleep in the kernel.
var sleepers atomic.Int32

// newTimer uses the kernel's timer if the process has a thread to spare for it. Without one, its
// waiter would keep other goroutines from running.
func newTimer() timer {
	if int(sleepers.Add(1)) <= cores.Spare() {
		if t, err := newKernelTimer(); err == nil {
			return counted{t}
		}
	}
	sleepers.Add(-1)
	return runtimeTimer{time.NewTimer(math.MaxInt64)}
}

type counted struct{ timer }

func (c counted) close() {
	c.timer.close()
	sleepers.Add(-1)
}

type runtimeTimer struct{ *time.Timer }

func (t runtimeTimer) arm(after time.Duration) { t.Reset(after) }

func (t runtimeTimer) wait() { <-t.C }

func (t runtimeTimer) close() { t.Stop() }
