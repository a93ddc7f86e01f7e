package trial

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// outside is the far end of every port that leads out of the network. It judges the frames that come out.
type outside struct {
	*netns.Space
	names   []string
	indexes map[string]int
	socket  *os.File

	mu sync.Mutex
	// sent has what the test has sent, by number, and strays what came out that should not have.
	sent   []*journey
	strays []string
	// settled is how many of those sent are no longer judged. On a busy machine one might still meet the network's next state.
	settled int
	// see takes the frames of one port away from the judge.
	see map[string]func(frame)
}

// probe is a frame to send, and the one way in which it may come out. With no port to come out of, it must be dropped.
type probe struct {
	from  string
	frame frame
	to    string
	as    frame
}

type journey struct {
	probe
	arrived bool
}

func newOutside(n *network) *outside {
	space, err := netns.New()
	n.check(err)
	n.Cleanup(func() { _ = space.Close() })
	return &outside{Space: space, indexes: map[string]int{}, see: map[string]func(frame){}}
}

func (o *outside) listen(n *network) {
	n.check(set(o.Space, "up", o.names...))
	ports := map[int]string{}
	n.check(o.Do(func() error {
		interfaces, err := net.Interfaces()
		for _, i := range interfaces {
			o.indexes[i.Name], ports[i.Index] = i.Index, i.Name
		}
		everyType := binary.NativeEndian.Uint16(be.AppendUint16(nil, unix.ETH_P_ALL))
		fd, opening := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, int(everyType))
		o.socket = os.NewFile(uintptr(fd), "outside")
		return cmp.Or(err, opening, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 64<<20),
			unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1), unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_AUXDATA, 1))
	}))
	raw, err := o.socket.SyscallConn()
	n.check(err)
	done := make(chan struct{})
	go func() {
		defer close(done)
		data, control := make([]byte, 1<<16), make([]byte, 128)
		_ = raw.Read(func(fd uintptr) bool { // It ends when the socket is closed.
			for {
				size, _, _, from, err := unix.Recvmsg(int(fd), data, control, 0)
				if err != nil {
					return false
				}
				o.receive(ports[from.(*unix.SockaddrLinklayer).Ifindex], withTag(data[:size], control[unix.CmsgLen(0):]))
			}
		})
	}()
	n.Cleanup(func() {
		_ = o.socket.Close()
		<-done
	})
}

// withTag puts back the VLAN tag that the kernel hands over beside a frame.
func withTag(data, beside []byte) frame {
	var aux unix.TpacketAuxdata
	if _, err := binary.Decode(beside, binary.NativeEndian, &aux); err != nil || aux.Status&unix.TP_STATUS_VLAN_VALID == 0 {
		return slices.Clone(data)
	}
	return frame(data).taggedAs(aux.Vlan_tpid, aux.Vlan_tci)
}

func (o *outside) receive(port string, f frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if see := o.see[port]; see != nil {
		see(f)
		return
	}
	number, numbered := f.number()
	if !numbered || number < o.settled || number >= len(o.sent) {
		return
	}
	if j := o.sent[number]; port == j.to && bytes.Equal(f, j.as.numbered(number)) {
		j.arrived = true
	} else {
		o.strays = append(o.strays, fmt.Sprintf("%.70x from %s came out of %s as %.70x, and not out of %q as %.70x", j.frame, j.from, port, f, j.to, j.as))
	}
}

// divert hands a port's frames to a function until the test ends. No two calls of any such function overlap.
func (n *network) divert(port string, see func(frame)) {
	put := func(see func(frame)) {
		n.outside.mu.Lock()
		defer n.outside.mu.Unlock()
		n.outside.see[port] = see
	}
	put(see)
	n.Cleanup(func() { put(nil) })
}

func (o *outside) put(port string, f frame) error {
	raw, err := o.socket.SyscallConn()
	if err != nil {
		return err
	}
	// The kernel lets a frame exceed the MTU by a tag only if it is told the type.
	to := &unix.SockaddrLinklayer{Ifindex: o.indexes[port], Protocol: binary.NativeEndian.Uint16(f[12:])}
	var sending error
	err = raw.Control(func(fd uintptr) { sending = unix.Sendto(int(fd), f, 0, to) })
	return cmp.Or(err, sending)
}

// send sends each probe once.
func (n *network) send(probes ...probe) (journeys []*journey) {
	n.Helper()
	o := n.outside
	for _, p := range probes {
		o.mu.Lock()
		number, j := len(o.sent), &journey{probe: p}
		o.sent, journeys = append(o.sent, j), append(journeys, j)
		o.mu.Unlock()
		n.check(o.put(p.from, p.frame.numbered(number)))
	}
	return journeys
}

func (n *network) arrived(journeys ...*journey) (count int) {
	n.outside.mu.Lock()
	defer n.outside.mu.Unlock()
	for _, j := range journeys {
		if j.arrived {
			count++
		}
	}
	return count
}

// takeStrays returns those since the last call.
func (n *network) takeStrays() (strays []string) {
	n.outside.mu.Lock()
	defer n.outside.mu.Unlock()
	strays, n.outside.strays = n.outside.strays, nil
	return strays
}

// linger is the time that a frame gets to come out where it should not.
const linger = 50 * time.Millisecond

// expect is reach, and nothing else may come out.
func (n *network) expect(probes ...probe) {
	n.Helper()
	defer func() {
		n.Helper()
		if strays := n.takeStrays(); len(strays) > 0 {
			n.Errorf("%d stray frames, such as: %s", len(strays), strays[0])
		}
	}()
	n.reach(probes...)
}

// reach sends the probes again and again, until each that should come out has done so three times, since the first packets
// of a flow take another way through a bridge than the later ones.
func (n *network) reach(probes ...probe) {
	n.Helper()
	const times = 3
	journeys := make([][]*journey, len(probes))
	n.check(testbed.Until(n.Context(), func() (missing error) {
		for i, j := range n.send(probes...) {
			if journeys[i] = append(journeys[i], j); len(journeys[i]) < times || j.to != "" && n.arrived(journeys[i]...) < times {
				missing = errors.Join(missing, fmt.Errorf("probe %d from %s came out of %q %d times", i, j.from, j.to, n.arrived(journeys[i]...)))
			}
		}
		return missing
	}))
	time.Sleep(linger)
	n.outside.mu.Lock()
	defer n.outside.mu.Unlock()
	n.outside.settled = len(n.outside.sent)
}
