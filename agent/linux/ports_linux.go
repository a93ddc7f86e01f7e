package linux

import (
	"encoding/binary"
	"errors"
	"fmt"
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

	mu   sync.Mutex
	open map[string]*port
}

// port has a packet socket of its own, so that a neighbour which floods it, or takes no frames, costs no other link.
type port struct {
	device
	fd     int
	socket *os.File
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
	if p := ps.open[name]; p != nil {
		_, _ = unix.Write(p.fd, frame.Frame{Flags: frame.AdmitsNone | frame.RefusesBFD, Payload: payload}.Wrap(frame.NearestBridge, p.address))
	}
}

// list brings the ports level with the kernel's interfaces.
func (ps *ports) list() error {
	devices, err := ps.kernel.devices()
	if err != nil {
		return err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.closeIf(func(p *port) bool { return devices[p.index].name != p.name })
	for _, d := range devices {
		if err := ps.put(d); err != nil {
			return err
		}
	}
	return nil
}

func (ps *ports) hear(m netlink.Message) error {
	d, err := parseDevice(m.Data)
	if err != nil || m.Data[0] != unix.AF_UNSPEC { // A bridge tells of its ports in the same form.
		return err
	}
	if m.Header.Type == unix.RTM_DELLINK {
		d = device{index: d.index}
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.put(d)
}

func (ps *ports) wants(d device) bool {
	return d.plain && !d.enslaved && (len(ps.patterns) == 0 || slices.ContainsFunc(ps.patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, d.name) // Run has checked it.
		return matches
	}))
}

// put takes the state of an interface. It needs the lock.
func (ps *ports) put(d device) error {
	wanted := ps.wants(d)
	ps.closeIf(func(p *port) bool { return (p.index == d.index) != (p.name == d.name && wanted) })
	if !wanted {
		return nil
	}
	p := ps.open[d.name]
	if p == nil {
		var err error
		if p, err = openPort(d.index); errors.Is(err, unix.ENODEV) {
			return nil // The event of its removal is on its way.
		} else if err != nil {
			return fmt.Errorf("cannot open a packet socket on %s, which needs CAP_NET_RAW: %w", d.name, err)
		}
		ps.open[d.name] = p
		go ps.deliver(d.name, p.socket)
	}
	wasLit := p.light
	if p.device = d; d.light == wasLit {
		return nil
	}
	return ps.agent.SetPort(agent.Port{Name: d.name, Light: d.light}, 0)
}

// closeIf needs the lock.
func (ps *ports) closeIf(gone func(*port) bool) {
	for name, p := range ps.open {
		if gone(p) {
			delete(ps.open, name)
			_ = ps.agent.SetPort(agent.Port{Name: name}, 0) // Its name is from portName.
			go p.socket.Close()                             // The kernel takes tens of milliseconds over it.
		}
	}
}

func (ps *ports) closeAll() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.closeIf(func(*port) bool { return true })
}

func openPort(index uint32) (*port, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	group := unix.PacketMreq{Ifindex: int32(index), Type: unix.PACKET_MR_MULTICAST}
	group.Alen = uint16(copy(group.Address[:], frame.NearestBridge[:]))
	at := unix.SockaddrLinklayer{Ifindex: int(index), Protocol: binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, frame.EthType))}
	if err := errors.Join(unix.Bind(fd, &at), unix.SetsockoptPacketMreq(fd, unix.SOL_PACKET, unix.PACKET_ADD_MEMBERSHIP, &group)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &port{fd: fd, socket: os.NewFile(uintptr(fd), "packet socket")}, nil
}

// deliver passes on a socket's frames until it is closed.
func (ps *ports) deliver(name string, socket *os.File) {
	for buffer := make([]byte, 2*agent.MaxFrame); ; {
		n, err := socket.Read(buffer) // It fails once each time that the interface goes down.
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if f, ok := frame.Unwrap(buffer[:n]); ok && len(f.Payload) > 0 {
			ps.agent.Deliver(name, f.Payload)
		}
	}
}
