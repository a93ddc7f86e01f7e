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

// steerByFirstByte has a datagram's first byte choose among the sockets that share an address.
func steerByFirstByte(fd int) {
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}, {Code: unix.BPF_RET | unix.BPF_A}}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: 2, Filter: &program[0]}); err != nil {
		panic(fmt.Sprintf("wan: steering datagrams: %v", err))
	}
}
