package linux

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"sync"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
)

var portGroups = []uint32{unix.RTNLGRP_LINK}

// ports is the half of the driver that keeps the links.
type ports struct {
	kernel   kernel
	agent    *agent.Agent
	patterns []string

	mu sync.Mutex
	// devices has all interfaces, and open those that are ports.
	devices map[uint32]device
	open    map[string]device
	// Each port has a packet socket of its own, so that a neighbour which floods it, or takes no frames, costs no other link.
	// So has each member of a port that is a bridge, since Linux leaves link frames there.
	sockets map[uint32]*socket
}

type socket struct {
	*os.File
	fd   int
	port string
}

func newPorts(k kernel, patterns []string) *ports {
	return &ports{kernel: k, patterns: patterns, devices: map[uint32]device{}, open: map[string]device{}, sockets: map[uint32]*socket{}}
}

func (ps *ports) Ports() (all []agent.Port) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.open {
		all = append(all, agent.Port{Name: p.name, Light: p.light})
	}
	return all
}

func (ps *ports) Send(name string, payload []byte) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.open[name]; ps.sockets[p.index] != nil {
		_, _ = unix.Write(ps.sockets[p.index].fd, frame.Frame{Flags: frame.AdmitsNone | frame.RefusesBFD, Payload: payload}.Wrap(frame.NearestBridge, p.address))
	}
}

// list brings the ports level with the kernel's interfaces. Neither it nor hear may be running already.
func (ps *ports) list() error {
	devices, err := ps.kernel.devices(ps.devices)
	if err != nil {
		return err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for index, s := range ps.sockets { // An interface that has left and come back looks the same, but its socket is unbound.
		_ = bind(s.fd, index) // One that is gone is closed below.
	}
	ps.devices = devices
	return ps.level()
}

func (ps *ports) hear(m netlink.Message) error {
	d, err := parseDevice(m.Data)
	if err != nil || m.Data[0] != unix.AF_UNSPEC { // A bridge tells of its ports in the same form.
		return err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	switch {
	case m.Header.Type == unix.RTM_DELLINK:
		delete(ps.devices, d.index)
	case ps.devices[d.index] == d:
		return nil
	default: // A listing may be ahead of the events, and have given the name to another.
		maps.DeleteFunc(ps.devices, func(_ uint32, other device) bool { return other.name == d.name })
		ps.devices[d.index] = d
	}
	return ps.level()
}

func (ps *ports) wants(d device) bool {
	return d.plain && !d.enslaved && (len(ps.patterns) == 0 || slices.ContainsFunc(ps.patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, d.name) // Run has checked it.
		return matches
	}))
}

// speakers returns the one interface of each wire that is to be a port: the wire's own, or else the first on it. It needs the lock.
func (ps *ports) speakers() map[uint32]device {
	byWire, byIndex := map[uint32]device{}, map[uint32]device{}
	for _, d := range ps.devices {
		wire := cmp.Or(d.parent, d.index)
		if other, taken := byWire[wire]; ps.wants(d) && (!taken || cmp.Or(cmp.Compare(d.parent, other.parent), cmp.Compare(d.index, other.index)) < 0) {
			byWire[wire] = d
		}
	}
	for _, d := range byWire {
		byIndex[d.index] = d
	}
	return byIndex
}

// level makes the sockets and the ports those that the devices call for. It needs the lock.
func (ps *ports) level() (err error) {
	speakers := ps.speakers()
	portOf := func(index uint32) string { return speakers[cmp.Or(ps.devices[index].bridge, index)].name }
	for index, s := range ps.sockets {
		if portOf(index) != s.port {
			delete(ps.sockets, index)
			go s.Close() // The kernel takes tens of milliseconds over it.
		}
	}
	for name, p := range ps.open {
		if speakers[p.index].name != name {
			delete(ps.open, name)
			err = errors.Join(err, ps.agent.SetPort(agent.Port{Name: name}, 0))
		}
	}
	for index := range ps.devices {
		if port := portOf(index); port != "" && ps.sockets[index] == nil && err == nil {
			err = ps.listen(index, port)
		}
	}
	for _, d := range speakers {
		wasLit := ps.open[d.name].light
		if ps.open[d.name] = d; d.light != wasLit {
			err = errors.Join(err, ps.agent.SetPort(agent.Port{Name: d.name, Light: d.light}, 0))
		}
	}
	return err
}

func (ps *ports) closeAll() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	clear(ps.devices)
	_ = ps.level() // It opens nothing, and the names are from portName.
}

func (ps *ports) listen(index uint32, port string) error {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("cannot open a packet socket on %s: %w", port, needing("CAP_NET_RAW", err))
	}
	if err := bind(fd, index); errors.Is(err, unix.ENODEV) {
		return unix.Close(fd) // The event of its removal is on its way.
	} else if err != nil {
		return errors.Join(fmt.Errorf("cannot listen on %s: %w", port, err), unix.Close(fd))
	}
	ps.sockets[index] = &socket{os.NewFile(uintptr(fd), "packet socket"), fd, port}
	go ps.deliver(ps.sockets[index], index)
	return nil
}

func bind(fd int, index uint32) error {
	group := unix.PacketMreq{Ifindex: int32(index), Type: unix.PACKET_MR_MULTICAST}
	group.Alen = uint16(copy(group.Address[:], frame.NearestBridge[:]))
	at := unix.SockaddrLinklayer{Ifindex: int(index), Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, frame.EthType))}
	return errors.Join(unix.Bind(fd, &at), unix.SetsockoptPacketMreq(fd, unix.SOL_PACKET, unix.PACKET_ADD_MEMBERSHIP, &group))
}

// deliver passes on a socket's frames until it is closed. It also gets those of its interface's VLANs, which are other wires.
func (ps *ports) deliver(s *socket, index uint32) {
	raw, err := s.SyscallConn()
	for buffer := make([]byte, 2*agent.MaxFrame); err == nil; {
		err = raw.Read(func(fd uintptr) bool {
			n, from, err := unix.Recvfrom(int(fd), buffer, 0) // It fails once each time that the interface goes down.
			if at, ok := from.(*unix.SockaddrLinklayer); ok && at.Ifindex == int(index) {
				if f, ok := frame.Unwrap(buffer[:n]); ok && len(f.Payload) > 0 {
					ps.agent.Deliver(s.port, f.Payload)
				}
			}
			return !errors.Is(err, unix.EAGAIN)
		})
	}
}
