package reporter

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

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

	// A switch that has had no word for creditLasts has its resting credit again.
	creditLasts = 2 * time.Second
	// A table tries each home's line briefly, since one with room grants at once. Then it waits in each for leaveAfter, which doubles.
	// Meanwhile it goes in small reports.
	leaveAfter, leaveLimit = time.Second, 30 * time.Second

	// A switch goes back to its nearest home after returnAfter. That doubles while the home goes on failing.
	returnAfter, returnLimit = 3 * time.Second, 5 * time.Minute
	// A carrier that has let the timer run out cannot claim the place again for distrustFor.
	distrustFor = 30 * time.Second
	// As many controllers as may lie are believed to be overloaded, or just slow, for the first believeFor of a wait.
	believeFor = 3 * time.Second
	// A home that has not answered a probe gets another after probeAgain, which doubles. A switch that seldom probes is in less haste.
	probeAgain = 500 * time.Millisecond

	unmeasured = time.Duration(math.MaxInt64)
)

// courier decides which controllers a switch sends to and when it sends again, and keeps its credit. It knows nothing of
// what is sent. All that it has learnt is a hint: a liar can cost the switch a wait by it, and no more.
type courier struct {
	random *rand.Rand
	// all has the homes, the nearest first, and then the other controllers.
	all   []contact
	homes int

	// substitute, unless 0, is the carrier until returnAt. strikes counts the times in a row that there has been one.
	substitute ident.Member
	returnAt   time.Time
	strikes    int
	// suspect is the carrier of the last report that was saved, if that was late.
	suspect ident.Member

	errand errand
	// retryAt is the timer. It runs unless the courier rests.
	retryAt time.Time
	// extra is the part of the wait that allows for the size of what is under way.
	extra time.Duration
	// since is when the present wait began.
	since time.Time
	// tries counts the times that the timer has run out in this wait, and unheard those since any controller answered.
	tries, unheard int
	// back says that a switch that was adrift has just had a prompt echo. So what it sent before is lost, and not in a queue.
	back bool
	// hushed says that most retries are only probes, as the switch has been alone for longer than a burst lasts.
	// If an overload has lost the answers, reports would feed it.
	hushed bool
	// pause is the length of the timer after a retry.
	pause time.Duration
	// dupedAt is when a wait was last ended by a controller that is no home, while as many as may lie asked for quiet in vain.
	dupedAt time.Time

	// sounding and trial pace the full probes and those by a stream. trials counts the latter.
	sounding, trial cure
	trials          int

	credit   int
	creditAt time.Time
	// creditor has given that credit. It may be a standby, while the carrier is dead.
	creditor ident.Member
	// lender is the controller in whose line a table waits for credit, until leaveAt, or 0. left counts the lines that it has left.
	lender  ident.Member
	leaveAt time.Time
	left    int
	// excused says that the last delay of bulk was put down to chance. The next is not.
	excused bool
	// bulkByDatagrams lasts until that fails too, or nothing waits.
	bulkByDatagrams bool

	// longest bounds the timer in an outage. Each home is probed at the times that are a multiple of idle from its share of phase.
	longest, idle time.Duration
	phase         time.Time
}

// errand is what the courier's timer runs for.
type errand uint8

const (
	resting errand = iota
	// probing ends with any controller's answer.
	probing
	// waiting ends when the switch is served: with a receipt, its enrolment or credit.
	waiting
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
	// probeAt is when a home is next probed. strainedAt is when it last gave no credit, and shownAt when it was last shown proof.
	probeAt, strainedAt, shownAt time.Time
	// quietUntil is when it may again be sent retries, probes and a standby's copies, by its own word.
	quietUntil time.Time
	// recalledAt is when it last took that word back, and was sent what it had missed.
	recalledAt time.Time
	// failedAt is when the timer last ran out while it was the carrier.
	failedAt time.Time
}

// setControllers takes all that may be used, with the homes first.
func (c *courier) setControllers(now time.Time, ids []ident.Member, homes int) {
	all := make([]contact, len(ids))
	for i, id := range ids {
		all[i] = contact{id: id, distance: unmeasured, probeAt: now}
		if known := c.find(id); known != nil {
			all[i] = *known
		}
	}
	c.all, c.homes, c.substitute = all, homes, 0
	c.sortHomes()
}

func (c *courier) sortHomes() {
	slices.SortStableFunc(c.all[:c.homes], func(a, b contact) int { return cmp.Compare(a.distance, b.distance) })
}

func (c *courier) place(id ident.Member) int {
	for i := range c.all {
		if c.all[i].id == id {
			return i
		}
	}
	return -1
}

func (c *courier) find(id ident.Member) *contact {
	if i := c.place(id); i >= 0 {
		return &c.all[i]
	}
	return nil
}

func (c *courier) carrier() ident.Member { return cmp.Or(c.substitute, c.all[0].id) }

func (c *courier) setCarrier(now time.Time, id ident.Member) {
	if id == c.all[0].id {
		c.substitute = 0
		return
	}
	if c.substitute == 0 && now.After(c.returnAt) {
		// A home that has served for as long as it was last left has a clean slate.
		if now.Sub(c.returnAt) > doubled(returnAfter, c.strikes, returnLimit)/2 {
			c.strikes = 0
		}
		c.returnAt, c.strikes = now.Add(doubled(returnAfter, c.strikes, returnLimit)), c.strikes+1
	}
	c.substitute = id
}

// order returns the carrier and its standbys. At the second retry those are no homes, unless the homes are only overloaded, and a
// switch that has twice heard from nobody tries all at once. Later retries give one place to each other controller in turn, since the switch may lack their keys.
func (c *courier) order(now time.Time) []uint32 {
	order := append(make([]uint32, 0, c.homes), uint32(c.carrier()))
	fill := func(size int, ring []contact, from int) {
		for i := range ring {
			if id := uint32(ring[(from+i)%len(ring)].id); len(order) < size && !slices.Contains(order, id) {
				order = append(order, id)
			}
		}
	}
	homes, others := c.all[:c.homes], c.all[c.homes:]
	switch {
	case c.unheard == 2:
		fill(len(c.all), c.all, c.homes)
	case c.tries < 2 || c.overloaded(now):
	case c.tries > 2:
		fill(c.homes-1, homes, c.tries)
		fallthrough
	default:
		fill(c.homes, others, c.tries-2)
	}
	fill(c.homes, homes, 0)
	return order
}

func (k *contact) quiet(now time.Time) bool { return now.Before(k.quietUntil) }

// believes reports whether enough controllers say something. One more than may lie are enough. One fewer are for a short while,
// since a home may be down, unless they have lately duped the switch, or its own datagrams fail.
func (c *courier) believes(now time.Time, says func(*contact) bool) bool {
	count := c.count(says)
	return count >= c.homes || count >= max(c.homes-1, 1) && now.Sub(c.since) < believeFor && now.Sub(c.dupedAt) > distrustFor && !c.needsStreams()
}

func (c *courier) overloaded(now time.Time) bool {
	return c.believes(now, func(k *contact) bool { return k.quiet(now) })
}

func (c *courier) count(holds func(*contact) bool) (n int) {
	for i := range c.all {
		if holds(&c.all[i]) {
			n++
		}
	}
	return n
}

// after returns whose turn follows a controller's. One that is no home has a turn only once it has answered, as the switch may lack its keys.
func (c *courier) after(id ident.Member) ident.Member {
	from := c.place(id)
	for step := range c.all {
		if i := (from + 1 + step) % len(c.all); i < c.homes || c.all[i].inReach() {
			return c.all[i].id
		}
	}
	return id
}

// tick reports whether the timer has run out. The next controller is then the carrier of a switch that waits, unless the
// standbys have what it waits for. Reports that went by two lanes would wait for each other.
func (c *courier) tick(now time.Time, stoodBy bool) (retry bool) {
	if !c.waits() && now.Sub(c.creditAt) > creditLasts {
		c.credit = receipt.RestingCredit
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
		if carrier.failedAt = now; !stoodBy || c.tries > 1 && !carrier.quiet(now) {
			c.setCarrier(now, c.after(carrier.id))
		}
	}
	// One that answers holds the reports, and submits them the moment that it has a quorum again.
	for c.waits() && outage && !c.find(c.carrier()).inReach() && c.inReach(len(c.all)) > 0 {
		c.setCarrier(now, c.after(c.carrier()))
	}
	longest := max(c.pause/2, c.longest)
	if c.believes(now, func(k *contact) bool { return k.working && k.inReach() }) {
		longest = patienceLimit
	}
	if c.pause = min(2*c.pause, longest); c.tries == 1 || c.unheard == 1 && c.tries == 2 {
		c.pause = retryAgain
	}
	for i := range c.all {
		k := &c.all[i]
		if k.working = k.quiet(now); k.working {
			c.unheard = 0
		}
	}
	return true
}

// arm starts or stops the timer, once all that is due has been sent. A first wait is cut by what has been spent of it.
func (c *courier) arm(now time.Time, waits bool, extra, spent time.Duration) {
	c.bulkByDatagrams = c.bulkByDatagrams && waits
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

func (c *courier) shortened(d time.Duration) time.Duration {
	return d - time.Duration(c.random.Int64N(int64(d/4)))
}

// adrift reports whether nobody has answered a retry that asked for an answer.
func (c *courier) adrift() bool { return c.waits() && c.unheard > 1 }

// resumes reports whether an outage has just ended.
func (c *courier) resumes() bool { return c.back || c.hushed && !c.alone() }

// spreadProbes has all homes but one probed at even steps until the next retry, so that the end of an outage is soon found.
func (c *courier) spreadProbes(now time.Time) {
	for step := 1; step < c.homes; step++ {
		c.all[(c.tries+step)%c.homes].probeAt = now.Add(c.pause * time.Duration(step) / time.Duration(c.homes))
	}
}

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
	c.endWait()
}

// forgive forgets who has let the timer run out. A boot is slow for many reasons.
func (c *courier) forgive() {
	for i := range c.all {
		c.all[i].failedAt = time.Time{}
	}
	if c.substitute == 0 {
		c.strikes, c.returnAt = 0, time.Time{}
	}
}

// dropped takes a standby's word that the carrier has dropped a report. A carrier that is merely dead keeps its place, since
// the standbys then lose no time, and it has its share again as soon as it is back.
func (c *courier) dropped(now time.Time, says ident.Member) {
	if k := c.find(says); c.suspect != 0 && says != c.suspect && k != nil && now.Sub(k.failedAt) > distrustFor {
		c.setCarrier(now, says)
	}
}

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
	if k.unanswered, c.unheard = 0, 0; c.errand == probing {
		c.errand = resting
	}
	if c.inReach(c.homes) == 0 && !c.find(c.carrier()).inReach() {
		c.setCarrier(now, from)
	}
}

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
	k.unanswered, c.errand = min(k.unanswered+1, 16), max(c.errand, probing)
}

// echoed takes the answer to a probe. The homes' next ones are evenly spaced, so that a switch soon finds that it is cut off.
func (c *courier) echoed(now time.Time, from ident.Member, roundTrip time.Duration) {
	c.back = c.back || c.adrift() && roundTrip < RetryAfter/2
	if c.measured(from, roundTrip); c.find(from) != nil {
		share := c.idle * time.Duration(c.place(from)) / time.Duration(c.homes)
		c.find(from).probeAt = now.Add(c.idle - (now.Sub(c.phase)+share)%c.idle)
	}
}

// lost takes the driver's word that a controller is out of reach.
func (c *courier) lost(now time.Time, id ident.Member) {
	if k := c.find(id); k != nil && k.inReach() {
		k.reach, k.probeAt = silent, earliest(k.probeAt, now.Add(time.Duration(c.random.Int64N(int64(probeAgain)))))
	}
}

// informants returns whom to ask for a record: those that a report would go to, and a random other if no home seems able to
// answer, or one is out of reach. The rest may then be liars.
func (c *courier) informants(now time.Time) (ids []ident.Member) {
	for _, id := range c.order(now) {
		ids = append(ids, ident.Member(id))
	}
	able := func(k contact) bool { return k.inReach() && now.Sub(k.strainedAt) > 2*c.idle }
	if len(c.all) == c.homes || slices.ContainsFunc(c.all[:c.homes], able) && c.inReach(c.homes) == c.homes {
		return ids
	}
	return append(ids, c.all[c.homes+c.random.IntN(len(c.all)-c.homes)].id)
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

// alone reports whether every controller has been tried, and none has answered.
func (c *courier) alone() bool { return c.unheard > 2 }

// inReach counts those in reach among the first n controllers.
func (c *courier) inReach(n int) (count int) {
	for i := range c.all[:n] {
		if c.all[i].inReach() {
			count++
		}
	}
	return count
}

// reachesHonest reports whether more controllers are in reach than may lie.
func (c *courier) reachesHonest() bool { return c.inReach(len(c.all)) >= c.homes }

// strainedSince reports whether an honest controller has had no credit to give since some time.
func (c *courier) strainedSince(t time.Time) bool {
	return c.count(func(k *contact) bool { return k.strainedAt.After(t) }) >= c.homes
}

func (c *courier) wake() time.Time {
	wake := c.retryAt
	if c.overdue() {
		wake = earliest(wake, c.sounding.at)
	}
	if c.lender != 0 {
		wake = earliest(wake, c.leaveAt)
	}
	for i := range c.all[:c.homes] {
		wake = earliest(wake, latest(c.all[i].probeAt, c.all[i].quietUntil))
	}
	return wake
}
