package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

const (
	// RetryAfter is the timer's first wait. The standbys make up for a carrier that is dead or drops a report, so the timer is
	// for a receipt that is lost or withheld. It outlasts the commits of most bursts, and leaves half of the promise for the second try.
	RetryAfter = 240 * time.Millisecond
	// Later waits double from retryAgain, and are cut by up to a quarter at random. In an outage they stop at retryLimit, as the
	// controllers have nothing else to do. While those are at work and only slow, they go on to patienceLimit.
	retryAgain, retryLimit, patienceLimit = 280 * time.Millisecond, 800 * time.Millisecond, 6400 * time.Millisecond
	// In an outage, a carrier that answers stays for stayFor retries. Each that has had the place will submit the reports.
	stayFor = 8
)

func (c *courier) waits() bool { return c.errand == waiting }

// overdue reports whether a retry has failed to end the wait.
func (c *courier) overdue() bool { return c.waits() && c.tries > 1 }

// endWait stops the timer. A switch that only its neighbours have served goes on looking for a controller.
func (c *courier) endWait() {
	if c.errand, c.tries, c.retryAt = resting, 0, (time.Time{}); c.unheard > 0 {
		c.errand = probing
	}
}

// tick reports whether the timer has run out. The next controller is then the carrier of a switch that waits, unless the
// standbys have what it waits for. Reports that went by two lanes would wait for each other.
func (c *courier) tick(now time.Time, stoodBy bool) (retry bool) {
	if !c.waits() && now.Sub(c.credit.at) > creditLasts {
		c.credit.bytes = receipt.RestingCredit
	}
	if c.substitute != 0 && c.tries == 0 && c.inReach(c.homes) > 0 && now.After(c.returnAt) {
		c.substitute = 0
	}
	if c.retryAt.IsZero() || now.Before(c.retryAt) {
		return false
	}
	if c.retryAt, c.tries = (time.Time{}), c.tries+1; c.tries > 1 || !stoodBy { // A report's first retry asks for no answer.
		c.unheard++
	}
	carrier := c.find(c.carrier())
	outage := c.tries > c.homes && !slices.ContainsFunc(c.all, func(k contact) bool { return k.working })
	if c.waits() && (!outage || c.tries%stayFor == 0) {
		inLine := carrier.quiet(now) && (stoodBy || c.tries == 1 || c.tries%stayFor != 0 && c.overloaded(now))
		if carrier.failedAt = now; (!stoodBy || c.tries > 1) && !inLine {
			c.setCarrier(now, c.after(carrier.id))
		}
	}
	// One that answers holds the reports, and submits them the moment that it has a quorum again.
	for c.waits() && outage && !c.find(c.carrier()).inReach() && c.inReach(len(c.all)) > 0 {
		c.setCarrier(now, c.after(c.carrier()))
	}
	longest := max(c.pause/2, c.longest())
	if c.believes(now, func(k *contact) bool { return k.working && k.inReach() }) {
		longest = patienceLimit
	}
	c.pause = backoff.Doubling{Longest: longest}.Next(c.pause)
	if c.tries == 1 || c.unheard == 1 && c.tries == 2 {
		c.pause = retryAgain
	}
	for i := range c.all {
		k := &c.all[i]
		if k.working = k.quiet(now); k.working {
			c.heard()
		}
	}
	return true
}

// arm starts or stops the timer, once all that is due has been sent. A first wait is cut by what has been spent of it.
func (c *courier) arm(now time.Time, waits bool, extra, spent time.Duration) {
	c.table.byDatagrams = c.table.byDatagrams && waits
	if waits && !c.waits() {
		c.errand, c.since, c.tries, c.retryAt = waiting, now, 0, time.Time{}
	} else if !waits && c.errand != probing {
		c.endWait()
	}
	if !c.retryAt.IsZero() {
		c.retryAt = c.retryAt.Add(extra - c.extra)
	}
	if c.extra = extra; !c.retryAt.IsZero() || c.errand == resting {
		return
	}
	wait := max(RetryAfter+extra-spent, RetryAfter/16)
	if c.tries > 0 {
		wait = c.shortened(c.pause) + extra
		if k := c.find(c.carrier()); k.quiet(now) {
			wait = min(wait, max(k.quietUntil.Sub(now), retryAgain)+extra)
		}
	} else if !waits {
		wait = max(wait, c.idle/16)
	}
	c.retryAt = now.Add(wait)
}

// patience is how much longer than RetryAfter a first wait lasts. Between distant sites, a change of leader outlasts that.
func (c *courier) patience() time.Duration {
	const near, most = 30 * time.Millisecond, 100 * time.Millisecond
	if far := c.all[c.homes-1].distance; far != unmeasured && far > near {
		return min(8*(far-near), most)
	}
	return 0
}

func (c *courier) shortened(d time.Duration) time.Duration {
	return d - time.Duration(c.random.Int64N(int64(d/4)))
}

// adrift reports whether nobody has answered a retry that asked for an answer.
func (c *courier) adrift() bool { return c.waits() && c.unheard > 1 }

// resume begins its wait anew. Others may have a backlog too, so the pause stays long.
func (c *courier) resume(now time.Time) {
	if !c.waits() {
		return
	}
	if c.tries, c.retryAt = 0, now.Add(c.shortened(max(c.pause, retryAgain))+c.extra); c.inReach(c.homes) > 0 {
		c.substitute, c.strikes, c.returnAt = 0, 0, now
	}
}

// giveUpOn ends the first wait at once, if it is for that controller.
func (c *courier) giveUpOn(now time.Time, id ident.Member) {
	if c.waits() && c.tries == 0 && id == c.carrier() {
		c.retryAt = now
	}
}

// served ends the present wait. After a retry, whoever has ended it is the carrier.
func (c *courier) served(now time.Time, by ident.Member) {
	if c.tries > 0 && c.find(by) != nil {
		c.setCarrier(now, by)
	}
	if c.suspect = 0; now.Sub(c.since) > RetryAfter/4 {
		c.suspect = c.carrier()
	}
	// After more tries than there can be liars, it was the cluster that failed.
	if c.tries >= c.homes {
		c.strikes, c.returnAt = 0, now
	}
	if c.place(by) >= c.homes && !c.overloaded(now) && c.count(func(k *contact) bool { return k.quiet(now) }) == c.homes-1 {
		c.dupedAt = now
	}
	c.putOffProbes()
	c.endWait()
}

// alone reports whether every controller has been tried, and none has answered.
func (c *courier) alone() bool { return c.unheard > 2 }

func (c *courier) wake() time.Time {
	wake := c.retryAt
	if c.overdue() {
		wake = earliest(wake, c.sounding.at)
	}
	if c.table.lender != 0 {
		wake = earliest(wake, c.table.leaveAt)
	}
	for i := range c.all[:c.homes] {
		wake = earliest(wake, latest(c.all[i].probeAt, c.all[i].quietUntil))
	}
	return wake
}
