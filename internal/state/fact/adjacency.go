package fact

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/adjacency"
)

const (
	areaAdjacencies = 0x20
	// These alone have the second bit set, so no search for another key comes to their pages.
	areaSeed, areaLaterSeed = 0x40, 0x41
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

// LaterSeeds returns the start of every LaterSeedKey.
func LaterSeeds() []byte { return []byte{areaLaterSeed} }

// LaterSeedKey is SeedKey for the seed after so many renewals.
func LaterSeedKey(renewals uint32) []byte {
	return binary.BigEndian.AppendUint32(LaterSeeds(), renewals)
}

// SeedRecord has a seed, and how many keys had been ended when it was made. It fills a page, so that the proof of no other record holds it.
func SeedRecord(seed ident.Hash, keysEnded uint64) []byte {
	record := binary.BigEndian.AppendUint64(seed[:], keysEnded)
	return append(record, make([]byte, StreamSize-len(record))...)
}

// DecodeSeed decodes a SeedRecord, or gives zeros for none.
func DecodeSeed(record []byte) (seed ident.Hash, keysEnded uint64) {
	if len(record) < len(seed)+8 {
		return seed, 0
	}
	return ident.Hash(record), binary.BigEndian.Uint64(record[len(seed):])
}
