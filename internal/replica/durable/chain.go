package durable

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Pool is a set of blocks, by hash.
type Pool map[ident.Hash]pooled

type pooled struct {
	block  *pb.Block
	header cert.Header
}

// Add puts a block in the pool. It checks nothing but the header's form.
func (p Pool) Add(b *pb.Block) error {
	h, err := cert.ParseHeader(b.GetHeader())
	if err == nil {
		p[ident.Sum(b.Header)] = pooled{b, h}
	}
	return err
}

// PoolOf returns a pool of blocks that a controller has checked.
func PoolOf(blocks []*pb.Block) Pool {
	p := Pool{}
	for _, b := range blocks {
		_ = p.Add(b) // Their headers have been parsed before.
	}
	return p
}

// Reach returns the version that a verified certificate makes final, and the blocks that lead to it from
// a head. They are nil if the pool does not hold them all, or there is no certificate.
func (p Pool) Reach(from Head, c *pb.Certificate) (Head, []*pb.Block) {
	to, blocks := p.replay(from, ident.Sum(c.GetHeader()))
	to.Certificate = c
	return to, blocks
}

func (p Pool) replay(from Head, to ident.Hash) (Head, []*pb.Block) {
	if blocks, whole := p.Chain(&from.Header, to); whole && blocks != nil {
		if v, err := view.Replay(from.View, blocks); err == nil {
			return Head{View: v, Header: p[to].header}, blocks
		}
	}
	return Head{}, nil
}

// Enter is Head.Enter, but also tries the blocks above the head. A recovery may start from one that was only locked.
func (p Pool) Enter(h Head, l *cert.Lineage) Head {
	anchor, _ := l.Anchor()
	h = h.Enter(l)
	for hash, b := range p {
		if h.Header.Epoch >= anchor.Epoch {
			break
		}
		if !recoveredFrom(l, &b.header) {
			continue
		}
		if locked, blocks := p.replay(h, hash); blocks != nil {
			if entered := locked.Enter(l); entered.Header == anchor {
				h = entered
			}
		}
	}
	return h
}

// Chain returns the blocks after from, up to the one with the hash to. If they
// are not all in the pool, it returns false and those nearest to the end.
func (p Pool) Chain(from *cert.Header, to ident.Hash) (blocks []*pb.Block, whole bool) {
	start := from.Hash()
	for to != start {
		b, ok := p[to]
		if !ok {
			break
		}
		blocks, to = append(blocks, b.block), b.header.Parent
	}
	slices.Reverse(blocks)
	return blocks, to == start
}

// above lists the blocks that are higher than head, by height.
func (p Pool) above(head *cert.Header) []*pb.Block {
	maps.DeleteFunc(p, func(_ ident.Hash, b pooled) bool { return Compare(&b.header, head) <= 0 })
	var blocks []*pb.Block
	for _, b := range slices.SortedFunc(maps.Values(p), func(a, b pooled) int {
		return cmp.Or(Compare(&a.header, &b.header), bytes.Compare(a.block.Header, b.block.Header))
	}) {
		blocks = append(blocks, b.block)
	}
	return blocks
}

// CheckBody checks that a block's entries and opening are those that its header, h, commits to.
func CheckBody(b *pb.Block, h *cert.Header) error {
	var opening ident.Hash
	if len(b.Opening) > 0 {
		opening = ident.Sum(b.Opening)
	}
	if opening != h.Opening || cert.ListHash(cert.EntryIDs(b.Entries)) != h.Entries {
		return errors.New("a block's content does not match its header")
	}
	return nil
}
