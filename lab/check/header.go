package check

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

type hash = [sha256.Size]byte

// mark places a block in the order of locks.
type mark struct{ Epoch, Term, Height uint64 }

func (m mark) compare(o mark) int {
	return cmp.Or(cmp.Compare(m.Epoch, o.Epoch), cmp.Compare(m.Term, o.Term), cmp.Compare(m.Height, o.Height))
}

func (m mark) String() string {
	return fmt.Sprintf("block %d of term %d in epoch %d", m.Height, m.Term, m.Epoch)
}

// header is a block's header. It travels as its fields in order, big-endian.
type header struct {
	Mark                                                   mark
	Time                                                   int64
	Closing, Proposer                                      uint32
	Incarnation, Pardon                                    uint64
	Parent, ParentRoot, Entries, Opening, Root, NextRoster hash
}

func (h *header) version() uint64 { return h.Mark.Height - uint64(h.Closing) }

// block is a header, with its body if the history has that.
type block struct {
	header
	hash hash
	body *history.Block
	// cut is what a final block was made from, unless that is malformed.
	cut *cut
	// saved is when a party first held the block, or one after it, as final.
	saved int64
	// stored is when a controller first recorded it.
	stored int64
	// storings has each time that a controller did.
	storings []storing
}

func parseBlock(raw []byte) (*block, error) {
	b := &block{hash: sha256.Sum256(raw), saved: never}
	if n, err := binary.Decode(raw, binary.BigEndian, &b.header); err != nil || n != len(raw) {
		return nil, fmt.Errorf("%d bytes are not a block's header", len(raw))
	}
	return b, nil
}

// anchor returns the block that an epoch's first one descends from.
func anchor(epoch, version uint64, time int64, root hash) *block {
	h := header{Mark: mark{Epoch: epoch, Height: version}, Time: time, Root: root}
	raw, _ := binary.Append(nil, binary.BigEndian, h) // Its size is fixed.
	return &block{header: h, hash: sha256.Sum256(raw), saved: never}
}

// hashOf converts bytes from a record. Bytes of another length give a hash that names nothing.
func hashOf(b []byte) hash {
	if len(b) != sha256.Size {
		return sha256.Sum256(append([]byte("not a hash"), b...))
	}
	return hash(b)
}

// digestOf hashes numbers of 8 bytes each, and then a tail.
func digestOf(numbers []uint64, tail []byte) hash {
	raw := make([]byte, 0, 128)
	for _, n := range numbers {
		raw = binary.BigEndian.AppendUint64(raw, n)
	}
	return sha256.Sum256(append(raw, tail...))
}
