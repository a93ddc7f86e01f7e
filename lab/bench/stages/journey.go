package main

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/history"
)

// The moments of a journey, in order.
const (
	signed = iota
	batched
	cut
	prepared
	locked
	final
	receipted
	moments
)

var momentNames = [moments]string{"signed", "batched", "cut", "prepared", "locked", "final", "receipt"}

// journey is when a report reached each moment, in microseconds.
type journey struct {
	at    [moments]int64
	home  string
	block *block
}

func (j *journey) took() int64 { return j.at[receipted] - j.at[signed] }

// block is when it was cut, and when each controller prepared it, saw its lock and held it as final.
type block struct {
	cut int64
	at  [moments]map[string]int64
}

// quorumAt returns when a quorum of n controllers had reached a moment, or 0.
func (b *block) quorumAt(moment, n int) int64 {
	times, quorum := slices.Sorted(maps.Values(b.at[moment])), (n+(n-1)/3+2)/2
	if len(times) < quorum {
		return 0
	}
	return times[quorum-1]
}

type pending struct {
	evidence.Position
	*journey
}

// record is what a history says of the load, and of the reports that were signed from time 0 on.
type record struct {
	// started is when the first switches began to boot, and loaded when each had its last receipt of the load.
	started     int64
	loaded      map[ident.Switch]int64
	zero        int64
	journeys    map[ident.Hash]*journey
	blocks      map[ident.Hash]*block
	waiting     map[ident.Switch][]pending
	controllers []string
}

func read(dir string) (*record, error) {
	files, err := history.Files(dir)
	if err != nil {
		return nil, err
	}
	r := &record{started: math.MaxInt64, loaded: map[ident.Switch]int64{}, journeys: map[ident.Hash]*journey{}, blocks: map[ident.Hash]*block{}, waiting: map[ident.Switch][]pending{}}
	for _, f := range files {
		if f.Role == history.Switches {
			loading, began := true, false
			err = cmp.Or(err, f.Scan(func(h *history.Record) error {
				switch stage := h.GetMilestone().GetStage(); {
				case stage == history.Stage_STAGE_STARTED:
					r.started = min(r.started, h.Time)
				case stage == history.Stage_STAGE_LOADED:
					loading = false
				case stage == history.Stage_STAGE_ZERO:
					r.zero, began = h.Time, true
				case began && h.Time >= r.zero:
					r.ofSwitch(h)
				case loading && h.GetReceipt() != nil:
					r.loaded[ident.Switch(h.GetReceipt().Switch)] = h.Time
				}
				return nil
			}))
		}
	}
	for _, f := range files {
		if f.Role == history.Controller {
			r.controllers = append(r.controllers, f.Name)
			err = cmp.Or(err, f.Scan(func(h *history.Record) error { r.ofController(f.Name, h); return nil }))
		}
	}
	r.controllers = slices.Compact(r.controllers)
	return r, err
}

func (r *record) ofSwitch(h *history.Record) {
	switch k := h.Kind.(type) {
	case *history.Record_Signed:
		if e, err := evidence.Parse(k.Signed.Entry); err == nil && e.Report != nil {
			j := &journey{at: [moments]int64{signed: h.Time}}
			r.journeys[e.ID], r.waiting[e.Report.Switch] = j, append(r.waiting[e.Report.Switch], pending{e.Report.Position, j})
		}
	case *history.Record_Power:
		delete(r.waiting, ident.Switch(k.Power.Switch))
	case *history.Record_Receipt:
		sw, saved := ident.Switch(k.Receipt.Switch), evidence.Position{Boot: k.Receipt.Boot, Seq: k.Receipt.Seq}
		r.waiting[sw] = slices.DeleteFunc(r.waiting[sw], func(p pending) bool {
			if p.Compare(saved) <= 0 {
				p.at[receipted] = h.Time
			}
			return p.at[receipted] != 0
		})
	}
}

func (r *record) ofController(name string, h *history.Record) {
	switch k := h.Kind.(type) {
	case *history.Record_Batch:
		r.each(k.Batch.Ids, func(j *journey) {
			if j.home == "" || h.Time < j.at[batched] {
				j.at[batched], j.home = h.Time, name
			}
		})
	case *history.Record_Block:
		b := r.block(ident.Sum(k.Block.Header))
		header, _ := cert.ParseHeader(k.Block.Header) // The controller has read it.
		b.cut = header.Time
		r.each(k.Block.Ids, func(j *journey) { j.block = b })
	case *history.Record_Vote:
		if k.Vote.Kind == cert.Prepare {
			r.block(ident.Hash(k.Vote.Block)).at[prepared][name] = h.Time
		}
	case *history.Record_Lock:
		if at := r.block(ident.Sum(k.Lock.Header)).at[locked]; at[name] == 0 {
			at[name] = h.Time
		}
	case *history.Record_Commit:
		r.block(ident.Sum(k.Commit.Header)).at[final][name] = h.Time
	}
}

func (r *record) each(ids []byte, visit func(*journey)) {
	for id := range slices.Chunk(ids, len(ident.Hash{})) {
		if j := r.journeys[ident.Hash(id)]; j != nil {
			visit(j)
		}
	}
}

func (r *record) block(hash ident.Hash) *block {
	if r.blocks[hash] == nil {
		r.blocks[hash] = &block{at: [moments]map[string]int64{prepared: {}, locked: {}, final: {}}}
	}
	return r.blocks[hash]
}

// whole returns the journeys that have an end, in the order of their signing. A block that had no quorum
// of its own at some moment was carried past it by a later one, so it counts as reaching it with the next moment.
func (r *record) whole() (list []*journey) {
	for _, j := range r.journeys {
		if j.block == nil || j.home == "" || j.at[receipted] == 0 {
			continue
		}
		b, n := j.block, len(r.controllers)
		j.at[cut], j.at[prepared], j.at[locked], j.at[final] = b.cut, b.quorumAt(prepared, n), b.quorumAt(locked, n), b.at[final][j.home]
		for m := final; m > cut; m-- {
			j.at[m] = min(cmp.Or(j.at[m], j.at[m+1]), j.at[m+1])
		}
		list = append(list, j)
	}
	slices.SortFunc(list, func(a, b *journey) int { return cmp.Compare(a.at[signed], b.at[signed]) })
	return list
}
