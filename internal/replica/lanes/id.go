package lanes

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Position is a place in a lane. The zero Position is its start.
type Position struct {
	// Count is the number of batches so far, and End the sum of their lengths.
	Count, End uint64
	// Link names them all, so that each batch has one predecessor however its owner forks the lane.
	Link ident.Hash
}

// ID names a batch and its place.
type ID struct {
	Owner  ident.Member
	From   Position
	Length evidence.Work
	Digest ident.Hash
}

// IDSize is the length of an encoded ID.
const IDSize = 4 + 8 + 8 + 4 + 2*sha256.Size

// To returns the position after the batch.
func (id *ID) To() Position {
	return Position{id.From.Count + 1, id.end(), evidence.Chain(id.From.Link, id.Digest)}
}

func (id *ID) end() uint64 { return id.From.End + uint64(id.Length) }

// within reports whether the batch lies in the first of so many parts of the window after a position.
func (id *ID) within(final Position, parts uint64) bool {
	return id.reaches(final, WindowBatches/parts, Window/evidence.Work(parts))
}

// reaches reports whether the batch lies within that many batches, and that length, of a position.
func (id *ID) reaches(final Position, batches uint64, length evidence.Work) bool {
	return id.From.Count-final.Count < batches && id.end()-final.End <= uint64(length)
}

// compare orders one lane's ids, with those that follow the same position side by side.
func (id *ID) compare(o *ID) int {
	if c := id.From.compare(&o.From); c != 0 {
		return c
	}
	return cmp.Or(bytes.Compare(id.Digest[:], o.Digest[:]), cmp.Compare(id.Length, o.Length))
}

func (p *Position) compare(o *Position) int {
	if p.Count != o.Count {
		return cmp.Compare(p.Count, o.Count)
	}
	return cmp.Or(bytes.Compare(p.Link[:], o.Link[:]), cmp.Compare(p.End, o.End))
}

// Append encodes the id.
func (id *ID) Append(b []byte) []byte {
	be := binary.BigEndian
	b = be.AppendUint64(be.AppendUint64(be.AppendUint32(b, uint32(id.Owner)), id.From.Count+1), id.end())
	return append(append(be.AppendUint32(b, uint32(id.Length)), id.From.Link[:]...), id.Digest[:]...)
}

var errID = errors.New("malformed id of a batch")

func parseID(b []byte) (ID, error) {
	if len(b) != IDSize {
		return ID{}, errID
	}
	be := binary.BigEndian
	count, end, length := be.Uint64(b[4:]), be.Uint64(b[12:]), be.Uint32(b[20:])
	if count == 0 || end < uint64(length) || !validLength(length) {
		return ID{}, errID
	}
	from := Position{count - 1, end - uint64(length), ident.Hash(b[24:])}
	return ID{ident.Member(be.Uint32(b)), from, evidence.Work(length), ident.Hash(b[24+sha256.Size:])}, nil
}

func validLength(length uint32) bool {
	return length >= uint32(MinLength) && length <= uint32(BlockLength)
}

// ParseIDs decodes ids that lie one after another.
func ParseIDs(b []byte) (ids []ID, err error) {
	err = eachID(b, func(id ID) { ids = append(ids, id) })
	return ids, err
}

func eachID(b []byte, take func(ID)) error {
	for encoded := range slices.Chunk(b, IDSize) {
		id, err := parseID(encoded)
		if err != nil {
			return err
		}
		take(id)
	}
	return nil
}

func appendIDs(b []byte, ids []ID) []byte {
	for i := range ids {
		b = ids[i].Append(b)
	}
	return b
}

// Digest names a batch's content and declared length, wherever it is put in a lane. It covers the
// signature, so that nobody who passes the batch on can spoil a proof against its owner.
func Digest(b *pb.Batch, length evidence.Work) ident.Hash {
	h, be := sha256.New(), binary.BigEndian
	head := make([]byte, 0, 160)
	for _, n := range [...]uint64{uint64(b.Member), uint64(length), b.Version, b.Stamp.GetIncarnation(), b.Stamp.GetPardon()} {
		head = be.AppendUint64(head, n)
	}
	h.Write(append(append(head, b.Root...), b.Signature...))
	for _, entry := range b.Entries {
		h.Write(be.AppendUint32(head[:0], uint32(len(entry))))
		h.Write(entry)
	}
	return ident.Hash(h.Sum(head[:0]))
}

// checkBatch checks that a batch is the one that an id names, and no larger than its length allows.
// Whether that length also covers its work shows only when it is parsed.
func checkBatch(id *ID, b *pb.Batch) error {
	size := 0
	for _, entry := range b.Entries {
		size += len(entry)
	}
	switch {
	case len(b.Root) != sha256.Size || len(b.Signature) != keys.SignatureSize:
		return errors.New("malformed batch")
	case len(b.Entries) > int(id.Length/MinLength) || size > int(id.Length)*BytesPerWork:
		return fmt.Errorf("a batch of length %d has %d entries and %d bytes", id.Length, len(b.Entries), size)
	case ident.Member(b.Member) != id.Owner || Digest(b, id.Length) != id.Digest:
		return errors.New("a batch does not match its id")
	}
	return nil
}

// bare returns just the part of a batch that its digest covers.
func bare(b *pb.Batch) *pb.Batch {
	stamp := &pb.Stamp{Incarnation: b.Stamp.GetIncarnation(), Pardon: b.Stamp.GetPardon()}
	return &pb.Batch{Member: b.Member, Version: b.Version, Root: b.Root, Stamp: stamp, Entries: b.Entries, Signature: b.Signature}
}
