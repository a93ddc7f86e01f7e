package fact

import (
	"cmp"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Counter orders a switch's statements about one of its ports.
type Counter struct {
	Generation uint32
	Boot, N    uint64
}

// Compare orders counters by key generation, then boot, then n.
func (c Counter) Compare(o Counter) int {
	return cmp.Or(cmp.Compare(c.Generation, o.Generation), cmp.Compare(c.Boot, o.Boot), cmp.Compare(c.N, o.N))
}

// End is a port, with its counter in one statement.
type End struct {
	Switch ident.Switch
	Name   string
	Counter
}

// EndOf converts one end of a link statement.
func EndOf(e *pb.End) End {
	return End{ident.Switch(e.Switch), e.Port, Counter{e.Generation, e.Boot, e.N}}
}

// Port is the newest statement that a switch has signed about one of its ports.
// Its Counter is zero if there has been none.
type Port struct {
	End
	// Cost and Peer are those of an "up". Both are zero in a "down".
	Cost uint32
	// PlanCost says that the ends signed no cost, so that Cost is the plan's at this version.
	PlanCost bool
	Peer     End
	// Time is that of the statement's block, in microseconds since 1970.
	Time  int64
	Flaps Flaps
}

// SaysUp reports whether this end's statement is an "up". The other end may have moved on.
func (p *Port) SaysUp() bool { return p.Cost != 0 }

// Joined reports whether two ports' statements are the same "up", so that their link is up.
func Joined(a, b *Port) bool {
	return a.SaysUp() && a.Cost == b.Cost && a.Peer == b.End && b.Peer == a.End
}

// planCostBit marks PlanCost in a record's cost. Every release takes the cost from the low 32 bits, so a
// reader that knows nothing of the mark still has the right one.
const planCostBit = 1 << 32

// Append appends the port's record.
func (p *Port) Append(dst []byte) []byte {
	cost := uint64(p.Cost)
	if p.PlanCost {
		cost |= planCostBit
	}
	dst = appendNumbers(dst, uint64(p.Generation), p.Boot, p.N, uint64(p.Time), cost)
	if p.SaysUp() {
		dst = appendNumbers(dst, uint64(p.Peer.Switch), uint64(p.Peer.Generation), p.Peer.Boot, p.Peer.N)
		dst = appendText(dst, p.Peer.Name)
	}
	if p.Flaps.Falls > 0 {
		if dst = appendNumbers(dst, uint64(p.Flaps.Falls)); p.SaysUp() {
			dst = appendNumbers(dst, uint64(p.Time-p.Flaps.Rose))
		}
	}
	return dst
}

// DecodePort reads a port's record.
func DecodePort(key, value []byte) (Port, error) {
	sw, part, _ := Owner(key)
	if part != PartPort {
		return Port{}, ErrRecord
	}
	return DecodePortOf(sw, string(key[switchKeySize:]), value)
}

// DecodePortOf is DecodePort for a port that is known. It takes a nil value for a port that has no record.
func DecodePortOf(sw ident.Switch, name string, value []byte) (Port, error) {
	if value == nil {
		return Port{End: End{Switch: sw, Name: name}}, nil
	}
	d := decoder{rest: value}
	counter := func() Counter { return Counter{uint32(d.number()), d.number(), d.number()} }
	p := Port{End: End{sw, name, counter()}, Time: int64(d.number())}
	cost := d.number()
	if p.Cost, p.PlanCost = uint32(cost), cost&planCostBit != 0; p.SaysUp() {
		p.Peer = End{Switch: ident.Switch(d.number()), Counter: counter(), Name: string(d.bytes())}
	}
	if len(d.rest) > 0 {
		if p.Flaps.Falls = uint8(d.number()); p.Flaps.Falls == 0 || p.Flaps.Falls > maxFalls {
			return p, ErrRecord
		}
		if p.SaysUp() {
			p.Flaps.Rose = p.Time - int64(d.number())
		}
	}
	return p, d.end()
}

// Port reads the newest statement about a port.
func (r *Reader) Port(sw ident.Switch, name string) Port {
	value, _ := r.get(AppendPortKey(make([]byte, 0, 32), sw, name))
	p, err := DecodePortOf(sw, name, value)
	r.fail(err)
	return p
}

// ReadPort is Reader.Port on a tree at hand, without the garbage of a Query.
func ReadPort(t merkle.Tree, sw ident.Switch, name string) (Port, error) {
	value, _ := t.GetInto(make([]byte, 0, 128), AppendPortKey(make([]byte, 0, 32), sw, name))
	return DecodePortOf(sw, name, value)
}

// PortState is a port's statement, and whether the other end's is the same.
type PortState struct {
	Port
	// Up says that the link is up. Whether it is usable depends on the plan too.
	Up bool
}

// stateOf reads the other end of an "up".
func (r *Reader) stateOf(p Port) PortState {
	if !p.SaysUp() {
		return PortState{Port: p}
	}
	peer := r.Port(p.Peer.Switch, p.Peer.Name)
	return PortState{p, Joined(&p, &peer)}
}

// PortsOf asks for a page of the ports that a switch has spoken of, in byte order
// of name. The first page is from nil. The proof takes about 1.3 KB for each "up".
func PortsOf(sw ident.Switch, from []byte, limit int) Query[Page[PortState]] {
	return func(r *Reader) Page[PortState] {
		return page(r, AppendPortKey(nil, sw, ""), from, limit, func(key, value []byte) (PortState, error) {
			p, err := DecodePort(key, value)
			return r.stateOf(p), err
		})
	}
}
