package segment

import (
	"encoding/binary"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Fields follow each other with no tags. A number is a uvarint in its shortest form, and a text or a list starts with its length.

type writer []byte

func key(kind Kind) writer { return append(make(writer, 0, 64), byte(kind)) }

func (w writer) number(n uint64) writer { return binary.AppendUvarint(w, n) }

func (w writer) text(s string) writer { return append(w.number(uint64(len(s))), s...) }

func (w writer) circuit(c Circuit) writer { return w.text(c.Port).number(uint64(c.VLAN)) }

func (w writer) claim(c Claim) writer { return w.circuit(c.Circuit).payload(c.Payload) }

// leg leaves out the service.
func (w writer) leg(l Leg) writer { return w.number(uint64(l.Index)).number(l.Tag) }

// payload writes the address as a text, which is empty for whole frames, and then the length of a prefix.
func (w writer) payload(p Payload) writer {
	if !p.Prefix.IsValid() {
		return w.number(0)
	}
	address, size := p.Prefix.Addr().As16(), p.Prefix.Addr().BitLen()/8
	return append(w.number(uint64(size)), address[len(address)-size:]...).number(uint64(p.Prefix.Bits()))
}

func (w writer) hops(h Hops) writer {
	w = w.number(uint64(len(h)))
	for _, a := range h {
		w = w.number(uint64(a))
	}
	return w
}

// reader gives zeros once it has met a fault.
type reader struct {
	rest string
	bad  bool
}

func (r *reader) fail() { r.rest, r.bad = "", true }

func (r *reader) number(bits int) uint64 {
	if r.rest != "" && r.rest[0]>>min(bits, 7) == 0 { // Most have one byte.
		n := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(n)
	}
	n, size := binary.Uvarint([]byte(r.rest[:min(len(r.rest), binary.MaxVarintLen64)]))
	if size <= 0 || size > 1 && r.rest[size-1] == 0 || n>>bits != 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) take(n int) (taken string) {
	if n > len(r.rest) {
		r.fail()
		return ""
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func list[T any](r *reader, next func() T) []T {
	n := int(r.number(16))
	if n > len(r.rest) {
		r.fail()
	}
	if n == 0 || r.bad {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = next()
	}
	return items
}

func (r *reader) text() string { return r.take(int(r.number(16))) }

func (r *reader) rate() uint64 {
	n := r.number(RateBits)
	if n == 0 {
		r.fail()
	}
	return n
}

func (r *reader) sw() ident.Switch { return ident.Switch(r.number(32)) }

func (r *reader) adjacency() Adjacency { return Adjacency(r.number(16)) }

func (r *reader) hops() Hops { return list(r, r.adjacency) }

func (r *reader) circuit() Circuit { return Circuit{r.text(), VLAN(r.number(16))} }

func (r *reader) claim() Claim { return Claim{r.circuit(), r.payload()} }

func (r *reader) leg(service uint32) Leg {
	return Leg{service, uint8(r.number(IndexBits)), r.number(TagBits)}
}

func (r *reader) payload() Payload {
	raw := r.text()
	if raw == "" {
		return Payload{}
	}
	address, _ := netip.AddrFromSlice([]byte(raw))
	prefix := netip.PrefixFrom(address, int(r.number(8)))
	if !prefix.IsValid() {
		r.fail()
	}
	return Payload{prefix}
}

func (r *reader) inspection() *Inspection {
	in := new(Inspection)
	copy(in.Tenant[:], r.take(len(in.Tenant)))
	in.Translated = r.number(1) == 1
	return in
}
