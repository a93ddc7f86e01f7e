package durable

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Place is where a final block stands in the log.
type Place struct{ Epoch, Height uint64 }

// Compare orders places by epoch and then height.
func (p Place) Compare(o Place) int {
	return Compare(&cert.Header{Epoch: p.Epoch, Height: p.Height}, &cert.Header{Epoch: o.Epoch, Height: o.Height})
}

// Place returns where the head stands.
func (h Head) Place() Place { return Place{h.Header.Epoch, h.Header.Height} }

// Final is a final block.
type Final struct {
	Place
	Block *pb.Block
	// Certificate is nil if the block became final through a descendant.
	Certificate *pb.Certificate
}

// Finals places the blocks that end in the head.
func (h Head) Finals(blocks []*pb.Block) []Final {
	finals := make([]Final, len(blocks))
	for i, b := range blocks {
		finals[i] = Final{Place: Place{h.Header.Epoch, h.Header.Height - uint64(len(blocks)-1-i)}, Block: b}
	}
	if len(finals) > 0 {
		finals[len(finals)-1].Certificate = h.Certificate
	}
	return finals
}

// FinalsIn returns the blocks that a controller's own records show to be final, in order. There may be gaps.
func FinalsIn(records []*pb.Record) []Final {
	pool, commits := Pool{}, map[ident.Hash]*pb.Certificate{}
	for _, r := range records {
		if b := r.GetBlock(); b != nil {
			_ = pool.Add(b) // Fold reports a malformed header.
		}
		for _, c := range []*pb.Certificate{r.GetCommit(), r.GetLock(), r.GetEpoch().GetCertificate()} {
			if c.GetKind() == cert.Commit {
				commits[ident.Sum(c.Header)] = c
			}
		}
	}
	var finals []Final
	for hash := range commits {
		for b, held := pool[hash]; held; b, held = pool[hash] {
			finals = append(finals, Final{Place{b.header.Epoch, b.header.Height}, b.block, commits[hash]})
			delete(pool, hash)
			hash = b.header.Parent
		}
	}
	slices.SortFunc(finals, func(a, b Final) int { return a.Compare(b.Place) })
	return finals
}
