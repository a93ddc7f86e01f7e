package trial

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var be = binary.BigEndian

// frame is an Ethernet frame. Its payload ends in a label, after which it gets a number when it is sent.
type frame []byte

const label, numberSize = "sent", 4

var (
	senderMAC, gatewayMAC = [6]byte{6, 0, 0, 0, 0, 1}, [6]byte{6, 0, 0, 0, 0, 0xfe}
	receiverMAC, cairnMAC = [6]byte{6, 0, 0, 0, 0, 2}, [6]byte{2, 0xca, 0x12}
)

func payload(size int) []byte {
	b := make([]byte, size)
	copy(b[size-numberSize-len(label):], label)
	return b
}

func (f frame) numbered(number int) frame {
	return be.AppendUint32(slices.Clone(f[:len(f)-numberSize]), uint32(number))
}

func (f frame) number() (int, bool) {
	body := f[:len(f)-numberSize]
	return int(be.Uint32(f[len(body):])), bytes.HasSuffix(body, []byte(label))
}

func ethernet(ethType uint16, body []byte) frame {
	return slices.Concat(gatewayMAC[:], senderMAC[:], be.AppendUint16(nil, ethType), body)
}

func (f frame) addressed(to, from [6]byte) frame { return slices.Concat(to[:], from[:], f[12:]) }

const dot1Q, dot1AD = 0x8100, 0x88a8

// tagged adds tags, from the outermost. 0 adds none.
func (f frame) tagged(tags ...uint16) frame {
	for _, tag := range slices.Backward(tags) {
		if tag != 0 {
			f = f.taggedAs(dot1Q, tag)
		}
	}
	return f
}

func (f frame) taggedAs(ethType, tag uint16) frame {
	return slices.Concat(f[:12], be.AppendUint16(be.AppendUint16(nil, ethType), tag), f[12:])
}

// packet is an IP packet, by default one of UDP and of 100 bytes.
type packet struct {
	from, to         netip.Addr
	fromPort, toPort uint16
	protocol         uint8
	size             int
	// offset is a fragment's, in bytes, and more says that it is not the last.
	offset uint16
	more   bool
}

const tcp, udp = 6, 17

// to returns a packet for an address and a port.
func to(address string, port uint16) packet {
	p := packet{from: netip.MustParseAddr("fd01::2"), to: netip.MustParseAddr(address), fromPort: 999, toPort: port, protocol: udp, size: 100}
	if p.to.Is4() {
		p.from = netip.MustParseAddr("10.1.0.2")
	}
	return p
}

func (p packet) reply() packet {
	p.from, p.to, p.fromPort, p.toPort = p.to, p.from, p.toPort, p.fromPort
	return p
}

func (p packet) sized(size int) packet {
	p.size = size
	return p
}

// frame leaves out the checksum of UDP, so that the frame can be numbered.
func (p packet) frame() frame {
	var more uint16
	if p.more {
		more = 1
	}
	ethType, addresses := openflow.TypeIPv4, slices.Concat(p.from.AsSlice(), p.to.AsSlice())
	header := slices.Concat(words(0x4500, uint16(p.size), 7, more<<13|p.offset/8, 64<<8|uint16(p.protocol), 0), addresses)
	sum := 0
	for word := range slices.Chunk(header, 2) {
		sum += int(be.Uint16(word))
	}
	be.PutUint16(header[10:], uint16(0xffff-sum%0xffff))
	if p.to.Is6() {
		const fragmentHeader = 44
		next, extension := uint16(p.protocol), []byte(nil)
		if p.more || p.offset > 0 {
			next, extension = fragmentHeader, words(next<<8, p.offset|more, 0, 7)
		}
		ethType, header = openflow.TypeIPv6, slices.Concat(words(0x6000, 0, uint16(p.size-40), next<<8|64), addresses, extension)
	}
	body := payload(p.size - len(header))
	if p.offset == 0 {
		copy(body, words(p.fromPort, p.toPort))
		if p.protocol == udp {
			be.PutUint16(body[4:], uint16(len(body)))
		} else if len(body) > 32 {
			body[12] = 5 << 4 // The header's length, in words.
		}
	}
	return ethernet(ethType, slices.Concat(header, body))
}

func words(values ...uint16) (b []byte) {
	for _, v := range values {
		b = be.AppendUint16(b, v)
	}
	return b
}
