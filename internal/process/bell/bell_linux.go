// Package bell lets threads sleep in the kernel until a time, a socket's input or another thread's call.
//
// Go's own poller wakes a second thread for each event, to look for more work, and its timers are up to a millisecond late.
// Here an event wakes one thread, the last that went to sleep. See journal/one-wake-for-each-event.md.
package bell

import (
	"encoding/binary"
	"errors"
	"time"

	"unsafe"
	"golang.org/x/sys/unix"
	"github.com/cairn-sdn/cairn/internal/x"
)

// Bell is safe for concurrent use until it is closed.
type Bell struct{ events, timer, calls int }

// New returns a bell that is not set.
func New() (*Bell, error) {
	var b Bell
	var errs [3]error
	b.events, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	b.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	b.calls, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err := errors.Join(errors.Join(errs[:]...), b.Watch(b.timer), b.Watch(b.calls)); err != nil {
		b.Close()
		return nil, err
	}
	return &b, nil
}

// Watch makes the bell ring whenever a descriptor gets new input.
func (b *Bell) Watch(fd int) error {
	return unix.EpollCtl(b.events, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)}) //nolint:gosec // Descriptors are C ints.
}

// Set makes the bell ring at t, and no longer at the time that was set before.
func (b *Bell) Set(t time.Time) {
	_ = unix.TimerfdSettime(b.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(t), 1)))}, nil) // It is open.
}

// Call ends one Wait, or else the next. Calls that come together may count as one.
func (b *Bell) Call() {
	_, _ = unix.Write(b.calls, binary.NativeEndian.AppendUint64(make([]byte, 0, 8), 1)) // It is open, and counts to 2^64.
}

// Wait sleeps until the bell rings or somebody calls, and reports whether it rang. It may return for neither reason.
func (b *Bell) Wait() (rang bool) {
	var events [4]unix.EpollEvent
	if x.Is("raw") {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(b.events), uintptr(unsafe.Pointer(&events)), 4, 50, 0, 0)
		return errno == 0 && (n > 1 || n == 1 && int(events[0].Fd) != b.calls)
	}
	n, _ := unix.EpollWait(b.events, events[:], -1) // Only a signal makes it fail.
	return n > 1 || n == 1 && int(events[0].Fd) != b.calls
}

// Close needs every other call to have returned.
func (b *Bell) Close() {
	for _, fd := range []int{b.events, b.timer, b.calls} {
		_ = unix.Close(fd) // It may never have been opened.
	}
}
