package outside

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
)

// Machine is a namespace that has the far ends of cables.
type Machine struct {
	*netns.Space
	indexes   map[string]int
	socket    *os.File
	raw       syscall.RawConn
	listening sync.WaitGroup
}

// New returns a machine with no cables.
func New() (*Machine, error) {
	space, err := netns.New()
	return &Machine{Space: space, indexes: map[string]int{}}, err
}

// Listen calls see with each frame that comes in on the cables that are there now, one at a time. It is called once, before Put.
func (m *Machine) Listen(see func(port string, f Frame)) error {
	ports := map[int]string{}
	err := m.Do(func() error {
		interfaces, err := net.Interfaces()
		for _, i := range interfaces {
			m.indexes[i.Name], ports[i.Index] = i.Index, i.Name
		}
		fd, opening := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, int(binary.NativeEndian.Uint16(Words(unix.ETH_P_ALL))))
		m.socket = os.NewFile(uintptr(fd), "outside")
		return cmp.Or(err, opening, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 64<<20),
			unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1), unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_AUXDATA, 1))
	})
	if err != nil {
		return err
	}
	if m.raw, err = m.socket.SyscallConn(); err != nil {
		return err
	}
	m.listening.Go(func() {
		data, control := make([]byte, 1<<16), make([]byte, 128)
		_ = m.raw.Read(func(fd uintptr) bool { // It ends when the socket is closed.
			for {
				size, _, _, from, err := unix.Recvmsg(int(fd), data, control, 0)
				if err != nil {
					return false
				}
				see(ports[from.(*unix.SockaddrLinklayer).Ifindex], withTag(data[:size], control[unix.CmsgLen(0):]))
			}
		})
	})
	return nil
}

// withTag puts back the VLAN tag that the kernel hands over beside a frame.
func withTag(data, beside []byte) Frame {
	var aux unix.TpacketAuxdata
	if _, err := binary.Decode(beside, binary.NativeEndian, &aux); err != nil || aux.Status&unix.TP_STATUS_VLAN_VALID == 0 {
		return slices.Clone(data)
	}
	return Frame(data).TaggedAs(aux.Vlan_tpid, aux.Vlan_tci)
}

// Put sends a frame.
func (m *Machine) Put(port string, f Frame) error {
	// The kernel lets a frame exceed the MTU by a tag only if it is told the type.
	to := &unix.SockaddrLinklayer{Ifindex: m.indexes[port], Protocol: binary.NativeEndian.Uint16(f[12:])}
	var sending error
	err := m.raw.Control(func(fd uintptr) { sending = unix.Sendto(int(fd), f, 0, to) })
	return cmp.Or(err, sending)
}

// Close fails if the kernel had no room for a frame that came in.
func (m *Machine) Close() (err error) {
	if m.raw != nil {
		var missed error
		err = errors.Join(m.raw.Control(func(fd uintptr) {
			var stats *unix.TpacketStats
			if stats, missed = unix.GetsockoptTpacketStats(int(fd), unix.SOL_PACKET, unix.PACKET_STATISTICS); stats.Drops > 0 {
				missed = fmt.Errorf("%d frames came out unseen", stats.Drops)
			}
		}), m.socket.Close())
		m.listening.Wait()
		err = errors.Join(err, missed)
	}
	return errors.Join(err, m.Space.Close())
}
