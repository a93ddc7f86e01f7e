package check

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// clockSkew is how far the clocks of a drill's machines may differ.
const clockSkew = 5 * time.Millisecond

// answer is what the order of a reader's answers depends on.
type answer struct {
	asked, returned int64
	version         uint64
	raw             history.Raw
}

// checkReads checks the versions, the roots and the stale tags that readers were given.
func (c *checker) checkReads() {
	applied, reached := c.commitTimes()
	versions := sync.OnceValue(c.shownVersions)
	for _, f := range c.record.by(history.Readers) {
		readers := map[uint32][]answer{}
		for raw, rec := range c.record.of(f, history.OfRead) {
			read := rec.GetRead()
			if read == nil || read.Error != "" {
				continue
			}
			at := c.index(read.Version)
			if at < len(c.log) && len(read.Root) > 0 && hashOf(read.Root) != c.log[at].Root {
				c.violate(Equal, "%s names another root than the log's", describe(read))
			}
			if at < len(c.log) && rec.Time < reached[at]-clockSkew.Microseconds() {
				c.violate(Saved, "%s was given before any controller held that version as final", describe(read))
			}
			if next := at + 1; read.Linearizable {
				if c.count("linearizable answers", 1); read.Stale || next < len(c.log) && reached[next] < read.Asked-clockSkew.Microseconds() {
					c.violate(Freshness, "%s is not linearizable: a later version was final before it was asked", describe(read))
				}
			}
			if f.Name == history.MirrorReader {
				c.count("answers from a mirror", 1)
			}
			readers[read.Reader] = append(readers[read.Reader], answer{read.Asked, rec.Time, read.Version, raw})
			if !read.Stale {
				c.checkFresh(read, rec.Time, applied)
			} else if c.count("stale answers", 1); f.Name != history.MirrorReader {
				c.checkStale(read, rec.Time, versions())
			}
		}
		for _, answers := range readers {
			c.checkMonotonic(answers)
		}
	}
}

// commitTimes returns, in order, each moment at which a controller applied a certificate, and for each
// version when the first one reached it. Liars count, since a mirror may follow one.
func (c *checker) commitTimes() (applied, reached []int64) {
	reached = slices.Repeat([]int64{never}, len(c.log))
	c.record.each(history.Controller, func(_ *file, rec *history.Record) {
		if commit := rec.GetCommit(); commit != nil {
			applied = append(applied, rec.Time)
			if b, err := c.record.header(commit.Header); err == nil && c.final[b.hash] != nil && c.index(b.version()) < len(reached) {
				at := c.index(b.version())
				reached[at] = min(reached[at], rec.Time)
			}
		}
	}, history.OfCommit)
	slices.Sort(applied)
	for v := len(reached) - 2; v >= 0; v-- {
		reached[v] = min(reached[v], reached[v+1])
	}
	return applied, reached
}

// checkFresh checks that an answer with no stale tag misses nothing that was saved more than the
// promise before the question, and that the cluster was still committing.
func (c *checker) checkFresh(read *history.Read, returned int64, applied []int64) {
	c.count("fresh answers", 1)
	promise := c.model.plan.promise.Microseconds()
	if next := c.index(read.Version) + 1; next < len(c.log) && c.log[next].saved < read.Asked-promise {
		c.violate(Freshness, "%s is not tagged stale, but version %d was saved %d ms before it was asked",
			describe(read), c.log[next].version(), (read.Asked-c.log[next].saved)/1000)
		return
	}
	// The fifth more allows for the last records of a killed controller, which may be missing.
	since := read.Asked - promise - promise/5
	if i, _ := slices.BinarySearch(applied, since); i == len(applied) || applied[i] > returned {
		c.violate(Freshness, "%s is not tagged stale, but nothing had committed in the %d ms before it was asked",
			describe(read), (read.Asked-since)/1000)
	}
}

// checkMonotonic checks that a reader gave no version older than one that it had returned before.
func (c *checker) checkMonotonic(answers []answer) {
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Compare(a.returned, b.returned) })
	newest := make([]uint64, len(answers)+1)
	for i, a := range answers {
		newest[i+1] = max(newest[i], a.version)
	}
	for _, a := range answers {
		before := sort.Search(len(answers), func(i int) bool { return answers[i].returned >= a.asked })
		if a.version < newest[before] {
			c.violate(Monotonic, "%s came after the same reader had returned version %d", describe(c.record.decode(a.raw).GetRead()), newest[before])
		}
	}
}
