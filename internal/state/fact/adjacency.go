package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
)

const (
	areaAdjacencies = 0x20
	// areaSeed is the only one whose second bit is set, so no search for another key comes to its page.
	areaSeed = 0x40
)

// AdjacenciesKey returns the key of a switch's adjacency.Table, which it has only if that does not follow from its wiring.
func AdjacenciesKey(sw ident.Switch) []byte {
	return binary.BigEndian.AppendUint32([]byte{areaAdjacencies}, uint32(sw))
}

// Adjacencies reads a switch's planned links, with their numbers. Those are final from evidence.Rules4 on.
func (r *Reader) Adjacencies(sw ident.Switch) adjacency.Table {
	wires := r.Wiring(sw)
	record, _ := r.get(AdjacenciesKey(sw))
	t, err := adjacency.Decode(wires, record)
	r.fail(err)
	return t
}

// AdjacenciesOf asks for them.
func AdjacenciesOf(sw ident.Switch) Query[adjacency.Table] {
	return func(r *Reader) adjacency.Table { return r.Adjacencies(sw) }
}

// SeedKey returns the key of the secret from which legs get their tags. No switch may be sent its record.
func SeedKey() []byte { return []byte{areaSeed} }

// SeedRecord fills a seed up to a page, so that the proof of no other record holds it.
func SeedRecord(seed ident.Hash) []byte {
	return append(seed[:], make([]byte, StreamSize-len(seed))...)
}
