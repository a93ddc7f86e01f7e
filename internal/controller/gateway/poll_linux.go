package gateway

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is an epoll set that Go's own poller waits on. Sockets stay ready until they are read empty.
type poller struct {
	file   *os.File
	raw    syscall.RawConn
	events [pollBatch]unix.EpollEvent
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(fd, true)
	p := &poller{file: os.NewFile(uintptr(fd), "epoll")}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	return p, nil
}

func (p *poller) add(socket syscall.RawConn, id uint64) error {
	return p.control(unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id), Pad: int32(id >> 32)})
}

func (p *poller) remove(socket syscall.RawConn) error {
	return p.control(unix.EPOLL_CTL_DEL, socket, nil)
}

func (p *poller) control(op int, socket syscall.RawConn, event *unix.EpollEvent) error {
	var inner, call error
	outer := p.raw.Control(func(set uintptr) {
		inner = socket.Control(func(fd uintptr) { call = unix.EpollCtl(int(set), op, int(fd), event) })
	})
	return errors.Join(outer, inner, call)
}

// wait appends the ids of some sockets that can be read. It fails once the poller is closed.
func (p *poller) wait(ids []uint64) ([]uint64, error) {
	err := p.raw.Read(func(set uintptr) bool {
		// With no timeout the call cannot sleep, so the scheduler need not hear of it.
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&p.events)), pollBatch, 0, 0, 0)
		if errno != 0 {
			return true
		}
		for _, e := range p.events[:n] {
			ids = append(ids, uint64(uint32(e.Fd))|uint64(uint32(e.Pad))<<32)
		}
		return n > 0
	})
	return ids, err
}

func (p *poller) close() { _ = p.file.Close() }

// tryReader reads what a socket holds, without waiting. It leaves errors for the next Read to find.
type tryReader struct {
	// call is made once, and works on the fields below.
	call func(fd uintptr)
	into []byte
	read int
}

func (r *tryReader) tryRead(socket syscall.RawConn, p []byte) int {
	if r.call == nil {
		r.call = func(fd uintptr) {
			if n, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(r.into))), uintptr(len(r.into))); errno == 0 {
				r.read = int(n)
			}
		}
	}
	r.into, r.read = p, 0
	_ = socket.Control(r.call)
	r.into = nil
	return r.read
}
