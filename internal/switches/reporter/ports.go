package reporter

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// checkAfter is the first wait before a port asks for its record. It doubles.
	checkAfter, checkLimit = 250 * time.Millisecond, 2 * time.Second
	// patience is how many newer and newer records may lack a statement that the other end was to
	// report, before this end starts a handshake of its own.
	patience = 16
)

// phase is what a port waits for.
type phase uint8

const (
	// undecided ports wait for the boot, for the survey, or for the first keep-alives.
	undecided phase = iota
	// offering ports wait for the other end to accept.
	offering
	// queued ports have a statement that waits for room in the window.
	queued
	// reported ports have a statement in report seq, and wait for its receipt.
	reported
	// checking ports have signed an "up", and wait for a record that shows it.
	checking
	settled
)

// portSet is the switch's ports.
type portSet struct {
	named map[string]*port
	// all is in the order that the driver first named them.
	all []*port
	// queue holds each port that may be queued, once.
	queue     []*port
	unsettled int
	listed    bool
	// wake is no later than any port's timer.
	wake time.Time
	// stall is how long the switch may pass no frame, by its driver.
	stall time.Duration
}

type port struct {
	name  string
	light bool
	// price is the later of own and the neighbour's, as of the newest offer. told is own as the driver gave it.
	price, own, told price
	// pricedBy is the neighbour whose offer gave price, with no counter but its boot.
	pricedBy fact.End
	phase    phase
	// n is the counter of the newest offer or statement.
	n uint64
	// peer is the other end in the newest "up" that this end signed; up says that no offer or
	// "down" has followed it.
	peer fact.End
	up   bool
	// mayBeUp says that the view may hold an "up" of this end that no "down" is to follow, and saidDown
	// that this boot has made a "down".
	mayBeUp, saidDown bool
	// unsigned holds the statements that wait for room in the window: a "down", an "up", or the two in
	// that order. seq is the report that took the newest, or 0 if the other end reports it.
	unsigned []waitingStatement
	seq      uint64
	inQueue  bool
	// voided counts its link-ups that the view has passed over since it was last settled.
	voided int
	// hearsay says that it is settled on its neighbour's word alone.
	hearsay bool
	// frame is the offer or acceptance to send again, and held a frame that waits for a home's answer.
	frame, held []byte
	// These pace what the neighbour can cause: queries, offers and problems.
	askedAt, provokedAt, blamedAt time.Time
	// retryAt is when to send frame again, or ask for the record.
	retryAt       time.Time
	tries, misses int
	missedAt      uint64
	waiting       []waiter
	pulse         pulse
	bond          bond
	gate          gate
}

// waitingStatement is a statement that no report has taken yet.
type waitingStatement struct {
	statement
	observation *pb.Observation
	// far is the other end of the link that it brings up or takes down, or zero if that could be any of several.
	far farEnd
}

// waiter is a change that any certified statement from counter n on covers.
type waiter struct {
	tag Tag
	n   uint64
	// lit says that the change was to bring the link up, which no "down" covers while the light lasts.
	lit bool
}

// unnumbered is the counter of a waiter whose cost is in no offer yet.
const unnumbered = math.MaxUint64

// CheckPort checks the form of a port's state.
func CheckPort(p Port) error {
	if p.Cost > evidence.MaxCost {
		return fmt.Errorf("port %q: a cost is at most %d, not %d", p.Name, evidence.MaxCost, p.Cost)
	}
	return evidence.CheckPort(p.Name)
}

// SetPort takes a change to a port that has passed CheckPort.
func (m *Machine) SetPort(now time.Time, state Port, tag Tag) {
	m.now = now
	m.stream.hurry()
	p := m.portAs(state)
	m.update(p, state.Light, state.Cost != 0 && p.tell(now, state))
	switch {
	case tag == 0:
	case p.light && p.repriced():
		p.waiting = append(p.waiting, waiter{tag, unnumbered, p.light})
	case p.light && (m.health(p) != working || p.saidDown && !p.up && p.phase != offering):
		p.waiting = append(p.waiting, waiter{tag, p.n + 1, p.light})
	case p.phase == settled && !p.hearsay:
		m.certify(tag)
	case p.hearsay:
		p.waiting = append(p.waiting, waiter{tag, p.n, p.light})
		m.demandProof(p, 0)
	default:
		p.waiting = append(p.waiting, waiter{tag, p.n, p.light})
		m.demandProof(p, checkAfter)
	}
}

// ListPorts takes the state of every port, each of which has passed CheckPort. One that is left out has no light.
func (m *Machine) ListPorts(now time.Time, states []Port) {
	m.now = now
	named := make(map[*port]bool, len(states))
	for _, state := range states {
		p := m.portAs(state)
		named[p] = true
		if !m.ports.listed && state.CostSet.IsZero() {
			state.CostSet = time.UnixMicro(0)
		}
		m.update(p, state.Light, state.Cost != 0 && (state.Cost != p.told.cost || !state.CostSet.IsZero()) && p.tell(m.now, state))
	}
	for _, p := range m.ports.all {
		if !named[p] {
			m.update(p, false, false)
		}
	}
	m.ports.listed, m.wiring.review = true, true
}

// portAs returns the port that a driver names. One that has had light since the agent started may be up
// in the view and carrying traffic, so it is given time to prove its link.
func (m *Machine) portAs(state Port) *port {
	known := m.ports.named[state.Name] != nil
	p := m.port(state.Name)
	if !known && !m.ports.listed && state.Light {
		p.light, p.bond.formed = true, true
		m.inherit(p)
		m.restoreGate(p)
		m.startPulse(p, unknown)
	} else if !known && !m.ports.listed {
		m.restoreGate(p)
		m.shutGate(p)
	}
	return p
}

func (m *Machine) port(name string) *port {
	p := m.ports.named[name]
	if p == nil {
		p = &port{name: name}
		m.ports.named[name], m.ports.all = p, append(m.ports.all, p)
		m.ports.unsettled++
		// Had the record shown the port up, the survey would have named it already.
		if m.stream.booted && m.survey.portsRead {
			m.enter(p, settled)
		}
	}
	return p
}

func (m *Machine) update(p *port, light, repriced bool) {
	before := m.health(p)
	if light != p.light {
		// What the neighbour said of itself and the cost goes with the light: the cable may lead elsewhere now.
		p.light, p.held = light, nil
		p.forgetPrice()
		m.startPulse(p, broken)
	}
	// A new cost waits for the handshake that is under way, or costs that change faster would never finish one.
	if after := m.health(p); after != before || repriced && after == working && p.phase != offering {
		m.restate(p)
	}
	if !light {
		m.shutGate(p)
		m.coverByDark(p)
	}
}

// coverByDark has the changes that wait be covered by the port's newest statement, which is a "down" if it has made any.
// A port that never worked while it had light makes no new one.
func (m *Machine) coverByDark(p *port) {
	for i, w := range p.waiting {
		p.waiting[i] = waiter{w.tag, min(w.n, p.n), false}
	}
	if p.phase == settled {
		m.release(p, p.n)
	}
}

// restate starts a new statement about a port, as its health calls for.
func (m *Machine) restate(p *port) {
	switch m.health(p) {
	case working:
		if m.stream.shakesHands() {
			m.offer(p)
		}
	case broken:
		p.bond = bond{}
		if !m.now.Before(p.gate.echoedUntil) {
			m.shutGate(p)
		}
		m.sayDown(p)
	case unknown: // The first keep-alives, or their absence, will tell.
	}
}

// sayDown queues a "down" in place of the port's unsigned statements.
func (m *Machine) sayDown(p *port) {
	if !m.stream.booted && p.n == 0 {
		return // The survey will tell whether it needs a statement.
	}
	far := farEndOf(p.peer)
	if p.waitsToSayDown() && p.unsigned[0].far != far {
		far = farEnd{}
	}
	m.raise(p)
	for i, w := range p.waiting {
		if w.lit && p.light {
			p.waiting[i].n = max(w.n, p.n+1)
		}
	}
	p.up, p.frame, p.mayBeUp, p.saidDown, p.unsigned = false, nil, false, true, nil
	m.enqueue(p, far, p.down(p.n))
}

func (p *port) down(n uint64) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: p.name, N: n}}}
}

// retract takes back what the view may hold of a port, and starts afresh if something answers there.
func (m *Machine) retract(p *port) {
	if m.sayDown(p); m.health(p) == working {
		m.restate(p)
	}
}

// sayUp notes that this end has signed an "up". That replaces an unsigned one, and the "down" of the
// same link. The "down" of another link stays, since the new statement may never reach the view.
func (p *port) sayUp(peer fact.End) {
	p.peer, p.up, p.mayBeUp = peer, true, true
	p.unsigned = slices.DeleteFunc(p.unsigned, func(s waitingStatement) bool { return s.up || s.far == farEndOf(peer) })
}

func (m *Machine) enter(p *port, next phase) {
	if p.phase == settled {
		m.ports.unsettled++
	}
	p.phase, p.tries, p.misses, p.retryAt, p.hearsay = next, 0, 0, time.Time{}, false
	if next == settled {
		m.ports.unsettled--
		p.voided = 0
		m.release(p, p.n)
	}
}

// release certifies the changes that the statement with counter n covers.
func (m *Machine) release(p *port, n uint64) {
	p.waiting = slices.DeleteFunc(p.waiting, func(w waiter) bool {
		if w.n <= n {
			m.certify(w.tag)
		}
		return w.n <= n
	})
}

// enqueue has the port's newest statement wait for a report.
func (m *Machine) enqueue(p *port, far farEnd, o *pb.Observation) {
	m.enter(p, queued)
	if p.unsigned = append(p.unsigned, waitingStatement{statement{p, p.n, p.up}, o, far}); !p.inQueue {
		p.inQueue, m.ports.queue = true, append(m.ports.queue, p)
	}
}

func (p *port) waitsToSayDown() bool { return len(p.unsigned) > 0 && !p.unsigned[0].up }

func (m *Machine) draftPorts(d *draft) {
	taken := 0
	for _, p := range m.ports.queue {
		if !m.draftPort(d, p) {
			break
		}
		p.inQueue = false
		taken++
	}
	m.ports.queue = slices.Delete(m.ports.queue, 0, taken)
}

// draftPort adds all of a port's statements or none, and reports whether the draft had room. An empty one has.
func (m *Machine) draftPort(d *draft, p *port) bool {
	with := *d
	for _, s := range p.unsigned {
		if !with.add(s.observation) {
			return false
		}
	}
	*d = with
	for _, s := range p.unsigned {
		if d.ports = append(d.ports, s.statement); s.n == p.n {
			m.enter(p, reported)
			p.seq = m.stream.last.at.Seq + 1
		}
	}
	p.unsigned = nil
	return true
}

// statement is what a report says of a port.
type statement struct {
	port *port
	n    uint64
	up   bool
}

// portReported takes the receipt of a statement. That is proof enough of a "down", which only a
// later statement of this end can supersede.
func (m *Machine) portReported(s statement) {
	p := s.port
	current := p.phase == reported && p.n == s.n
	switch {
	case current && s.up:
		m.enter(p, checking)
		m.retryPort(p, checkAfter)
	case current:
		m.enter(p, settled)
	case !s.up:
		m.release(p, s.n)
	}
}

// resetPorts forgets all of a boot, and leaves each link as a restart of the agent would.
func (m *Machine) resetPorts() {
	for _, p := range m.ports.all {
		m.enter(p, undecided)
		p.n, p.up, p.frame, p.mayBeUp, p.saidDown, p.unsigned = 0, false, nil, false, false, nil
		p.takePrice(0)
		for i := range p.waiting {
			p.waiting[i].n = 0
		}
		if p.bond.formed {
			m.inherit(p)
			m.renewNonce(p)
		}
	}
}

func (m *Machine) retryPort(p *port, after time.Duration) {
	p.retryAt = m.now.Add(after)
	m.ports.wake = earliest(m.ports.wake, p.retryAt)
}

func (m *Machine) tickPorts() {
	if !m.due(m.ports.wake) {
		return
	}
	m.ports.wake = time.Time{}
	var span *pb.PortSpan
	tagged := false
	for _, p := range m.ports.all {
		m.tickPulse(p)
		m.tickBond(p)
		switch {
		case p.phase == offering && m.due(p.retryAt):
			p.tries++
			m.repeatFrame(p)
			m.retryPort(p, doubled(offerAgain, p.tries, offerLimit))
		// Ports whose turn is near join in, so that one query serves a whole boot's handshakes.
		case p.phase == checking && p.retryAt.Sub(m.now) <= checkAfter/2:
			if p.tries++; p.tries > 1 {
				m.repeatFrame(p)
			}
			m.retryPort(p, doubled(checkAfter, p.tries, checkLimit))
			span, tagged = receipt.Widen(span, p.name), tagged || len(p.waiting) > 0
		}
		m.ports.wake = earliest(m.ports.wake, p.retryAt, p.pulse.sendAt, p.pulse.goodUntil, p.bond.until, p.gate.until)
	}
	if span != nil && !m.late() && (tagged || !m.strained()) {
		m.askOne(&pb.RecordQuery{Scope: &pb.RecordScope{Ports: span}})
	}
}

// strained reports whether the cluster has lately had no credit to give, so that a neighbour's report is likely to wait.
func (m *Machine) strained() bool {
	return m.outbox.backlog > 0 || m.courier.strainedSince(m.now.Add(-checkLimit))
}

// end returns this end of a port's link, with its newest counter.
func (m *Machine) end(p *port) fact.End {
	s := &m.stream
	return fact.End{Switch: s.id, Name: p.name, Counter: fact.Counter{Generation: s.generation, Boot: s.last.at.Boot, N: p.n}}
}
