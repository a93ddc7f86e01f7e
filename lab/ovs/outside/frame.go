// Package outside plays whatever is plugged into a testbed's ports, with frames that are made byte by byte.
package outside

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var be = binary.BigEndian

// Frame is an Ethernet frame. Its payload ends in a label, after which it gets a number when it is sent.
type Frame []byte

const label, numberSize = "sent", 4

// A frame goes from SenderMAC to GatewayMAC, unless it is addressed anew.
var (
	SenderMAC  = [6]byte{6, 0, 0, 0, 0, 1}
	GatewayMAC = [6]byte{6, 0, 0, 0, 0, 0xfe}
)

// Payload returns so many bytes, which end in the label and room for a number.
func Payload(size int) []byte {
	b := make([]byte, size)
	copy(b[size-numberSize-len(label):], label)
	return b
}

// Numbered returns a copy that has a number.
func (f Frame) Numbered(number int) Frame {
	return be.AppendUint32(slices.Clone(f[:len(f)-numberSize]), uint32(number))
}

// Number returns the frame's, whatever headers it has been put in, and whether it has one.
func (f Frame) Number() (int, bool) {
	body := f[:len(f)-numberSize]
	return int(be.Uint32(f[len(body):])), bytes.HasSuffix(body, []byte(label))
}

// Ethernet puts a body in a frame.
func Ethernet(ethType uint16, body []byte) Frame {
	return slices.Concat(GatewayMAC[:], SenderMAC[:], Words(ethType), body)
}

// Addressed returns a copy with other MAC addresses.
func (f Frame) Addressed(to, from [6]byte) Frame { return slices.Concat(to[:], from[:], f[12:]) }

// The Ethernet types of tags.
const (
	Dot1Q  = 0x8100
	Dot1AD = 0x88a8
)

// Tagged adds tags, from the outermost. 0 adds none.
func (f Frame) Tagged(tags ...uint16) Frame {
	for _, tag := range slices.Backward(tags) {
		if tag != 0 {
			f = f.TaggedAs(Dot1Q, tag)
		}
	}
	return f
}

// TaggedAs adds a tag outside any others.
func (f Frame) TaggedAs(ethType, tag uint16) Frame {
	return slices.Concat(f[:12], Words(ethType, tag), f[12:])
}

// Tags returns the frame's 802.1Q tags, from the outermost.
func (f Frame) Tags() (tags []uint16) {
	for rest := f[12:]; len(rest) >= 6 && be.Uint16(rest) == Dot1Q; rest = rest[4:] {
		tags = append(tags, be.Uint16(rest[2:]))
	}
	return tags
}

// Packet is an IP packet.
type Packet struct {
	From, To         netip.Addr
	FromPort, ToPort uint16
	Protocol         uint8
	Size             int
	// Offset is a fragment's, in bytes, and More says that it is not the last.
	Offset uint16
	More   bool
	// ID tells datagrams apart, and Rest is how many of a first fragment's bytes are in the later ones.
	ID   uint16
	Rest int
}

// The protocols.
const (
	TCP = 6
	UDP = 17
)

// To returns a UDP packet of 100 bytes for an address and a port.
func To(address string, port uint16) Packet {
	p := Packet{From: netip.MustParseAddr("fd01::2"), To: netip.MustParseAddr(address), FromPort: 999, ToPort: port, Protocol: UDP, Size: 100}
	if p.To.Is4() {
		p.From = netip.MustParseAddr("10.1.0.2")
	}
	return p
}

// Reply returns the packet that goes the other way.
func (p Packet) Reply() Packet {
	p.From, p.To, p.FromPort, p.ToPort = p.To, p.From, p.ToPort, p.FromPort
	return p
}

// Sized returns the packet with another size.
func (p Packet) Sized(size int) Packet {
	p.Size = size
	return p
}

// Frame leaves out the checksum of UDP, so that the frame can be numbered.
func (p Packet) Frame() Frame {
	var more uint16
	if p.More {
		more = 1
	}
	ethType, addresses := openflow.TypeIPv4, slices.Concat(p.From.AsSlice(), p.To.AsSlice())
	header := slices.Concat(Words(0x4500, uint16(p.Size), p.ID, more<<13|p.Offset/8, 64<<8|uint16(p.Protocol), 0), addresses)
	sum := 0
	for word := range slices.Chunk(header, 2) {
		sum += int(be.Uint16(word))
	}
	be.PutUint16(header[10:], uint16(0xffff-sum%0xffff))
	if p.To.Is6() {
		const fragmentHeader = 44
		next, extension := uint16(p.Protocol), []byte(nil)
		if p.More || p.Offset > 0 {
			next, extension = fragmentHeader, Words(next<<8, p.Offset|more, 0, p.ID)
		}
		ethType, header = openflow.TypeIPv6, slices.Concat(Words(0x6000, 0, uint16(p.Size-40), next<<8|64), addresses, extension)
	}
	body := Payload(p.Size - len(header))
	if p.Offset == 0 {
		copy(body, Words(p.FromPort, p.ToPort))
		if p.Protocol == UDP {
			be.PutUint16(body[4:], uint16(len(body)+p.Rest))
		} else if len(body) > 32 {
			body[12] = 5 << 4 // The header's length, in words.
		}
	}
	return Ethernet(ethType, slices.Concat(header, body))
}

// Words returns values in the network's byte order.
func Words(values ...uint16) (b []byte) {
	for _, v := range values {
		b = be.AppendUint16(b, v)
	}
	return b
}
