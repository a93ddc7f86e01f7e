//go:build linux

package main

import (
	"math"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

// story is two blocks with a report each, and what others claim of the second.
type story struct {
	second, rival cert.Header
	id            ident.Hash
	seq           uint64
	receipt       *history.Receipt
	read          *history.Read
}

func TestEachRuleCatchesItsFault(t *testing.T) {
	first := cert.Header{Epoch: 1, Term: 1, Height: 1, Parent: ident.Hash{9}, Root: ident.Hash{1}}
	second := cert.Header{Epoch: 1, Term: 1, Height: 2, Parent: first.Hash(), ParentRoot: first.Root, Root: ident.Hash{2}}
	one, two := ident.Hash{11}, ident.Hash{12}
	for rule, doctor := range map[string]func(*story){
		"":              func(*story) {},
		"agreement":     func(s *story) { s.rival.Term++ },
		"chain":         func(s *story) { s.second.ParentRoot[0]++ },
		"evidence":      func(s *story) { s.id[0]++ },
		"order":         func(s *story) { s.seq++ },
		"saved":         func(s *story) { s.receipt.Seq++ },
		"answer's root": func(s *story) { s.read.Root = first.Root[:] },
		"freshness":     func(s *story) { s.read.Version, s.read.Root = 1, first.Root[:] },
	} {
		s := story{
			second: second, rival: second, id: two, seq: 1,
			receipt: &history.Receipt{Boot: 1, Seq: 1, Version: 2, Root: second.Root[:]},
			read:    &history.Read{Asked: 600_000, Version: 2, Root: second.Root[:]},
		}
		doctor(&s)
		a := newAudit()
		a.signed[one] = report{Position: evidence.Position{Boot: 1}}
		a.signed[two] = report{Position: evidence.Position{Boot: 1, Seq: s.seq}}
		for _, kind := range []history.Kind{
			&history.Record_Block{Block: &history.Block{Header: first.Bytes(), Ids: one[:]}},
			&history.Record_Block{Block: &history.Block{Header: s.second.Bytes(), Ids: s.id[:]}},
			&history.Record_Commit{Commit: &history.Commit{Header: s.second.Bytes()}},
			&history.Record_Commit{Commit: &history.Commit{Header: s.rival.Bytes()}},
			&history.Record_Receipt{Receipt: s.receipt},
			&history.Record_Read{Read: s.read},
		} {
			a.add(&history.Record{Kind: kind})
		}
		a.advance(math.MaxInt64)
		if passed := a.conclude(); passed != (rule == "") || !passed && a.counts["VIOLATED "+rule] == 0 {
			t.Errorf("with a fault against %q: %v", rule, a.counts)
		}
	}
}
