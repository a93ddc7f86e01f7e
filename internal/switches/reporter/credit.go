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

// granted takes a controller's credit. That counts if it is the carrier's while the switch waits, if it comes with a new
// receipt, or if there is none. A table goes to the lender that grants room for it. That ends no wait for a receipt.
func (c *courier) granted(now time.Time, from ident.Member, credit int, withReceipt, owed, stale bool) {
	k := c.find(from)
	if k == nil {
		return
	}
	if k.working = !stale; credit == 0 {
		k.strainedAt = now
	}
	if !stale {
		c.workingAt = now
	}
	switch {
	case from == c.lender && credit > receipt.RestingCredit:
		c.setCarrier(now, from)
		if c.lender = 0; !owed {
			c.endWait()
		}
	case stale && c.tries == 0: // Its standbys most likely have the report, and their credit is what counts.
		return
	case from == c.carrier() && (c.waits() || withReceipt):
	case c.credit == 0 || withReceipt && c.credit <= receipt.RestingCredit:
		credit = min(credit, receipt.RestingCredit)
	default:
		return
	}
	c.credit, c.creditAt, c.creditor = credit, now, from
}

// queue chooses the lender if a table waits, and reports whether it has left another.
func (c *courier) queue(now time.Time, table bool) bool {
	switch {
	case !table:
		c.lender = 0
		return false
	case c.lender == 0:
		c.lender, c.left = c.carrier(), 0
	case !now.Before(c.leaveAt):
		c.lender, c.left = c.after(c.lender), c.left+1
	default:
		return false
	}
	if c.leaveAt = now.Add(RetryAfter); c.left >= c.homes {
		c.leaveAt = now.Add(doubled(leaveAfter, c.left-c.homes, leaveLimit))
	}
	return c.left > 0
}

// bulkIsLate takes a retry of bulk. One may be chance, but a lender must not keep a table by granting what it then drops.
// Once the controllers' answers leave no other cause, streams and datagrams take turns.
func (c *courier) bulkIsLate(now time.Time) {
	switch {
	case c.tries == 1:
		if c.excused = !c.excused; !c.excused {
			c.lender = 0
		}
	case c.reachesHonest() && !c.mayBeSlow(now) && !c.overloaded(now) && !c.strainedSince(now.Add(-patienceLimit)):
		c.bulkByDatagrams = !c.bulkByDatagrams
	}
}

// asked returns the controller that is told of the switch's backlog. At first that is whoever has withheld the credit.
func (c *courier) asked() ident.Member {
	if c.lender == 0 && c.credit == 0 && c.tries == 0 && c.find(c.creditor) != nil {
		return c.creditor
	}
	return cmp.Or(c.lender, c.carrier())
}

// strainedSince reports whether an honest controller has had no credit to give since some time.
func (c *courier) strainedSince(t time.Time) bool {
	return c.count(func(k *contact) bool { return k.strainedAt.After(t) }) >= c.homes
}
