package transport

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const batchSize = 16

// address is room for a sockaddr_in or a sockaddr_in6.
type address [unix.SizeofSockaddrInet6]byte

const portAt, ipv4At, ipv6At, zoneAt = 2, 4, 8, 24

func (a *address) get() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(a[ipv4At:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(a[ipv6At:])).Unmap()
		if zone := binary.NativeEndian.Uint32(a[zoneAt:]); zone != 0 {
			ip = ip.WithZone(strconv.Itoa(int(zone)))
		}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[portAt:]))
}

func (a *address) set(to netip.AddrPort, ipv6 bool) {
	binary.BigEndian.PutUint16(a[portAt:], to.Port())
	if ip := to.Addr().Unmap(); ip.Is4() && !ipv6 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[ipv4At:]) = ip.As4()
		return
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	if *(*[16]byte)(a[ipv6At:]) = to.Addr().As16(); to.Addr().Zone() != "" {
		zone, _ := strconv.Atoi(to.Addr().Zone()) // It came from get.
		binary.NativeEndian.PutUint32(a[zoneAt:], uint32(zone))
	}
}

// batch is what one recvmmsg has read.
type batch struct {
	count   int
	socket  uint8
	headers [batchSize]struct {
		unix.Msghdr
		size uint32
	}
	slots [batchSize]struct {
		vector unix.Iovec
		from   address
		// control has the messages that a socket asks for: the time, and perhaps an in_pktinfo or an in6_pktinfo.
		control struct {
			_       unix.Cmsghdr
			arrived unix.Timespec
			unix.Cmsghdr
			info [24]byte
		}
		data [MaxDatagram]byte
	}
}

var batches = sync.Pool{New: func() any {
	b := &batch{count: batchSize}
	for i := range b.slots {
		s := &b.slots[i]
		s.vector = unix.Iovec{Base: &s.data[0], Len: MaxDatagram}
		b.headers[i].Msghdr = unix.Msghdr{Name: &s.from[0], Iov: &s.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
	}
	return b
}}

// fill reads from one socket, and reports whether the batch is full.
func (c *busyUDP) fill(b *batch, socket uint8) bool {
	for i := range b.count { // The kernel has replaced these with what it used.
		b.headers[i].Namelen = uint32(len(address{}))
		b.headers[i].SetControllen(int(unsafe.Sizeof(b.slots[i].control)))
	}
	b.socket, b.count = socket, c.call(unix.SYS_RECVMMSG, c.sockets[socket], unsafe.Pointer(&b.headers), batchSize, unix.MSG_DONTWAIT)
	return b.count == batchSize
}

func (b *batch) lend(take func([]byte, Ends)) {
	for i := range b.count {
		s := &b.slots[i]
		from := Ends{Remote: s.from.get(), Socket: b.socket, Arrived: s.control.arrived.Nano()}
		switch {
		case uintptr(b.headers[i].Controllen) <= unsafe.Offsetof(s.control.info):
		case s.control.Level == unix.IPPROTO_IPV6:
			from.Local = netip.AddrFrom16([16]byte(s.control.info[:])).Unmap()
		default:
			from.Local = netip.AddrFrom4([4]byte(s.control.info[unsafe.Offsetof(unix.Inet4Pktinfo{}.Addr):]))
		}
		take(s.data[:b.headers[i].size], from)
	}
}

// Send never waits, since datagrams to dead neighbours can fill the buffer for the seconds that ARP takes to give up.
// The last of several sockets at one port then takes those for an end that has just spoken, and so is no dead neighbour.
func (c *busyUDP) Send(datagram []byte, to Ends) {
	usual := len(c.sockets) - c.spares
	if !c.sendBy(c.sockets[int(to.Socket)%usual], datagram, to) && c.spares > 0 && time.Since(time.Unix(0, to.Arrived)) < aliveFor {
		c.sendBy(c.sockets[usual], datagram, to)
	}
}

// sendBy reports whether a socket has taken the datagram.
func (c *busyUDP) sendBy(fd int, datagram []byte, to Ends) bool {
	var name address
	name.set(to.Remote, c.ipv6)
	vector := unix.Iovec{Base: unsafe.SliceData(datagram)}
	vector.SetLen(len(datagram))
	var control []byte
	if to.Local.Is4() {
		control = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: to.Local.As4()})
	} else if to.Local.Is6() {
		control = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: to.Local.As16()})
	}
	header := unix.Msghdr{Name: &name[0], Namelen: uint32(len(name)), Iov: &vector, Iovlen: 1, Control: unsafe.SliceData(control)}
	header.SetControllen(len(control))
	if c.call(unix.SYS_SENDMSG, fd, unsafe.Pointer(&header), unix.MSG_DONTWAIT, 0) > 0 {
		return true
	}
	to.Local = netip.Addr{} // The machine may no longer have that address.
	return control != nil && c.sendBy(fd, datagram, to)
}
