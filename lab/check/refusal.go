package check

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// moment is a record, and when it was made.
type moment struct {
	time int64
	kind history.Field
	raw  history.Raw
}

// checkRefusals checks that no honest controller went on taking writes, and calling its answers fresh, once it had
// stopped committing or had fallen behind by more than the promise.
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
		fresh, committed, next := false, int64(0), 0
		for _, m := range moments {
			if fresh && m.time-committed > promise && !c.record.lying(f.Name, m.time) {
				c.violate(Refusal, "%s still took writes %d ms after its last commit", f.Name, (m.time-committed)/1000)
				fresh = false
			}
			if fresh && next < len(c.log) && c.log[next].saved < m.time-promise-clockSkew.Microseconds() && !c.record.lying(f.Name, m.time) {
				c.violate(Freshness, "%s called itself fresh without version %d, which was saved %d ms before", f.Name, c.log[next].version(), (m.time-c.log[next].saved)/1000)
				fresh = false
			}
			if m.kind == history.OfCommit {
				committed = m.time
				if b, err := c.record.header(c.record.decode(m.raw).GetCommit().GetHeader()); err == nil {
					next = c.index(b.version()) + 1
				}
			} else if was := fresh; m.kind == history.OfStatus {
				if fresh = c.record.decode(m.raw).GetStatus().GetFresh(); was && !fresh {
					c.count("times that a controller turned stale", 1)
				}
			}
		}
	}
}

// checkRejections checks that no honest controller called a report invalid that then committed. The switch would
// have turned to another home, and so hidden a controller that judges true signatures false.
func (c *checker) checkRejections() {
	c.record.each(history.Switches, func(_ *file, rec *history.Record) {
		r := rec.GetRefusal()
		if r.GetReason() != pb.RefusalReason_REFUSAL_REASON_INVALID.String() || c.record.hasLied(c.name(r.Member), rec.Time) {
			return
		}
		if s := c.model.streams[r.Switch]; s.boot > r.Boot || s.boot == r.Boot && s.seq >= r.Seq {
			c.violate(Refusal, "%s called report %d of boot %d of switch number %d invalid, but the log holds it", c.name(r.Member), r.Seq, r.Boot, r.Switch)
		}
	}, history.OfRefusal)
}
