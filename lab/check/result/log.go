package result

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/check/ledger"
)

// finalLog is the blocks that became final, in order.
type finalLog struct {
	blocks []*finalBlock
	// tally counts the reports that had become final, at each moment when some did.
	tally []tally
}

type tally struct {
	at      time.Duration
	reports int
}

// reportsBy counts the reports that became final before a time.
func (log *finalLog) reportsBy(at time.Duration) int {
	if i := sort.Search(len(log.tally), func(i int) bool { return log.tally[i].at >= at }); i > 0 {
		return log.tally[i-1].reports
	}
	return 0
}

type finalBlock struct {
	cert.Header
	// final is when the first controller held it as final.
	final time.Duration
	// oldest is when the oldest of its reports was signed, or ledger.Never if it has none.
	oldest  time.Duration
	reports int
}

func (rec *records) finalLog() *finalLog {
	signed := 0
	for _, stream := range rec.switches {
		signed += len(stream)
	}
	log, holder := new(finalLog), make(map[ident.Hash]*finalBlock, signed)
	// A recovery may go on from a block that was only locked.
	for kept, at := range rec.recoveries {
		if lock, ok := rec.locks[kept]; ok {
			keepFirst(rec.commits, lock.Hash(), at)
		}
	}
	seen := map[ident.Hash]bool{}
	byTime := slices.SortedFunc(maps.Keys(rec.commits), func(a, b ident.Hash) int { return cmp.Compare(rec.commits[a], rec.commits[b]) })
	for _, hash := range byTime {
		final := rec.at(rec.commits[hash])
		for rec.blocks[hash] != nil && !seen[hash] {
			header, _ := cert.ParseHeader(rec.blocks[hash].Header) // checked on loading
			block := &finalBlock{Header: header, final: final, oldest: ledger.Never}
			for ids := rec.blocks[hash].Ids; len(ids) >= len(hash); ids = ids[len(hash):] {
				holder[ident.Hash(ids)] = block
			}
			log.blocks, seen[hash], hash = append(log.blocks, block), true, header.Parent
		}
	}
	theftBefore := rec.theftsBy(holder)
	for _, stream := range rec.switches {
		for _, s := range stream {
			if block := holder[s.id]; block != nil {
				s.logged, block.oldest, block.reports = true, min(block.oldest, rec.at(s.signed)), block.reports+1
				s.theft = theftBefore(block)
			}
		}
	}
	reports := 0
	for _, b := range log.blocks { // They are still in order of time.
		reports += b.reports
		log.tally = append(log.tally, tally{b.final, reports})
	}
	slices.SortFunc(log.blocks, func(a, b *finalBlock) int { return a.Mark().Compare(b.Mark()) })
	return log
}

// theftsBy returns a function that gives the newest boot that a thief had put in the log before a block.
func (rec *records) theftsBy(holder map[ident.Hash]*finalBlock) func(*finalBlock) ledger.Boot {
	logged := slices.DeleteFunc(slices.Collect(maps.Keys(rec.thefts)), func(id ident.Hash) bool { return holder[id] == nil })
	slices.SortFunc(logged, func(a, b ident.Hash) int { return cmp.Compare(rec.thefts[a].Number, rec.thefts[b].Number) })
	return func(b *finalBlock) ledger.Boot {
		i, _ := slices.BinarySearchFunc(logged, b, func(id ident.Hash, b *finalBlock) int { return holder[id].Mark().Compare(b.Mark()) })
		if i == 0 {
			return ledger.Boot{}
		}
		return rec.thefts[logged[i-1]]
	}
}

// measureLog finds the changes of leader, and the longest time in which reports waited and none
// became final.
func (r *Result) measureLog(log *finalLog, rec *records) {
	for i, b := range log.blocks {
		if i == 0 || b.final < 0 {
			continue
		}
		if before := log.blocks[i-1]; b.Proposer != before.Proposer || b.Epoch == before.Epoch && b.Term != before.Term {
			r.LeaderChanges++
			r.Marks = append(r.Marks, Mark{At: b.final, Text: fmt.Sprintf("%s leads term %d", rec.names[b.Proposer], b.Term)})
		}
	}
	carriers := slices.DeleteFunc(slices.Clone(log.blocks), func(b *finalBlock) bool { return b.oldest == ledger.Never })
	waitingSince := ledger.Never
	for i := len(carriers) - 1; i > 0; i-- {
		waitingSince = min(waitingSince, carriers[i].oldest)
		r.LongestGapMS = max(r.LongestGapMS, millis(carriers[i].final-max(carriers[i-1].final, waitingSince, 0)))
	}
}
