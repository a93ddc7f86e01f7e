package reporter

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A way is narrow once narrowAfter full probes in a row were lost, and the plain one after each was not.
	narrowAfter = 3
	// A switch in doubt sounds its ways about every soundEvery, and one that few answer tries streams at each retry. Both
	// pauses grow with its number, and so with the network, since in an outage all switches do so at once.
	soundEvery, soundPerSwitch, trialPerSwitch, cureLimit = time.Second, 250 * time.Microsecond, 4 * time.Millisecond, 30 * time.Second
	// unnumberedPause stands for both until the switch knows its number.
	unnumberedPause = 8 * time.Second
)

// padding fills a datagram.
var padding [1400]byte

// reach is what a controller's answers show of the way there and back. What it sends unasked shows nothing.
type reach uint8

const (
	// silent controllers have never answered, or have missed a probe since.
	silent reach = iota
	// answering ones do so by datagrams.
	answering
	// narrow ones answer only by small datagrams.
	narrow
	// streamed ones answer by a stream, and are sent everything by that until they answer a full datagram.
	streamed
)

// probeKind is the last two bits of a probe's time, so its echo tells which way works.
type probeKind uint64

const (
	plainProbe probeKind = iota
	fullProbe
	streamProbe
	probeKinds = 4
)

func (k *contact) inReach() bool { return k.reach == answering || k.reach == streamed }

// isAnswer reports whether a controller would send a message only in answer to the switch.
func isAnswer(m *pb.HomeMessage) bool {
	mayBePushed := m.Decision != nil || m.EpochNews != nil || m.Fetch != nil || len(m.Records) > 0
	return !mayBePushed || m.Echo != 0 || len(m.Receipt) > 0 || m.Refusal != nil
}

// cure paces one remedy for a way that seems broken.
type cure struct {
	pause time.Duration
	at    time.Time
}

// due reports whether to try it, given that it is needed. A new need first has to last for a pause.
func (c *cure) due(now time.Time, random *rand.Rand) bool {
	if now.Before(c.at) {
		return false
	}
	lasted := now.Sub(c.at) < max(c.pause, 2*patienceLimit)
	c.at = now.Add(c.pause - time.Duration(random.Int64N(int64(c.pause/2)+1)))
	return lasted
}

// needsStreams reports whether datagrams are known to fail on some way.
func (c *courier) needsStreams() bool {
	return slices.ContainsFunc(c.all, func(k contact) bool { return k.reach == streamed })
}

// mayBeSlow reports whether a wait is still as short as a burst makes them. Cures would then feed its cause.
func (c *courier) mayBeSlow(now time.Time) bool {
	return c.waits() && !c.alone() && now.Sub(c.since) < believeFor
}

// mendWays tries the cures that are due.
func (o *outbox) mendWays(now time.Time, retry, enrolled bool) {
	c := o.courier
	if retry && c.tries > 1 && !c.thin() {
		o.tryStreams(now)
	}
	if c.overdue() {
		o.sound(now)
	}
	if retry && !enrolled && c.unheard%stayFor == 3 { // Each answer has its enrolment, which the line may not pass.
		o.soundOne(now, &c.all[c.unheard/stayFor%c.homes])
	}
}

// sound is for a switch that goes without something which it has asked for. It finds out whether full datagrams reach the
// controllers that answer, and come back.
func (o *outbox) sound(now time.Time) {
	c := o.courier
	if !c.sounding.due(now, c.random) || c.overloaded(now) || c.mayBeSlow(now) || c.adrift() || c.strainedSince(now.Add(-patienceLimit)) {
		return
	}
	for i := range c.all {
		if k := &c.all[i]; k.reach == answering && !k.quiet(now) && now.Sub(k.wideAt) > 2*c.sounding.pause {
			o.soundOne(now, k)
		}
	}
}

func (o *outbox) soundOne(now time.Time, k *contact) {
	k.sounded = true
	o.probeApart(now, k.id, fullProbe)
	o.probeApart(now, k.id, plainProbe)
}

// tryStreams probes by a stream a home and another controller that datagrams fail to reach, unless they are likely just to be down.
// Each has its turn.
func (o *outbox) tryStreams(now time.Time) {
	c := o.courier
	suspect := !c.reachesHonest() || c.needsStreams()
	var chosen []ident.Member
	for _, ring := range [][]contact{c.all[:c.homes], c.all[c.homes:]} {
		for step := range ring {
			if k := &ring[(c.trials+step)%len(ring)]; k.reach == narrow || suspect && k.reach == silent && k.unanswered > 0 {
				chosen = append(chosen, k.id)
				break
			}
		}
	}
	if len(chosen) > 0 && c.trial.due(now, c.random) && !c.mayBeSlow(now) {
		c.trials++
		for _, id := range chosen {
			o.probeApart(now, id, streamProbe)
		}
	}
}

// judge takes the echo of a probe, and reports whether it shows a new way to the controller.
func (o *outbox) judge(now time.Time, k *contact, kind probeKind) (reached bool) {
	c, was := o.courier, k.reach
	switch {
	case kind == fullProbe:
		if k.reach, k.sounded, k.lostFull, k.wideAt = answering, false, 0, now; was == streamed {
			o.to(k.id, false, 0) // The controller is to push by datagrams again.
		}
	case kind == streamProbe && !k.inReach():
		if k.reach, k.unanswered = streamed, 0; c.overdue() {
			c.setCarrier(now, k.id)
		}
		return true
	case kind == plainProbe && k.sounded && was != streamed:
		if k.sounded, k.lostFull = false, k.lostFull+1; k.lostFull < narrowAfter {
			o.soundOne(now, k)
		} else {
			k.reach = narrow
			o.probeApart(now, k.id, streamProbe)
		}
	}
	return false
}

// probeApart sends a probe in a message of its own, so that it shares the fate of nothing else.
func (o *outbox) probeApart(now time.Time, id ident.Member, kind probeKind) {
	o.apart = append(o.apart, Envelope{id, &pb.SwitchMessage{Probe: newProbe(now, kind)}, kind == streamProbe})
}

func newProbe(now time.Time, kind probeKind) *pb.SwitchProbe {
	p := &pb.SwitchProbe{Sent: uint64(now.UnixMicro())&^(probeKinds-1) | uint64(kind)}
	if kind == fullProbe {
		p.Padding = padding[:]
	}
	return p
}
