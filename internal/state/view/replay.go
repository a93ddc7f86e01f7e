package view

import (
	"fmt"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// parseAhead is how many blocks are decoded before their turn: in a storm, about one write set.
const parseAhead = 128

// Replay applies a run of blocks that are known to be final, and so checks no
// signature. It hashes once, and fails unless that gives the last block's root.
func Replay(v *View, blocks []*pb.Block) (*View, error) {
	if len(blocks) == 0 {
		return v, nil
	}
	ed := v.edit(v.linksAtHand())
	ed.batch.HashLast()
	var last cert.Header
	for b := range parseBlocks(blocks) {
		if b.err != nil {
			return nil, fmt.Errorf("replay block %d: %w", b.header.Height, b.err)
		}
		ed.Expect(slices.Values(b.entries))
		for i, e := range b.entries {
			if err := ed.Apply(e, b.header.Time); err != nil {
				return nil, fmt.Errorf("replay block %d, entry %d: %w", b.header.Height, i+1, err)
			}
		}
		last = b.header
	}
	next := ed.Finish(last.Version(), last.Time)
	if next.Root() != last.Root {
		return nil, fmt.Errorf("replay from version %d to block %d gives root %s, not %s", v.version, last.Height, next.Root(), last.Root)
	}
	return next, nil
}

type parsedBlock struct {
	header  cert.Header
	entries []*evidence.Entry
	err     error
}

func parseBlock(b *pb.Block) (p parsedBlock) {
	if p.header, p.err = cert.ParseHeader(b.GetHeader()); p.err != nil {
		return p
	}
	p.entries = make([]*evidence.Entry, len(b.GetEntries()))
	for i, parsed := range evidence.ParseAll(b.GetEntries()) {
		if p.entries[i], p.err = parsed.Entry, parsed.Err; p.err == nil {
			p.err = parsed.Entry.Rules().Check() // What follows later rules may not parse.
		}
		if p.err != nil {
			break
		}
	}
	return p
}

// parseBlocks yields the blocks in order. It decodes a long run on other cores.
func parseBlocks(blocks []*pb.Block) iter.Seq[parsedBlock] {
	return func(yield func(parsedBlock) bool) {
		var ahead []chan parsedBlock
		for i, b := range blocks {
			var p parsedBlock
			if len(ahead) > 0 {
				p, ahead = <-ahead[0], ahead[1:]
			} else {
				p = parseBlock(b)
			}
			for next := i + 1 + len(ahead); next < len(blocks) && len(ahead) < parseAhead; next++ {
				done := make(chan parsedBlock, 1)
				ahead = append(ahead, done)
				go func() { done <- parseBlock(blocks[next]) }()
			}
			if !yield(p) {
				return
			}
		}
	}
}
