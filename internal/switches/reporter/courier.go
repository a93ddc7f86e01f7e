package reporter

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// As many controllers as may lie are believed to be overloaded, or just slow, for the first believeFor of a wait.
const believeFor = 3 * time.Second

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
	spell          spell
	// pause is the length of the timer after a retry.
	pause time.Duration
	// dupedAt is when a wait was last ended by a controller that is no home, while as many as may lie asked for quiet in vain.
	dupedAt time.Time

	// sounding and trial pace the full probes and those by a stream. trials counts the latter.
	sounding, trial cure
	trials          int

	// workingAt is when a controller last spoke, and not as stale.
	workingAt time.Time

	credit credit
	table  table

	// number is the switch's own, once that is known.
	number ident.Switch
	// Each home is probed at the times that are a multiple of idle from its share of phase.
	idle  time.Duration
	phase time.Time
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

// spell is where a switch stands in an outage.
type spell uint8

const (
	// A switch is heeded while it hears answers, or has not gone without for longer than a burst lasts.
	heeded spell = iota
	// A hushed one has. Most of its retries are only probes: if an overload has lost the answers, reports would feed it.
	hushed
	// A returning one has just been answered again, and takes what it sent before for lost. That lasts until the next Flush.
	returning
)

// heard takes a sign that some controller hears the switch.
func (c *courier) heard() {
	if c.unheard = 0; c.spell == hushed {
		c.spell = returning
	}
}

func (c *courier) reviewSpell(now time.Time) {
	if c.spell = heeded; c.alone() && (!c.waits() || now.Sub(c.since) > believeFor) {
		c.spell = hushed
	}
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

// believes reports whether enough controllers say something. One more than may lie are enough. One fewer are for a short while,
// since a home may be down, unless they have lately duped the switch, or its own datagrams fail.
func (c *courier) believes(now time.Time, says func(*contact) bool) bool {
	count := c.count(says)
	return count >= c.homes || count >= max(c.homes-1, 1) && now.Sub(c.since) < believeFor && now.Sub(c.dupedAt) > distrustFor && !c.needsStreams()
}

func (c *courier) overloaded(now time.Time) bool {
	return c.believes(now, func(k *contact) bool { return k.quiet(now) })
}

// allBehind reports whether an honest controller is among those that ask for quiet.
func (c *courier) allBehind(now time.Time) bool {
	return c.count(func(k *contact) bool { return k.quiet(now) }) >= c.homes
}

func (c *courier) count(holds func(*contact) bool) (n int) {
	for i := range c.all {
		if holds(&c.all[i]) {
			n++
		}
	}
	return n
}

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
