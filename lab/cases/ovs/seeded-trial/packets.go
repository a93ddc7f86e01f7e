//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
)

const (
	typeIPv4, typeIPv6, typeVLAN, typeMPLS = 0x0800, 0x86dd, 0x8100, 0x8847
	protoUDP, protoFragment                = 17, 44
	vlanMask                               = 0xfff

	// The last byte of a source address tells the filters of run.sh what to do.
	plainHost, trackedHost, deniedHost, spoofedHost = 2, 3, 66, 77

	// Every frame ends in a mark: the magic, its serial number, its sender's port and first tag, and its fate.
	magic    = "cairn\xfe\xed\x01"
	markSize = len(magic) + 8
)

var be = binary.BigEndian

// fate says which filter must drop a packet, if any.
type fate uint8

const (
	passes fate = iota
	denied
	spoofed
	uninvited
)

func (f fate) String() string {
	return [...]string{"no filter", "the firewall", "the ingress filter", "the stateful filter"}[f]
}

type datagram struct {
	sender   end
	tags     []uint16
	src, dst netip.AddrPort
	pieces   int
	fate     fate
	service  *service
	sent     float64
}

func (d *datagram) String() string {
	name := "no service"
	if d.service != nil {
		name = d.service.name
	}
	return fmt.Sprintf("%s, sent at %.3f by %s:%s with tags %v, %v to %v in %d frames", name, d.sent, d.sender.sw, d.sender.port, d.tags, d.src, d.dst, d.pieces)
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func hostIn(network netip.Addr, host byte) netip.Addr {
	raw := network.AsSlice()
	raw[len(raw)-1] = host
	address, _ := netip.AddrFromSlice(raw)
	return address
}

// draw starts from some service's packet, and may then change its port, tags or subnet, so that another service or none must take it.
func (l *layout) draw(r *rand.Rand) *datagram {
	like := pick(r, l.services...)
	d := &datagram{sender: end{sw: like.from.sw, port: like.from.port}, pieces: 1}
	if r.IntN(10) == 0 {
		d.sender.port = ""
	}
	for d.sender.port == "" || d.sender.sw != like.from.sw {
		d.sender = pick(r, l.ports...)
	}
	if like.from.vlan != 0 {
		d.tags = []uint16{like.from.vlan | pick[uint16](r, 0, 0, 0xa000)}
	}
	for len(d.tags) < 3 && r.IntN(6) == 0 {
		d.tags = append(d.tags, pick[uint16](r, 0, 0x6000, 7, 100, 200, 300))
	}
	if r.IntN(30) == 0 {
		d.pieces = pick(r, 2, 2, 3, 3, 5, 40)
	}
	network := like.prefix.Addr()
	if network.Is4() && like.prefix.Bits() <= 16 {
		raw := network.As4()
		raw[2] = byte(r.IntN(3))
		network = netip.AddrFrom4(raw)
	}
	d.service = l.serviceFor(d.sender, d.tags, network)
	d.address(r, network)
	return d
}

// address also settles the fate. All tenants have the same addresses, but each opens connections only from UDP ports of its own.
func (d *datagram) address(r *rand.Rand, network netip.Addr) {
	tenant, answers := 0, d.sender.sw == "e"
	if d.service != nil {
		tenant = d.service.tenant
	}
	host := pick[byte](r, plainHost, plainHost, plainHost, trackedHost, trackedHost, trackedHost, deniedHost, spoofedHost)
	switch other := 1 + r.IntN(5); {
	case host == spoofedHost:
		d.fate = spoofed
	case host == deniedHost && d.service != nil && answers != (d.service.to.sw == "e"):
		d.fate = denied
	case host == trackedHost && answers && other != tenant && r.IntN(2) == 0:
		d.fate, tenant = uninvited, other
	}
	side, from, to := 1, uint16(20000+16*tenant+r.IntN(4)), uint16(9000)
	if answers {
		side, from, to = 2, to, from
	}
	home := netip.AddrFrom4([4]byte{10, byte(side)})
	if network.Is6() {
		home = netip.AddrFrom16([16]byte{0xfd, 0, 0, byte(side)})
	}
	d.src, d.dst = netip.AddrPortFrom(hostIn(home, host), from), netip.AddrPortFrom(hostIn(network, trackedHost), to)
}

func checksum(data []byte) uint16 {
	sum := 0
	for pair := range slices.Chunk(data, 2) {
		sum += int(be.Uint16(pair))
	}
	return uint16(0xffff - sum%0xffff)
}

// frames gives the datagram's frames serial numbers from first on.
func (d *datagram) frames(first, sender int) (frames [][]byte) {
	size := 48
	if d.pieces > 1 {
		size = 1280 // The bridge's ct takes no smaller fragments.
	}
	udp := make([]byte, size*d.pieces)
	for i := range d.pieces {
		mark := append(be.AppendUint32([]byte(magic), uint32(first+i)), byte(sender))
		mark = append(be.AppendUint16(mark, append(slices.Clip(d.tags), 0)[0]), byte(d.fate))
		copy(udp[(i+1)*size-markSize:], mark)
	}
	addresses := slices.Concat(d.src.Addr().AsSlice(), d.dst.Addr().AsSlice())
	copy(udp, words(d.src.Port(), d.dst.Port(), uint16(len(udp))))
	be.PutUint16(udp[6:], checksum(slices.Concat(addresses, words(protoUDP, uint16(len(udp))), udp)))
	ethernet := []byte{6, 0, 0, 0, 0, 0xfe, 6, 0, 0, 0, 1, byte(sender)}
	for _, tag := range d.tags {
		ethernet = append(ethernet, words(typeVLAN, tag)...)
	}
	for i := range d.pieces {
		offset, more := uint16(i*size), uint16(min(d.pieces-1-i, 1))
		var ip []byte
		switch {
		case d.src.Addr().Is4():
			ip = append(words(typeIPv4, 0x4500, uint16(20+size), uint16(first), more<<13|offset/8, 64<<8|protoUDP, 0), addresses...)
			be.PutUint16(ip[12:], checksum(ip[2:]))
		case d.pieces == 1:
			ip = append(words(typeIPv6, 0x6000, 0, uint16(size), protoUDP<<8|64), addresses...)
		default:
			ip = slices.Concat(words(typeIPv6, 0x6000, 0, uint16(8+size), protoFragment<<8|64), addresses, words(protoUDP<<8, offset|more, uint16(first>>16), uint16(first)))
		}
		frames = append(frames, slices.Concat(ethernet, ip, udp[i*size:][:size]))
	}
	return frames
}

func words(values ...uint16) (data []byte) {
	for _, v := range values {
		data = be.AppendUint16(data, v)
	}
	return data
}

// sighting is a marked frame as it was seen.
type sighting struct {
	serial, labels int
	vlans          []uint16
}

func parse(frame []byte) (s sighting, marked bool) {
	at := len(frame) - markSize
	if at < 40 || !bytes.HasPrefix(frame[at:], []byte(magic)) {
		return s, false
	}
	s.serial = int(be.Uint32(frame[at+len(magic):]))
	for frame = frame[12:]; be.Uint16(frame) == typeVLAN; frame = frame[4:] {
		s.vlans = append(s.vlans, be.Uint16(frame[2:])&vlanMask)
	}
	if be.Uint16(frame) == typeMPLS {
		s.labels = 2 - int(frame[4]&1)
	}
	return s, true
}
