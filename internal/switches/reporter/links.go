package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// links runs each port's protocol with its neighbour. It turns keep-alives and handshakes into the statements that the portSet reports.
type links struct {
	*shared
	gates      *gates
	keepAlives *keepAlives
	peers      *peerSet
	ports      *portSet
	relaying   *relaying
	stream     *stream
	uplink     *uplink
	wiring     *wiringWatch
}

func (ls *links) mayYetAgree(p *port) bool {
	return p.phase == offering || ls.keepAlives.health(p) == unknown
}

// offerAll shakes hands on every working link that has no statement of this boot. The view keeps the old
// statements meanwhile, so no link drops. Dark ports are left to the survey, as most are down in the view already.
func (ls *links) offerAll() {
	for _, p := range ls.ports.all {
		if ls.keepAlives.health(p) == working && (p.phase == undecided || p.phase == offering) {
			ls.offer(p)
		}
	}
}

// resumeHandshakes takes up the frames that waited for a home's answer.
func (ls *links) resumeHandshakes() {
	for _, p := range ls.ports.all {
		if frame := p.held; frame != nil {
			p.held = nil
			ls.handleFrame(p, frame)
		}
	}
}

// portAs returns the port that a driver names. One that has had light since the agent started may be up
// in the view and carrying traffic, so it is given time to prove its link.
func (ls *links) portAs(state Port) *port {
	known := ls.ports.named[state.Name] != nil
	p := ls.ports.port(state.Name)
	if !known && !ls.ports.listed && state.Light {
		p.light, p.bond.formed = true, true
		ls.inherit(p)
		ls.gates.restore(p)
		ls.keepAlives.start(p, unknown)
	} else if !known && !ls.ports.listed {
		ls.gates.restore(p)
		ls.gates.shut(p)
	}
	return p
}

func (ls *links) update(p *port, light, repriced bool) {
	before := ls.keepAlives.health(p)
	if light != p.light {
		// What the neighbour said of itself and the cost goes with the light: the cable may lead elsewhere now.
		p.light, p.held = light, nil
		p.forgetPrice()
		ls.keepAlives.start(p, broken)
	}
	// A new cost waits for the handshake that is under way, or costs that change faster would never finish one.
	if after := ls.keepAlives.health(p); after != before || repriced && after == working && p.phase != offering {
		ls.restate(p)
	}
	if !light {
		ls.gates.shut(p)
		ls.ports.coverByDark(p)
	}
}

// restate starts a new statement about a port, as its health calls for.
func (ls *links) restate(p *port) {
	switch ls.keepAlives.health(p) {
	case working:
		if ls.stream.shakesHands() {
			ls.offer(p)
		}
	case broken:
		p.bond = bond{}
		if !ls.now.Before(p.gate.echoedUntil) {
			ls.gates.shut(p)
		}
		ls.ports.sayDown(p)
	case unknown: // The first keep-alives, or their absence, will tell.
	}
}

// retract takes back what the view may hold of a port, and starts afresh if something answers there.
func (ls *links) retract(p *port) {
	if ls.ports.sayDown(p); ls.keepAlives.health(p) == working {
		ls.restate(p)
	}
}

// reset forgets all of a boot, and leaves each link as a restart of the agent would.
func (ls *links) reset() {
	for _, p := range ls.ports.all {
		ls.ports.enter(p, undecided)
		p.n, p.up, p.frame, p.mayBeUp, p.saidDown, p.unsigned = 0, false, nil, false, false, nil
		p.takePrice(0)
		for i := range p.waiting {
			p.waiting[i].n = 0
		}
		if p.bond.formed {
			ls.inherit(p)
			ls.keepAlives.renewNonce(p)
		}
	}
}

func (ls *links) tick() {
	if !ls.due(ls.ports.wake) {
		return
	}
	ls.ports.wake = time.Time{}
	var span *pb.PortSpan
	tagged := false
	for _, p := range ls.ports.all {
		ls.tickPulse(p)
		ls.tickBond(p)
		switch {
		case p.phase == offering && ls.due(p.retryAt):
			p.tries++
			ls.repeatFrame(p)
			ls.ports.retry(p, doubled(offerAgain, p.tries, offerLimit))
		// Ports whose turn is near join in, so that one query serves a whole boot's handshakes.
		case p.phase == checking && p.retryAt.Sub(ls.now) <= checkAfter/2:
			if p.tries++; p.tries > 1 {
				ls.repeatFrame(p)
			}
			ls.ports.retry(p, doubled(checkAfter, p.tries, checkLimit))
			span, tagged = receipt.Widen(span, p.name), tagged || len(p.waiting) > 0
		}
		ls.ports.wake = earliest(ls.ports.wake, p.retryAt, p.pulse.sendAt, p.pulse.goodUntil, p.pulse.signBy, p.bond.until, p.gate.until)
	}
	if span != nil && !ls.stream.late() && (tagged || !ls.uplink.strained()) {
		ls.ports.askOne(&pb.RecordQuery{Scope: &pb.RecordScope{Ports: span}})
	}
}

// supersede starts again after the other end has rebooted, or its key has been changed or revoked.
// The growing pause keeps a neighbour that does so on purpose from filling the stream.
func (ls *links) supersede(p *port) {
	ls.prepareOffer(p)
	ls.ports.retry(p, doubled(offerAgain, p.voided, supersedeLimit))
	if p.voided++; p.voided > 1 {
		ls.peers.wanted = append(ls.peers.wanted, uint32(p.peer.Switch))
	}
}
