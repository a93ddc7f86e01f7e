package wan

import (
	"fmt"

	"golang.org/x/sys/unix"
)

var keepNothing = unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}

func dropInput(fd int, drop bool) {
	if !drop {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // It may have no filter.
		return
	}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing); err != nil {
		panic(fmt.Sprintf("wan: cutting a socket off: %v", err))
	}
}
