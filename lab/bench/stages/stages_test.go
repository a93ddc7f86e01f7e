package main

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestAJourneyWaitsForTheQuorumAndForItsOwnHome(t *testing.T) {
	r := &record{journeys: map[ident.Hash]*journey{}, blocks: map[ident.Hash]*block{}, controllers: []string{"c1", "c2", "c3", "c4"}}
	b := r.block(ident.Hash{1})
	b.cut = 20
	b.at[prepared] = map[string]int64{"c1": 21, "c2": 25, "c3": 30, "c4": 90}
	b.at[locked] = map[string]int64{"c1": 40} // The others saw a later block's lock first.
	b.at[final] = map[string]int64{"c1": 45, "c2": 50}
	r.journeys[ident.Hash{2}] = &journey{at: [moments]int64{signed: 5, batched: 10, receipted: 55}, home: "c2", block: b}
	r.journeys[ident.Hash{3}] = &journey{at: [moments]int64{signed: 6, batched: 10}, home: "c2", block: b}
	if got, want := r.whole(), [moments]int64{5, 10, 20, 30, 50, 50, 55}; len(got) != 1 || got[0].at != want {
		t.Errorf("got %v; want one with %v", got, want)
	}
}

func TestABurstAndItsAftermathAreNotCalm(t *testing.T) {
	var all []*journey
	add := func(from, step int64, count int) {
		for i := range int64(count) {
			all = append(all, &journey{at: [moments]int64{signed: from + i*step}})
		}
	}
	add(0, 1000, 1000)
	add(2_000_000, 2, 4000)
	add(2_100_000, 1000, 1000)
	calm, bursts := split(all)
	during := func(j *journey) bool { return j.at[signed] >= 2_000_000 && j.at[signed] < 2_300_000 }
	if len(bursts) != 1 || len(bursts[0]) != 4000 || len(calm) != 1760 || slices.ContainsFunc(calm, during) {
		t.Errorf("%d bursts, and %d calm reports", len(bursts), len(calm))
	}
}
