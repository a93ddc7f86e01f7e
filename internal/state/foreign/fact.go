package foreign

import (
	"encoding/binary"
	"fmt"
	"iter"
	"net"
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Station is an Ethernet address.
type Station [6]byte

// Fact is a trait of a switch, of one of its bridges or of a port.
type Fact struct {
	Trait  Trait
	Bridge Bridge
	Port   string
	// A fact has at most one of these, as its trait says.
	Number  uint16
	Text    string
	Address netip.Addr
	Station Station
}

// Entry returns the fact's form in the view, which is all key. The controllers pass over a condition of a kind that they do not know.
func (f Fact) Entry() segment.Entry {
	key := append([]byte{byte(segment.KindCondition), byte(f.Trait), byte(f.Bridge), byte(len(f.Port))}, f.Port...)
	switch {
	case f.Number != 0:
		key = binary.BigEndian.AppendUint16(key, f.Number)
	case f.Station != Station{}:
		key = append(key, f.Station[:]...)
	default:
		key = append(append(key, f.Text...), f.Address.AsSlice()...)
	}
	return segment.Entry{Key: string(key)}
}

// Flow returns its form in a report.
func (f Fact) Flow() *pb.Flow { return f.Entry().Flow() }

// FactOf returns the fact that an entry holds, if it holds one that this release knows.
func FactOf(e segment.Entry) (f Fact, ok bool) {
	const head = 4
	key := e.Key
	if len(key) < head || key[1] < firstTrait || Trait(key[1]) >= endOfTraits || Bridge(key[2]) > Cairns || len(key) < head+int(key[3]) {
		return f, false
	}
	f = Fact{Trait: Trait(key[1]), Bridge: Bridge(key[2]), Port: key[head:][:key[3]]}
	switch rest := []byte(key[head+len(f.Port):]); {
	case f.Trait == Unread:
		f.Text = string(rest)
	case len(rest) == 2:
		f.Number = binary.BigEndian.Uint16(rest)
	case len(rest) == len(f.Station):
		f.Station = Station(rest)
	default:
		f.Address, _ = netip.AddrFromSlice(rest) // Any other length gives another entry.
	}
	return f, f.Entry() == e
}

// String says the trait and what comes with it, but not whose it is.
func (f Fact) String() string {
	switch {
	case f.Trait == Continues || f.Trait == Shares:
		return fmt.Sprint(f.Trait, " ", f.Number)
	case f.Text != "":
		return fmt.Sprint(f.Trait, " ", f.Text)
	case f.Address.IsValid():
		return fmt.Sprint(f.Trait, ": ", f.Address)
	case f.Station != Station{}:
		return fmt.Sprint(f.Trait, ": ", net.HardwareAddr(f.Station[:]))
	}
	return f.Trait.String()
}

// Facts is a set of one switch's.
type Facts map[Fact]bool

// Has reports whether a port, or with none the switch or the operator's bridge, has a trait that comes with nothing.
func (fs Facts) Has(port string, trait Trait) bool {
	return len(fs) > 0 && fs[Fact{Trait: trait, Port: port}]
}

// Sends reports whether nothing is known to keep a port from sending.
func (fs Facts) Sends(port string) bool { return !fs.Has(port, Dark) && !fs.Has(port, Mute) }

// Takes reports whether nothing is known to keep a port from taking packets in.
func (fs Facts) Takes(port string) bool { return !fs.Has(port, Dark) && !fs.Has(port, Deaf) }

// Less yields the flows of the facts that others lack.
func (fs Facts) Less(others Facts) iter.Seq[*pb.Flow] {
	return func(yield func(*pb.Flow) bool) {
		for f := range fs {
			if !others[f] && !yield(f.Flow()) {
				return
			}
		}
	}
}
