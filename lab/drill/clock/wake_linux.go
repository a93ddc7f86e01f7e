package clock

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// alarmCount is how many wakings may be pending. One more cancels the oldest, which a process that is
// woken so often does not miss.
const alarmCount = 64

// alarm is a kernel timer that Go's poller watches, and nobody reads.
type alarm struct {
	fd   int
	file *os.File
}

var (
	alarms    [alarmCount]func() alarm
	nextAlarm atomic.Uint32
)

func init() {
	for i := range alarms {
		alarms[i] = sync.OnceValue(func() alarm {
			fd, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
			return alarm{fd, os.NewFile(uintptr(fd), "alarm")}
		})
	}
}

// WakeIn makes a timer or deadline that is d away punctual. An idle Go process sleeps in whole
// milliseconds, and so runs its timers up to one late, unless a file wakes it.
func WakeIn(d time.Duration) {
	a := alarms[nextAlarm.Add(1)%alarmCount]()
	// If this fails, the timer is only as late as it would have been.
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
}
