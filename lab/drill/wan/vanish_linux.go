package wan

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// A machine that has vanished sends packets with this many hops to live, and the lab's sockets drop those.
// Nothing else lets an unprivileged process end without its kernel telling the other end of each connection.
const vanishedHops = 1

// Vanish makes this whole process a machine that has died. Its sockets take in nothing, and nothing that they send
// arrives, not even the reset when the process ends. From then on the kernel refuses whatever is sent to them.
func (h *Host) Vanish() error {
	h.group.Store(new([]string))
	files, err := os.ReadDir("/proc/self/fd")
	for _, file := range files {
		if fd, err := strconv.Atoi(file.Name()); err == nil {
			vanish(fd)
		}
	}
	return err
}

// vanish ignores errors, as the file may be no socket, or one of the other family.
func vanish(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TTL, vanishedHops)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, vanishedHops)
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	_ = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &keepNothing)
}

// ignoreTheVanished has a connection, or those that a listener accepts, drop what a vanished machine sends.
func ignoreTheVanished(socket any) {
	transport.WithSocket(socket, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, vanishedHops+1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, vanishedHops+1)
	})
}
