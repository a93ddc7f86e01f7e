package alarm

import (
	"errors"
	"os"
	"time"
	_ "unsafe" // For go:linkname.

	"golang.org/x/sys/unix"
)

// yield passes through the scheduler as runtime.Gosched does, but wakes no other thread. The runtime
// undertakes to keep it (go.dev/issue/67401).
//
//go:linkname yield runtime.goyield
func yield()

// kernelTimer is a timerfd in blocking mode, which the runtime's poller does not know of.
type kernelTimer int

func newKernelTimer() (timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	return kernelTimer(fd), os.NewSyscallError("timerfd_create", err)
}

func (t kernelTimer) arm(after time.Duration) {
	if err := unix.TimerfdSettime(int(t), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil); err != nil {
		panic("alarm: cannot set an open timer: " + err.Error())
	}
}

func (t kernelTimer) wait() {
	// The runtime's monitor takes a goroutine that is never rescheduled for one that hogs its processor.
	// It then takes the processor away, and watches closely, at thousands of wakings a second.
	yield()
	var count [8]byte
	for {
		_, err := unix.Read(int(t), count[:])
		if err == nil {
			return
		}
		if !errors.Is(err, unix.EINTR) {
			panic("alarm: cannot read an open timer: " + err.Error())
		}
	}
}

func (t kernelTimer) close() { _ = unix.Close(int(t)) }
