package wan

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// nudge wakes Go's poller at an exact time. An idle process sleeps there in whole milliseconds, so its
// timers, and with them the packets, would be up to one late.
type nudge struct {
	fd int
	// file is never read. It has the poller watch the timer.
	file *os.File
}

func newNudge() nudge {
	fd := must.Get(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK))
	return nudge{fd, os.NewFile(uintptr(fd), "timerfd")}
}

func (n nudge) at(t time.Time) {
	_ = unix.TimerfdSettime(n.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(t), 1)))}, nil) // It is open.
}

func (n nudge) close() { _ = n.file.Close() }
