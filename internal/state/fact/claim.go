package fact

import (
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// These records let the view judge a write without reading other services. Readers have no need of them.

// ClaimKey returns the key of the traffic that an application's service takes. Its record is the ServiceKey.
func ClaimKey(c plan.Claim) []byte { return slices.Concat([]byte{areaClaim}, c) }

// Tally counts an application's services that have an end at one switch, and those of them that start there.
type Tally struct{ Ends, Starts int }

// TallyKey returns the key of a Tally.
func TallyKey(app ident.Application, sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32(applicationKey(app, partTallies), uint32(sw))
}

// CircuitKey returns the key of the Tally of an application's ends at a circuit, and the prefix of those of all applications.
func CircuitKey(c plan.Circuit, app ident.Application) (key, prefix []byte) {
	prefix = binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), areaCircuit), uint32(c.Switch))
	prefix = binary.BigEndian.AppendUint16(appendText(prefix, c.Port), c.VLAN)
	return binary.BigEndian.AppendUint32(prefix, uint32(app)), slices.Clip(prefix)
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

// DecodeTombstone reads a tombstone's key and record.
func DecodeTombstone(key, value []byte) Tombstone {
	place := binary.BigEndian.Uint64(key[len(key)-8:])
	return Tombstone{uint32(place % (1 << numberBits)), place >> numberBits, value}
}

// AwaitedKey returns the key of the latest Due of the tombstones that a switch has had. The record is that, in 8 bytes.
func AwaitedKey(sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32([]byte{areaAwaited}, uint32(sw))
}
