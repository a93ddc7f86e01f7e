package trace

import (
	"fmt"
	"iter"
	"net/netip"
	"strconv"
)

// kind is the packets for a prefix, or under a label, or the frames of another Ethernet type. Its zero
// value is all frames that are not IP.
type kind struct {
	label   uint64
	prefix  netip.Prefix
	ethType string
	tag     Tag
}

var everywhere = []kind{{prefix: netip.MustParsePrefix("0.0.0.0/0")}, {prefix: netip.MustParsePrefix("::/0")}}

// kinds returns what is sent to try an entry.
func (e *entry) kinds() []kind {
	switch ethType := e.ethType(); {
	case e.table != 0:
		return nil
	case e.label != 0 || e.prefix.IsValid():
		return []kind{{label: e.label, prefix: e.prefix}}
	case ethType == "":
		return []kind{everywhere[0], everywhere[1], {}}
	case isIP(ethType):
		return everywhere
	default:
		return []kind{{ethType: ethType}}
	}
}

func isIP(ethType string) bool { return ethType == typeIPv4 || ethType == typeIPv6 }

// origin is a kind of packets at a port.
type origin struct {
	End
	kind
}

func (o origin) first() Packet {
	if o.kind == (kind{tag: o.tag}) {
		return Packet{End: o.End, EthType: typeARP, Tag: o.tag}
	}
	return Packet{o.End, o.label, o.prefix.Addr(), o.ethType, o.tag}
}

// parts yields the packets of the kind at which a table starts or stops treating them alike.
func (o origin) parts(t *table) iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		if o.prefix.IsValid() {
			for part := range t.within(o.prefix) {
				for _, dst := range []netip.Addr{part.Addr(), after(part)} {
					if o.prefix.Contains(dst) && !yield(Packet{End: o.End, Label: o.label, Dst: dst, Tag: o.tag}) {
						return
					}
				}
			}
			return
		}
		if o.label != 0 || o.ethType != "" && o.ethType != typeMPLS {
			return
		}
		for i := range t.entries {
			for _, f := range t.entries[i].frames() {
				if (o.ethType == "" || o.ethType == f.ethType) && !yield(Packet{End: o.End, Label: f.label, EthType: f.ethType, Tag: o.tag}) {
					return
				}
			}
		}
	}
}

// frames returns the frames that are not IP and that the entry tells from others. The next type after one
// that it names stands for those that it does not.
func (e *entry) frames() (frames []kind) {
	switch ethType := e.ethType(); {
	case e.label != 0:
		return []kind{{label: e.label, ethType: typeMPLS}}
	case ethType != "" && !isIP(ethType):
		n, _ := strconv.ParseUint(ethType, 0, 16)
		if frames = []kind{{ethType: ethType}}; !isIP(typeText(n + 1)) {
			frames = append(frames, kind{ethType: typeText(n + 1)})
		}
	case ethType == "" && e.does(popVLAN):
		return []kind{{ethType: typeVLAN}, {ethType: typeOuterVLAN}}
	}
	return frames
}

func typeText(n uint64) string { return fmt.Sprintf("0x%04x", uint16(n)) }

// after returns the address that follows a prefix, or none.
func after(p netip.Prefix) netip.Addr {
	b := p.Addr().AsSlice()
	for bit := p.Bits(); bit < 8*len(b); bit++ {
		b[bit/8] |= 0x80 >> (bit % 8)
	}
	last, _ := netip.AddrFromSlice(b)
	return last.Next()
}
