package reporter

import (
	"cmp"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

const (
	// A switch that has had no word for creditLasts has its resting credit again.
	creditLasts = 2 * time.Second
	// A table tries each home's line briefly, since one with room grants at once. Then it waits in each for leaveAfter, which doubles.
	// Meanwhile it goes in small reports.
	leaveAfter, leaveLimit = time.Second, 30 * time.Second
)

// credit is how many bytes of reports may be under way, by the word of from at some time. That may be a standby, while the carrier is dead.
type credit struct {
	bytes int
	from  ident.Member
	at    time.Time
}

// table is the state of the bulk that waits or is under way.
type table struct {
	// lender is the controller in whose line it waits for credit, until leaveAt, or 0. left counts the lines that it has left.
	lender  ident.Member
	leaveAt time.Time
	left    int
	// excused says that its last delay was put down to chance. The next is not.
	excused bool
	// byDatagrams lasts until that fails too, or nothing waits.
	byDatagrams bool
}

// granted takes a controller's credit. That counts if it is the carrier's while the switch waits, if it comes with a new
// receipt, or if there is none. A table goes to the lender that grants room for it. That ends no wait for a receipt.
func (c *courier) granted(now time.Time, from ident.Member, bytes int, withReceipt, owed, stale bool) {
	k := c.find(from)
	if k == nil {
		return
	}
	if k.working = !stale; bytes == 0 {
		k.strainedAt = now
	}
	if !stale {
		c.workingAt = now
	}
	switch {
	case from == c.table.lender && bytes > receipt.RestingCredit:
		c.setCarrier(now, from)
		if c.table.lender = 0; !owed {
			c.endWait()
		}
	case stale && c.tries == 0: // Its standbys most likely have the report, and their credit is what counts.
		return
	case from == c.carrier() && (c.waits() || withReceipt):
	case c.credit.bytes == 0 || withReceipt && c.credit.bytes <= receipt.RestingCredit:
		bytes = min(bytes, receipt.RestingCredit)
	default:
		return
	}
	c.credit = credit{bytes, from, now}
}

// queue chooses the lender if a table waits, and reports whether it has left another.
func (c *courier) queue(now time.Time, waits bool) bool {
	switch {
	case !waits:
		c.table.lender = 0
		return false
	case c.table.lender == 0:
		c.table.lender, c.table.left = c.carrier(), 0
	case !now.Before(c.table.leaveAt):
		c.table.lender, c.table.left = c.after(c.table.lender), c.table.left+1
	default:
		return false
	}
	if c.table.leaveAt = now.Add(RetryAfter); c.table.left >= c.homes {
		c.table.leaveAt = now.Add(doubled(leaveAfter, c.table.left-c.homes, leaveLimit))
	}
	return c.table.left > 0
}

// bulkIsLate takes a retry of bulk. One may be chance, but a lender must not keep a table by granting what it then drops.
// Once the controllers' answers leave no other cause, streams and datagrams take turns.
func (c *courier) bulkIsLate(now time.Time) {
	switch {
	case c.tries == 1:
		if c.table.excused = !c.table.excused; !c.table.excused {
			c.table.lender = 0
		}
	case c.reachesHonest() && !c.mayBeSlow(now) && !c.overloaded(now) && !c.strainedSince(now.Add(-patienceLimit)):
		c.table.byDatagrams = !c.table.byDatagrams
	}
}

// asked returns the controller that is told of the switch's backlog. At first that is whoever has withheld the credit.
func (c *courier) asked() ident.Member {
	if c.table.lender == 0 && c.credit.bytes == 0 && c.tries == 0 && c.find(c.credit.from) != nil {
		return c.credit.from
	}
	return cmp.Or(c.table.lender, c.carrier())
}

// strainedSince reports whether an honest controller has had no credit to give since some time.
func (c *courier) strainedSince(t time.Time) bool {
	return c.count(func(k *contact) bool { return k.strainedAt.After(t) }) >= c.homes
}
