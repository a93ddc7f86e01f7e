//go:build linux

package main

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

type report struct {
	sw uint32
	evidence.Position
}

type logged struct {
	boot         uint64
	seq, version uint32
}

type version struct {
	hash, root ident.Hash
	saved      int64
}

// audit holds a history to those of the checker's rules that need no model of the network.
type audit struct {
	signed  map[ident.Hash]report
	blocks  map[ident.Hash]*history.Block
	final   map[uint64]*version
	streams map[uint32][]logged
	applied uint64
	claims  []*history.Record
	counts  map[string]int
	failed  bool
}

func newAudit() *audit {
	return &audit{
		signed: map[ident.Hash]report{}, blocks: map[ident.Hash]*history.Block{}, final: map[uint64]*version{},
		streams: map[uint32][]logged{}, counts: map[string]int{},
	}
}

func (a *audit) expect(holds bool, rule string, about any) {
	if a.counts[rule]++; !holds {
		a.failed = true
		if a.counts["VIOLATED "+rule]++; a.counts["VIOLATED "+rule] <= 10 {
			fmt.Println("VIOLATED", rule, about)
		}
	}
}

func (a *audit) add(r *history.Record) (signed report) {
	switch kind := r.Kind.(type) {
	case *history.Record_Signed:
		e, err := evidence.Parse(kind.Signed.Entry)
		if a.expect(err == nil, "parsed", err); err == nil {
			signed = report{uint32(e.Report.Switch), e.Report.Position}
			a.signed[e.ID] = signed
		}
	case *history.Record_Block:
		if h, _ := cert.ParseHeader(kind.Block.Header); h.Height > a.applied {
			a.blocks[ident.Sum(kind.Block.Header)] = kind.Block
		}
	case *history.Record_Commit, *history.Record_Receipt:
		a.claims = append(a.claims, r)
	case *history.Record_Read:
		if kind.Read.Error == "" {
			a.claims = append(a.claims, r)
		}
	}
	return signed
}

// commit makes a block and its ancestors final.
func (a *audit) commit(header []byte, at int64) {
	for header != nil {
		h, _ := cert.ParseHeader(header)
		if h.Closing == 0 && h.Parent != (ident.Hash{}) {
			if v := a.final[h.Height]; v != nil {
				a.expect(v.hash == ident.Sum(header), "agreement", h.Height)
				v.saved = min(v.saved, at)
				return
			}
			a.final[h.Height] = &version{ident.Sum(header), h.Root, at}
		}
		header = a.blocks[h.Parent].GetHeader()
	}
}

// advance checks all that was claimed before a time.
func (a *audit) advance(until int64) {
	for _, r := range a.claims {
		if r.Time < until {
			a.commit(r.GetCommit().GetHeader(), r.Time)
		}
	}
	for v := a.final[a.applied+1]; v != nil && a.blocks[v.hash] != nil; v = a.final[a.applied+1] {
		a.apply(a.blocks[v.hash])
		delete(a.blocks, v.hash)
	}
	a.claims = slices.DeleteFunc(a.claims, func(r *history.Record) bool {
		if r.Time >= until {
			return false
		}
		if c := r.GetReceipt(); c != nil {
			s, v := a.streams[c.Switch], a.final[c.Version]
			i := sort.Search(len(s), func(i int) bool { return uint64(s[i].version) > c.Version }) - 1
			a.expect(v != nil && bytes.Equal(v.root[:], c.Root) && i >= 0 && s[i].boot == c.Boot && uint64(s[i].seq) == c.Seq, "saved", r)
		}
		if c := r.GetRead(); c != nil {
			v, next := a.final[c.Version], a.final[c.Version+1]
			a.expect(v != nil && bytes.Equal(v.root[:], c.Root), "answer's root", r)
			a.expect(c.Stale || next == nil || next.saved >= c.Asked-500_000, "freshness", r)
		}
		return true
	})
}

func (a *audit) apply(b *history.Block) {
	if h, _ := cert.ParseHeader(b.Header); a.applied > 0 {
		a.expect(h.ParentRoot == a.final[a.applied].root, "chain", h.Height)
	}
	a.applied++
	for id := range slices.Chunk(b.Ids, len(ident.Hash{})) {
		r, known := a.signed[ident.Hash(id)]
		a.expect(known || slices.ContainsFunc(b.Others, func(e []byte) bool { return ident.Sum(e) == ident.Hash(id) }), "evidence", a.applied)
		if !known {
			continue
		}
		delete(a.signed, ident.Hash(id))
		var last logged
		if s := a.streams[r.sw]; len(s) > 0 {
			last = s[len(s)-1]
		}
		a.expect(r.Boot > last.boot && r.Seq == 0 || r.Boot == last.boot && r.Seq == uint64(last.seq)+1, "order", r)
		a.streams[r.sw] = append(a.streams[r.sw], logged{r.Boot, uint32(r.Seq), uint32(a.applied)})
	}
}

func (a *audit) conclude() (passed bool) {
	fmt.Println("versions", a.applied, "signed and never logged", len(a.signed))
	fmt.Println(a.counts)
	return a.applied > 0 && !a.failed
}
