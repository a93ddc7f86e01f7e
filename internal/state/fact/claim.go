package fact

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// These records let the view judge a write without reading other services. Readers have no need of them.

// ClaimKey returns the key of the traffic that an application's service takes. Its record is the ServiceKey.
func ClaimKey(c plan.Claim) []byte { return slices.Concat([]byte{areaClaim}, c) }

// SpanKey returns the key that marks an application's service with a first port, given its plan.Service.Span.
func SpanKey(span plan.Claim, app ident.Application, name string) []byte {
	return append(binary.BigEndian.AppendUint32(slices.Concat([]byte{areaSpan}, span), uint32(app)), name...)
}

// SpanFrom returns the parts of the first SpanKey from a span and an application on. Anything longer than a span stands for the next one.
func SpanFrom(tree *merkle.Tree, from plan.Claim, app ident.Application) (plan.Claim, ident.Application, string) {
	if len(from) > plan.SpanSize {
		from, app = from[:plan.SpanSize], math.MaxUint32
	}
	key, _ := tree.Seek(SpanKey(from, app, ""))
	if len(key) == 0 || key[0] != areaSpan {
		return nil, 0, ""
	}
	span, rest := key[1:1+plan.SpanSize], key[1+plan.SpanSize:]
	return span, ident.Application(binary.BigEndian.Uint32(rest)), string(rest[4:])
}

// Tally counts an application's services that have an end at one switch, and those of them that start there.
type Tally struct{ Ends, Starts int }

// TallyKey returns the key of a Tally.
func TallyKey(app ident.Application, sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32(applicationKey(app, partTallies), uint32(sw))
}

// BandwidthKey returns the key of the sum of the bandwidths of an application's services, in 8 bytes. A sum of 0 has no record.
func BandwidthKey(app ident.Application) []byte { return applicationKey(app, partBandwidth) }

// ofLine is set in the VLAN of a CircuitKey that is an Ethernet line's.
const ofLine = 1 << 15

// CircuitKey returns the key of the Tally of an application's ends at a circuit, and the prefix of those of all applications.
func CircuitKey(c plan.Circuit, app ident.Application) (key, prefix []byte) {
	prefix = binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), areaCircuit), uint32(c.Switch))
	if c.Line {
		c.VLAN |= ofLine
	}
	if prefix = appendText(prefix, c.Port); !c.IsAny() {
		prefix = binary.BigEndian.AppendUint16(prefix, c.VLAN)
	}
	return binary.BigEndian.AppendUint32(prefix, uint32(app)), slices.Clip(prefix)
}

// IsGuest reports, of a circuit's tally, whether another owner was there first. Such a tally has no other use for Starts.
func (t Tally) IsGuest() bool { return t.Starts != 0 }

// AsGuest returns a circuit's tally, with that mark or without.
func (t Tally) AsGuest(guest bool) Tally {
	if t.Starts = 0; guest {
		t.Starts = 1
	}
	return t
}

// Record returns the tally's record. One of zero has none.
func (t Tally) Record() []byte {
	if t.Ends == 0 {
		return nil
	}
	return appendNumbers(nil, uint64(t.Ends), uint64(t.Starts))
}

// DecodeTally reads what Record returns.
func DecodeTally(value []byte) Tally {
	d := decoder{rest: value}
	return Tally{int(d.number()), int(d.number())}
}

// Ring is the state of the numbers that applications' services take.
type Ring struct {
	// Passed counts the numbers that were taken or skipped, and Peak the most that were ever held at once.
	Passed uint64
	Peak   int
}

// RingKey returns the key of the Ring. It has a record once an application has had a service.
func RingKey() []byte { return []byte{areaRing} }

// Record returns the ring's record.
func (r Ring) Record() []byte { return appendNumbers(nil, r.Passed, uint64(r.Peak)) }

// DecodeRing reads what Record returns.
func DecodeRing(value []byte) Ring {
	d := decoder{rest: value}
	return Ring{d.number(), int(d.number())}
}

// NumbersPrefix returns the prefix of every NumberKey.
func NumbersPrefix() []byte { return []byte{areaNumber} }

// NumberKey returns the key that has a record while an application's service or a Tombstone holds a number.
func NumberKey(number uint32) []byte { return binary.BigEndian.AppendUint32(NumbersPrefix(), number) }

// Tombstone holds a removed service's number until its first switch can no longer give that to a packet.
type Tombstone struct {
	Number uint32
	// Due is the block time, in seconds, that the switch has to acknowledge.
	Due uint64
	// Ingress is the key of the flow that it has to be rid of.
	Ingress []byte
}

const numberBits = 27

// Place orders an application's tombstones by age.
func (t Tombstone) Place() uint64 { return t.Due<<numberBits | uint64(t.Number) }

// TombstonesPrefix returns the prefix of the keys of an application's tombstones.
func TombstonesPrefix(app ident.Application) []byte { return applicationKey(app, partTombstones) }

// TombstoneKey returns the key of the tombstone with a Place. Its record is the Ingress.
func TombstoneKey(app ident.Application, place uint64) []byte {
	return binary.BigEndian.AppendUint64(TombstonesPrefix(app), place)
}

// TombstonesAt returns the prefix of the keys that mark an application's tombstones at one first switch. Each goes on with a Place.
func TombstonesAt(app ident.Application, sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32(applicationKey(app, partBuriedAt), uint32(sw))
}

// KeyBySwitch returns the tombstone's key among TombstonesAt.
func (t Tombstone) KeyBySwitch(app ident.Application) []byte {
	sw, _, _ := Owner(t.Ingress)
	return binary.BigEndian.AppendUint64(TombstonesAt(app, sw), t.Place())
}

// DecodeTombstone reads a tombstone's key and record.
func DecodeTombstone(key, value []byte) Tombstone {
	place := binary.BigEndian.Uint64(key[len(key)-8:])
	return Tombstone{uint32(place % (1 << numberBits)), place >> numberBits, value}
}

// AwaitedKey returns the key of the latest Due of the tombstones that a switch has had. The record is that, in 8 bytes.
func AwaitedKey(sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32([]byte{areaAwaited}, uint32(sw))
}
