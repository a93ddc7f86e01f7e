package check

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// leastForgeries is how many made-up batches it takes to be sure that one was forged. The record of a
// true batch or two may be lost in a kill.
const leastForgeries = 3

// spell is the time for which a controller lies.
type spell struct {
	controller string
	since      int64
}

// checkAttribution checks that whoever got forged or replayed reports as far as a final cut was blamed for it. Every
// voter has checked those reports. A batch that a lie makes up is in nobody's record, which is how it is known.
func (c *checker) checkAttribution(recorded map[hash]*ownBatch) {
	forgeries := map[spell]int{}
	for _, b := range c.final {
		if b.cut == nil || b.Closing > 0 {
			continue
		}
		for _, named := range b.cut.Batches {
			if recorded[hashOf(named.GetDigest())] == nil {
				if s, forging := c.record.forging(c.name(named.GetOwner()), b.stored); forging {
					forgeries[s]++
				}
			}
		}
	}
	if maps.DeleteFunc(forgeries, func(_ spell, n int) bool { return n < leastForgeries }); len(forgeries) == 0 {
		return
	}
	blamed := c.lastBlamed()
	for s, n := range forgeries {
		if c.count("forged batches in final cuts", n); blamed[s.controller] < s.since {
			c.violate(Attribution, "final cuts name %d batches that %s forged, but no honest controller held that against it", n, s.controller)
		}
	}
}

// forging reports whether, at some time, a controller forged or replayed reports and made up no other batches.
func (r *record) forging(name string, at int64) (s spell, forging bool) {
	forges := []workload.LieKind{workload.Forge, workload.Replay}
	besides := []workload.LieKind{
		workload.Slow, workload.Creep, workload.Equivocate, workload.Mute, workload.BadRoute, workload.StaleRead, workload.BadSnapshot,
	}
	ended := r.lastFault(name, workload.Honest, at)
	for _, rec := range r.faults[name] {
		if rec.Time <= ended || rec.Time > at || workload.Action(rec.GetFault().Action) != workload.StartLie {
			continue
		}
		switch lie, _ := workload.ParseLie(rec.GetFault().Arg); {
		case slices.Contains(forges, lie.Kind) && !forging:
			s, forging = spell{name, rec.Time - clockSkew.Microseconds()}, true
		case !slices.Contains(forges, lie.Kind) && !slices.Contains(besides, lie.Kind):
			return s, false
		}
	}
	return s, forging
}

// lastBlamed returns when an honest controller last recorded an offence by each controller, or its conviction.
func (c *checker) lastBlamed() map[string]int64 {
	blamed := map[string]int64{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		members := rec.GetStatus().GetConvicted()
		if offence := rec.GetOffence(); offence != nil {
			members = []uint32{offence.Member}
		}
		for _, member := range members {
			if name := c.name(member); !c.record.lying(f.Name, rec.Time) {
				blamed[name] = max(blamed[name], rec.Time)
			}
		}
	}, history.OfOffence, history.OfStatus)
	return blamed
}
