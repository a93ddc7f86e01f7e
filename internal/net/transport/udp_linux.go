package transport

import (
	"context"
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Each socket asks for socketBuffer, and gets what net.core.rmem_max allows. With Linux's default, maxSockets hold about 21,000 reports.
const socketBuffer, maxSockets = 4 << 20, 64

// readEvery is the time between looks at sockets that have traffic.
const readEvery = time.Millisecond

// aliveFor is how long an end counts as alive after its last datagram. A receipt follows its report well within that.
const aliveFor = time.Second

// busyUDP is read as a network card's driver reads: the first datagram wakes the reader, which then polls for as long as it
// finds more. To be woken for a datagram costs several times as much as to handle it, so Go's poller is not shown the sockets.
type busyUDP struct {
	// mu is held for reading during each system call, since a descriptor's number is used again once it is closed.
	mu      sync.RWMutex
	closed  bool
	sockets []int
	// spares is 1 if the last socket sends only what another has refused, and else 0.
	spares int
	ipv6   bool
	// ready is an epoll set of the sockets. bell holds ready, rings only once for each wait, and is what Go's poller watches.
	ready int
	bell  *os.File
}

// BusyUDP opens at least so many sockets, and enough to buffer so many bytes. They share addr, unless its port is 0. Its Send never waits.
func BusyUDP(addr string, atLeast, bytes int) (UDPConn, error) {
	c := &busyUDP{ready: -1}
	if err := c.open(addr, atLeast, bytes); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

func (c *busyUDP) open(addr string, atLeast, bytes int) (err error) {
	if c.ready, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(bell, true), unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, c.ready, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	c.bell = os.NewFile(uintptr(bell), "bell")
	for buffered := 0; err == nil && (buffered < bytes || len(c.sockets) < atLeast) && len(c.sockets) < maxSockets; {
		if err = c.addSocket(addr); err == nil {
			size, _ := unix.GetsockoptInt(c.sockets[0], unix.SOL_SOCKET, unix.SO_RCVBUF) // It has just been set.
			buffered += size
		}
	}
	if len(c.sockets) > 1 && !strings.HasSuffix(addr, ":0") {
		c.spares = 1
	}
	return err
}

// addSocket has package net open one, and keeps a duplicate that Go's poller knows nothing of.
func (c *busyUDP) addSocket(addr string) error {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		if strings.HasSuffix(addr, ":0") { // The kernel could choose a port that another process shares.
			return nil
		}
		closed := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
		return errors.Join(closed, err)
	}}
	conn, err := config.ListenPacket(context.Background(), "udp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	var fd int
	if WithSocket(conn, func(original int) { fd, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return err
	}
	at := conn.LocalAddr().(*net.UDPAddr).IP
	if c.ipv6 = at.To4() == nil; at.IsUnspecified() && c.ipv6 {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	} else if at.IsUnspecified() {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	c.sockets = append(c.sockets, fd)
	allowFragments(fd)
	return errors.Join(err,
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.EpollCtl(c.ready, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(len(c.sockets) - 1)}))
}

// allowFragments lets routers split IPv4 datagrams. Linux forbids that by default, and counts on an ICMP message that is often lost.
func allowFragments(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT) // Every UDP socket takes it.
}

func (c *busyUDP) Close() error {
	err := c.bell.Close() // That waits for await, which uses ready.
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		for _, fd := range append([]int{c.ready}, c.sockets...) {
			_ = unix.Close(fd)
		}
	}
	c.closed = true
	return err
}

func (c *busyUDP) eachSocket(do func(fd int)) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i := 0; i < len(c.sockets) && !c.closed; i++ {
		do(c.sockets[i])
	}
}

// call makes a system call that cannot sleep, and returns 0 if it fails. Telling the scheduler of it would wake the runtime's monitor thread.
func (c *busyUDP) call(number uintptr, fd int, p unsafe.Pointer, a, b uintptr) int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed {
		return 0
	}
	n, _, errno := syscall.RawSyscall6(number, uintptr(fd), uintptr(p), a, b, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (c *busyUDP) Serve(take func([]byte, Ends)) error {
	var (
		events  [maxSockets]unix.EpollEvent
		helped  [maxSockets]atomic.Bool
		helpers sync.WaitGroup
	)
	defer helpers.Wait()
	for b := batches.Get().(*batch); ; {
		n := c.call(unix.SYS_EPOLL_PWAIT, c.ready, unsafe.Pointer(&events), maxSockets, 0)
		for _, event := range events[:n] {
			socket := uint8(event.Fd)
			if helped[socket].Load() {
				continue
			}
			if !c.fill(b, socket) {
				b.lend(take)
				continue
			}
			// A socket with a burst gets a goroutine of its own.
			full := b
			b = batches.Get().(*batch)
			helped[socket].Store(true)
			helpers.Go(func() {
				for full.lend(take); full.count == batchSize; full.lend(take) {
					c.fill(full, socket)
				}
				helped[socket].Store(false)
				batches.Put(full)
			})
		}
		if n > 0 {
			time.Sleep(readEvery)
		} else if !c.await() {
			return nil
		}
	}
}

// await reports whether a datagram has come before the sockets were closed.
func (c *busyUDP) await() bool {
	raw, _ := c.bell.SyscallConn() // It fails only for no file.
	var event unix.EpollEvent
	return raw.Read(func(bell uintptr) bool {
		if event.Events == 0 {
			event.Events = unix.EPOLLIN | unix.EPOLLONESHOT
			_ = unix.EpollCtl(int(bell), unix.EPOLL_CTL_MOD, c.ready, &event) // Both are open.
		}
		return c.call(unix.SYS_EPOLL_PWAIT, int(bell), unsafe.Pointer(&event), 1, 0) > 0
	}) == nil
}
