package check

import (
	"fmt"
	"math"
	"sort"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// backoff is how long after a cut's end TCP may still keep a reader from a controller.
const backoff = 2 * time.Second

// shown is a version that a controller gave its readers, and since when. To hold it as final is not enough: a controller
// shows nothing that is not on its disk, however long that takes.
type shown struct {
	since   int64
	version uint64
}

// shownVersions returns each controller's versions, in order of time.
func (c *checker) shownVersions() map[string][]shown {
	all := map[string][]shown{}
	c.record.each(history.Controller, func(f *file, rec *history.Record) {
		all[f.Name] = append(all[f.Name], shown{rec.Time, rec.GetShown().GetVersion()})
	}, history.OfShown)
	return all
}

// checkStale checks that a stale answer is no older than what each controller in reach showed the
// promise before the question, if there were enough of those to sign an answer.
func (c *checker) checkStale(read *history.Read, returned int64, versions map[string][]shown) {
	from := read.Asked - c.model.plan.promise.Microseconds()
	inReach, least := 0, uint64(math.MaxUint64)
	for name, list := range versions {
		i := sort.Search(len(list), func(i int) bool { return list[i].since > from })
		if i > 0 && c.record.sound(name, from, returned) && list[i-1].since > c.record.lastFault(name, workload.Restart, from) {
			inReach, least = inReach+1, min(least, list[i-1].version)
		}
	}
	if inReach <= (len(c.model.plan.roster.Members)-1)/3 {
		return
	}
	if c.count("stale answers with a known best", 1); read.Version < least {
		c.violate(Staleness, "%s is stale, but the %d honest controllers in reach had all shown version %d since before it was asked; "+readSpan,
			describe(read), inReach, least, (returned-read.Asked)/1000, read.Asked)
	}
}

const readSpan = "it took %d ms from Unix time %d µs"

// StaleSpan returns when the read was under way, if a violation is of the rule on stale answers. A stall of the machine can break that rule.
func StaleSpan(violation string) (from, to time.Time, is bool) {
	_, span, _ := strings.Cut(violation, "; ")
	var took, asked int64
	if _, err := fmt.Sscanf(span, readSpan, &took, &asked); err != nil || !strings.HasPrefix(violation, string(Staleness)+": ") {
		return from, to, false
	}
	return time.UnixMicro(asked), time.UnixMicro(asked + 1000*took), true
}

// sound reports whether a controller was under no fault from one time to another, nor just out of a cut.
func (r *record) sound(name string, from, to int64) bool {
	if healed := r.lastFault(name, workload.Heal, to); healed >= 0 && from-healed < backoff.Microseconds() {
		return false
	}
	var condition workload.Condition
	for _, rec := range r.faults[name] {
		if rec.Time > from && rec.Time <= to {
			return false
		} else if rec.Time <= from {
			condition.Apply(workload.Action(rec.GetFault().Action))
		}
	}
	return condition == workload.Condition{}
}
