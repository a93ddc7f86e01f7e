package reporter

import (
	"crypto/ecdh"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// missedKeepAlives in a row bring a link down.
	missedKeepAlives = 4
	// restartGrace is how long a link is trusted while the agent at one end restarts.
	restartGrace = 10 * time.Second
	// MaxKeepAlive is the longest time between keep-alives. A neighbour waits no longer than for a restart.
	MaxKeepAlive = restartGrace / missedKeepAlives
	// maxAnswers bounds the keep-alives that others can provoke between two beats. A handshake takes fewer.
	maxAnswers = 8
)

// health says whether a link works in both directions.
type health uint8

const (
	broken health = iota
	// unknown links had light when the agent started, and may be up in the view and carrying traffic.
	unknown
	working
)

// pulse is a port's keep-alives. Each end sends a nonce, and echoes the other's while it hears it.
// They show that something answers, and the port's bond says who.
type pulse struct {
	health health
	// partner is the nonce of the last keep-alive that echoed this end's.
	nonce, heard, partner uint64
	// heardUntil is when to stop echoing heard, and goodUntil when the link is broken if no echo comes.
	heardUntil, goodUntil time.Time
	sendAt                time.Time
	// echoBy is when the sender of heard has had time to answer. If it then sends no echo it is deaf, and no restart excuses that.
	echoBy time.Time
	// asked says that the other end wants a greeting. said and checked are the last that went each way.
	asked         bool
	said, checked greeting
	// secret goes with nonce, and channel with checked.
	secret  *ecdh.PrivateKey
	channel channel
	// sent numbers this end's keep-alives, and newest is the highest number that has come with the nonce heard.
	sent, newest uint64
	answers      int
	// engagedUntil is when the partner's next keep-alive is overdue.
	engagedUntil time.Time
	// resting says that the partner's switch has told of its orderly stop, since its last keep-alive.
	resting bool
	// signBy is set while the partner restarts. The link is broken then, unless an echo or a keep-alive has come. stall is the partner's last usual hold.
	signBy time.Time
	stall  time.Duration
	// tag is that of this port's link to tagged.
	tag, partnersTag wireTag
	tagged           farEnd
	loss             loss
}

// keepAlives sends the ports' keep-alives, and makes and checks the greetings in them.
type keepAlives struct {
	*shared
	gates  *gates
	peers  *peerSet
	stream *stream
	survey *survey
	wiring *wiringWatch

	// wake is the portSet's.
	wake *time.Time
	// stall is how long the switch may pass no frame, by its driver.
	stall time.Duration
}

func (ka *keepAlives) health(p *port) health {
	switch {
	case !p.light:
		return broken
	case ka.config.KeepAlive == 0:
		return working
	}
	return p.pulse.health
}

// start begins a port's keep-alives anew, or ends them if it has no light.
func (ka *keepAlives) start(p *port, h health) {
	p.pulse = pulse{}
	if !p.light || ka.config.KeepAlive == 0 {
		return
	}
	if p.pulse.health = h; h == unknown {
		p.pulse.goodUntil = ka.now.Add(restartGrace)
	}
	ka.renewNonce(p)
}

// renewNonce has the other end take this one for a newcomer.
func (ka *keepAlives) renewNonce(p *port) {
	if ka.config.KeepAlive != 0 {
		p.pulse.nonce, p.pulse.secret = ka.random.Uint64()|1, nil
		ka.send(p, ka.holdTime())
	}
}

func (ka *keepAlives) holdTime() time.Duration {
	return max(missedKeepAlives*ka.config.KeepAlive, ka.stall)
}

func (ka *keepAlives) send(p *port, hold time.Duration) {
	k := &p.pulse
	if ka.due(k.heardUntil) {
		k.heard, k.asked = 0, false
	}
	k.sent++
	alive := &pb.LinkKeepAlive{Nonce: k.nonce, Heard: k.heard, Seq: k.sent, HoldMs: uint32(hold.Milliseconds()), Doubts: ka.wantsGreeting(p), Greeting: ka.greet(p)}
	if alive.Wire = uint64(ka.wiring.wireTag(p)); ka.gates.vouch(p) {
		k.channel.seal(alive, p.gate.in)
	}
	ka.out.Frames = append(ka.out.Frames, Frame{p.name, encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_KeepAlive{KeepAlive: alive}})})
	// All ports keep one beat, so that the agent wakes once for them.
	k.sendAt = ka.now.Add(ka.config.KeepAlive - ka.now.Sub(ka.started)%ka.config.KeepAlive)
	*ka.wake = earliest(*ka.wake, k.sendAt)
}

func (ls *links) keepAliveSeen(p *port, alive *pb.LinkKeepAlive) (err error) {
	k := &p.pulse
	// One that comes late would take back the hold of a later one, such as the last before a restart.
	late := alive.Nonce == k.heard && alive.Seq <= k.newest && ls.now.Before(k.heardUntil)
	if ls.config.KeepAlive == 0 || alive.Nonce == k.nonce || late {
		return nil
	}
	third := ls.keepAlives.interrupts(p, alive)
	if ls.wiring.crowded = ls.wiring.crowded || third || k.overhears(alive); third {
		return nil
	}
	ls.keepAlives.excuse(p)
	until := ls.now.Add(max(ls.keepAlives.holdTime(), min(time.Duration(alive.HoldMs)*time.Millisecond, restartGrace)))
	echo := alive.Heard == k.nonce
	// A new partner is the same agent after a restart, or another switch after a change of cables.
	newPartner := echo && alive.Nonce != k.partner
	if newPartner {
		k.partner = alive.Nonce
		p.forgetPrice()
		ls.doubt(p, k.goodUntil)
	}
	if k.health == working && alive.Nonce == k.heard && alive.Seq > k.newest+1 && echo && !newPartner {
		k.loss.noteGap(ls.now)
	}
	if echo || alive.Nonce != k.heard {
		k.echoBy = until
	} else if ls.due(k.echoBy) && k.health != broken {
		ls.breakPulse(p)
	}
	answer := newPartner && p.bond.formed || alive.Nonce != k.heard || alive.Doubts && !k.asked
	k.heard, k.newest, k.heardUntil, k.asked = alive.Nonce, alive.Seq, until, alive.Doubts
	if echo {
		untold := k.greeter() == nil || p.gate.in == Token{}
		err = ls.keepAlives.greetingSeen(p, alive.Greeting, until)
		answer = ls.gates.tokenSeen(p, alive, until) || untold && ls.gates.vouch(p) || answer
	}
	if answer && k.answers < maxAnswers {
		k.answers++
		ls.keepAlives.send(p, ls.keepAlives.holdTime())
	}
	if !echo {
		ls.keepAlives.prolong(p)
		return nil
	}
	k.resting, k.signBy = false, time.Time{}
	k.partnersTag, k.goodUntil, ls.ports.wake = wireTag(alive.Wire), until, earliest(ls.ports.wake, until)
	if k.engagedUntil = ls.now.Add(ls.config.KeepAlive * 3 / 2); until.Sub(ls.now) >= restartGrace {
		k.engagedUntil = ls.now // It has said farewell.
		ls.keepAlives.awaitSigns(p)
	} else {
		k.stall = until.Sub(ls.now)
	}
	switch {
	case k.health != working:
		k.health = working
		ls.restate(p)
	case !newPartner:
	case ls.stream.booted && !ls.atMostEvery(offerAgain/2, &p.provokedAt):
		ls.supersede(p)
	default:
		ls.restate(p)
	}
	return err
}

// excuse takes the time for which this agent was paused off a port's deadlines. It sent nothing then, so no answer was due.
func (ka *keepAlives) excuse(p *port) {
	paused := ka.now.Sub(p.pulse.sendAt)
	if p.pulse.sendAt.IsZero() || paused < ka.config.KeepAlive {
		return
	}
	for _, deadline := range []*time.Time{&p.gate.until, &p.gate.echoedUntil, &p.pulse.goodUntil, &p.pulse.echoBy, &p.pulse.signBy} {
		if deadline.After(p.pulse.sendAt) {
			*deadline = deadline.Add(paused)
		}
	}
	p.pulse.sendAt = ka.now
}

func (ls *links) tickPulse(p *port) {
	ls.keepAlives.excuse(p)
	if ls.due(p.gate.until) {
		ls.gates.shut(p)
	}
	if ls.due(p.pulse.sendAt) {
		p.pulse.answers = 0
		ls.keepAlives.send(p, ls.keepAlives.holdTime())
		ls.tickLoss(p)
	}
	if ls.due(p.pulse.goodUntil) || ls.due(p.pulse.signBy) {
		ls.breakPulse(p)
	}
}

func (ls *links) breakPulse(p *port) {
	p.pulse.goodUntil, p.pulse.signBy, p.pulse.health = time.Time{}, time.Time{}, broken
	ls.restate(p)
}

// Leave returns the frames that ask the neighbours to keep their links up while the agent restarts.
// It is the machine's last call.
func (m *Machine) Leave(now time.Time) []Frame {
	m.now, m.out.Frames = now, nil
	for _, p := range m.ports.all {
		if p.pulse.health == working {
			m.keepAlives.send(p, restartGrace)
		}
	}
	return m.out.Frames
}
