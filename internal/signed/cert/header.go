// Package cert defines what controllers sign, and checks it: block headers, votes, certificates and
// the line of rosters. It needs no history and no view, so switches and clients use it too.
package cert

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Header describes a block. It has one encoding, of HeaderSize bytes: the fields in order, big-endian.
type Header struct {
	Epoch, Term, Height uint64
	// Time is the proposer's clock in microseconds since 1970. It can fall only in a term's first block.
	Time int64
	// Closing counts the blocks since the one that ended the epoch. Such blocks are empty, repeat
	// that block's Time, Root and NextRoster, and serve only to prove it final.
	Closing uint32
	// Proposer leads Term; Incarnation is its own in the parent's view. Pardon is 0 in all but stored headers.
	Proposer            ident.Member
	Incarnation, Pardon uint64
	// Parent is the hash of the parent's header, and ParentRoot the root of the view that the
	// proposer checked the entries against.
	Parent, ParentRoot ident.Hash
	// Entries is the ListHash of the entries' ids.
	Entries ident.Hash
	// Opening is the hash of the block's opening, or zero if it has none.
	Opening ident.Hash
	// Root is the root of the view after the block.
	Root ident.Hash
	// NextRoster is the hash of the next epoch's roster if this epoch has ended, or else zero.
	NextRoster ident.Hash
}

// HeaderSize is the length of an encoded header.
const HeaderSize = 6*8 + 2*4 + 6*sha256.Size

// ParseHeader decodes a header.
func ParseHeader(b []byte) (Header, error) {
	var h Header
	if len(b) != HeaderSize {
		return h, fmt.Errorf("a block header has %d bytes, not %d", HeaderSize, len(b))
	}
	be := binary.BigEndian
	h.Epoch, h.Term, h.Height, h.Time = be.Uint64(b), be.Uint64(b[8:]), be.Uint64(b[16:]), int64(be.Uint64(b[24:]))
	h.Closing, h.Proposer = be.Uint32(b[32:]), ident.Member(be.Uint32(b[36:]))
	h.Incarnation, h.Pardon = be.Uint64(b[40:]), be.Uint64(b[48:])
	b = b[56:]
	for _, hash := range h.hashes() {
		b = b[copy(hash[:], b):]
	}
	if uint64(h.Closing) > h.Height {
		return Header{}, fmt.Errorf("block %d cannot be closing block %d", h.Height, h.Closing)
	}
	return h, nil
}

func (h *Header) hashes() [6]*ident.Hash {
	return [...]*ident.Hash{&h.Parent, &h.ParentRoot, &h.Entries, &h.Opening, &h.Root, &h.NextRoster}
}

// appendTo is written out because binary.Append would use reflection, on every vote and receipt.
func (h *Header) appendTo(b []byte) []byte {
	be := binary.BigEndian
	for _, n := range [...]uint64{h.Epoch, h.Term, h.Height, uint64(h.Time)} {
		b = be.AppendUint64(b, n)
	}
	b = be.AppendUint32(be.AppendUint32(b, h.Closing), uint32(h.Proposer))
	b = be.AppendUint64(be.AppendUint64(b, h.Incarnation), h.Pardon)
	for _, hash := range h.hashes() {
		b = append(b, hash[:]...)
	}
	return b
}

// Bytes encodes the header.
func (h *Header) Bytes() []byte { return h.appendTo(make([]byte, 0, HeaderSize)) }

// Hash returns the name of the block.
func (h *Header) Hash() ident.Hash { return ident.Sum(h.appendTo(make([]byte, 0, HeaderSize))) }

// Version returns the version whose root the header gives.
func (h *Header) Version() uint64 { return h.Height - uint64(h.Closing) }

// Mark returns the block's place in the order of locks.
func (h *Header) Mark() Mark { return Mark{h.Epoch, h.Term, h.Height} }

// Anchor returns the header that an epoch's first block descends from. It stands for the view that
// the epoch starts with, counts as a lock of term 0, and has no certificate of its own.
func Anchor(epoch, version uint64, time int64, root ident.Hash) Header {
	return Header{Epoch: epoch, Height: version, Time: time, Root: root}
}

// Mark orders locks and certificates.
type Mark struct{ Epoch, Term, Height uint64 }

// Compare orders marks by epoch, then term, then height.
func (m Mark) Compare(o Mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, o.Epoch), cmp.Compare(m.Term, o.Term), cmp.Compare(m.Height, o.Height))
}

// After reports whether m is higher than o.
func (m Mark) After(o Mark) bool { return m.Compare(o) > 0 }

// ListHash commits to a list of entry ids.
func ListHash(ids []ident.Hash) ident.Hash {
	h := sha256.New()
	for i := range ids {
		h.Write(ids[i][:])
	}
	return ident.Hash(h.Sum(nil))
}

// EntryIDs returns the ids of encoded entries: each is the hash of the entry's bytes.
func EntryIDs(entries [][]byte) []ident.Hash {
	ids := make([]ident.Hash, len(entries))
	for i, raw := range entries {
		ids[i] = ident.Sum(raw)
	}
	return ids
}
