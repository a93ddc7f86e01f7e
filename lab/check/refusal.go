package check

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
)

// moment is a record, and when it was made.
type moment struct {
	time int64
	kind history.Field
	raw  history.Raw
}

// checkRefusals checks that no honest controller went on taking writes once it had stopped committing.
func (c *checker) checkRefusals() {
	promise := c.model.plan.promise.Microseconds()
	for _, f := range c.record.by(history.Controller) {
		// A stop is left out. It is recorded once the disk is closed, which may be long after the last write.
		var moments []moment
		for kind, raw := range f.Records(history.OfVote, history.OfLock, history.OfCommit, history.OfEpoch, history.OfStatus, history.OfBatch) {
			time, _ := raw.Peek()
			moments = append(moments, moment{time, kind, raw})
		}
		// A controller that wakes from a pause records afterwards when it had turned stale.
		slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(a.time, b.time) })
		fresh, committed := false, int64(0)
		for _, m := range moments {
			if fresh && m.time-committed > promise && !c.record.lying(f.Name, m.time) {
				c.violate(Refusal, "%s still took writes %d ms after its last commit", f.Name, (m.time-committed)/1000)
				fresh = false
			}
			if m.kind == history.OfCommit {
				committed = m.time
			} else if was := fresh; m.kind == history.OfStatus {
				if fresh = c.record.decode(m.raw).GetStatus().GetFresh(); was && !fresh {
					c.count("times that a controller turned stale", 1)
				}
			}
		}
	}
}
