package reporter

import (
	"math"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const (
	// A home that has not answered a probe gets another after probeAgain, which doubles. A switch that seldom probes is in less haste.
	probeAgain = 500 * time.Millisecond

	unmeasured = time.Duration(math.MaxInt64)
)

// contact is what a switch knows of one controller.
type contact struct {
	id    ident.Member
	reach reach
	// unanswered counts the probes since it last answered, and lostFull the full ones since one was echoed, at wideAt.
	unanswered, lostFull uint8
	// sounded says that a full probe and a plain one are under way.
	sounded bool
	wideAt  time.Time
	// working says that it has spoken since the timer last ran out, and not as stale.
	working  bool
	distance time.Duration
	// queue is how long its last echo took, if that was longer than any distance explains.
	queue time.Duration
	// switches is the size of the network by its word, or 0.
	switches uint32
	// probeAt is when a home is next probed, and echoedAt when it last answered that. strainedAt is when it last gave no credit, and shownAt when it was last shown proof.
	probeAt, echoedAt, strainedAt, shownAt time.Time
	// quietUntil is when it may again be sent retries and probes, by its own word.
	quietUntil time.Time
	// failedAt is when the timer last ran out while it was the carrier.
	failedAt time.Time
}

func (k *contact) quiet(now time.Time) bool { return now.Before(k.quietUntil) }

// pushed takes a message that may have come unasked. It cannot draw out a long wait.
func (c *courier) pushed(now time.Time, from ident.Member, retryAfter time.Duration) {
	if k := c.find(from); k != nil && (c.tries < 2 || retryAfter == 0) {
		k.quietUntil = now.Add(min(retryAfter, patienceLimit))
	}
}

// answered takes a message which shows that the controller has heard the switch.
func (c *courier) answered(now time.Time, from ident.Member, retryAfter time.Duration) {
	k := c.find(from)
	if k == nil {
		return
	}
	if until := now.Add(min(retryAfter, patienceLimit)); c.tries < 2 || !k.quiet(now) || until.Before(k.quietUntil) {
		k.quietUntil = until
	}
	if c.alone() { // The other homes may be back too, and until they are heard the switch counts as cut off.
		for i := range c.all[:c.homes] {
			if home := &c.all[i]; home != k {
				home.unanswered, home.probeAt = 0, earliest(home.probeAt, now.Add(RetryAfter))
			}
		}
	}
	if k.reach == silent {
		if k.reach = answering; k.lostFull >= narrowAfter {
			k.reach = narrow
		}
	}
	c.heard()
	if k.unanswered = 0; c.errand == probing {
		c.errand = resting
	}
	if c.inReach(c.homes) == 0 && !c.find(c.carrier()).inReach() {
		c.setCarrier(now, from)
	}
}

// measured takes a round trip to a controller. One that has met a queue counts for little.
func (c *courier) measured(id ident.Member, roundTrip time.Duration) {
	if k := c.find(id); k != nil && roundTrip > 0 {
		if k.distance != unmeasured {
			roundTrip = min(roundTrip, k.distance+k.distance/16)
		}
		k.distance = roundTrip
		c.sortHomes()
	}
}

// probed notes that a controller has been asked for an answer.
func (c *courier) probed(now time.Time, id ident.Member) {
	k := c.find(id)
	k.probeAt = now.Add(c.shortened(doubled(max(probeAgain, c.idle/8), int(k.unanswered), c.idle)))
	if k.unanswered > 0 {
		k.reach = silent
	}
	if k.queue > 0 { // Its next word would come too late to stop the retries that lengthen its queue.
		k.quietUntil, k.queue = now.Add(min(2*k.queue, patienceLimit)), 0
	}
	k.unanswered, c.errand = min(k.unanswered+1, 16), max(c.errand, probing)
}

// echoed takes the answer to a probe. The homes' next ones are evenly spaced, so that a switch soon finds that it is cut off.
func (c *courier) echoed(now time.Time, from ident.Member, roundTrip time.Duration) {
	if c.adrift() && roundTrip < RetryAfter/2 { // Nothing is in a queue.
		c.spell = returning
	}
	if c.measured(from, roundTrip); c.find(from) != nil {
		share := c.idle * time.Duration(c.place(from)) / time.Duration(c.homes)
		c.find(from).probeAt, c.find(from).echoedAt = now.Add(c.idle-(now.Sub(c.phase)+share)%c.idle), now
		if c.find(from).queue = 0; roundTrip > 2*RetryAfter {
			c.find(from).queue = roundTrip
		}
	}
}

// spreadProbes has all homes but one probed at even steps until the next retry, so that the end of an outage is soon found.
func (c *courier) spreadProbes(now time.Time) {
	for step := 1; step < c.homes; step++ {
		c.all[(c.tries+step)%c.homes].probeAt = now.Add(c.pause * time.Duration(step) / time.Duration(c.homes))
	}
}

// lost takes the driver's word that a controller is out of reach.
func (c *courier) lost(now time.Time, id ident.Member) {
	if k := c.find(id); k != nil && k.inReach() {
		k.reach, k.probeAt = silent, earliest(k.probeAt, now.Add(time.Duration(c.random.Int64N(int64(probeAgain)))))
	}
}

// streams reports whether everything goes to a controller by a stream.
func (c *courier) streams(id ident.Member) bool {
	k := c.find(id)
	return k != nil && k.reach == streamed
}

// streamTrips returns how long the nearest home is from the first byte of an answer by a new stream.
func (c *courier) streamTrips() time.Duration {
	if c.all[0].distance == unmeasured {
		return 0
	}
	return 3 * min(c.all[0].distance, time.Second)
}
