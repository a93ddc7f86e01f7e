package transport

import (
	"syscall"
	"unsafe"
)

// socketWriter writes to a socket that is in non-blocking mode. Such a call cannot sleep, so it is
// made raw: telling the scheduler of it would wake the runtime's monitor thread.
type socketWriter struct {
	raw syscall.RawConn
	// call is made once, and works on the fields below.
	call    func(fd uintptr) bool
	bytes   []byte
	written int
}

func newSocketWriter(raw syscall.RawConn) TryWriter {
	w := &socketWriter{raw: raw}
	w.call = func(fd uintptr) bool {
		n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(w.bytes))), uintptr(len(w.bytes)))
		if errno == 0 {
			w.written = int(n)
		}
		return true
	}
	return w
}

func (w *socketWriter) TryWrite(p []byte) int {
	w.bytes, w.written = p, 0
	_ = w.raw.Write(w.call)
	w.bytes = nil
	return w.written
}
