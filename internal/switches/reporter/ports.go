package reporter

import (
	"fmt"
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
}

type port struct {
	name  string
	light bool
	// price is the later of own and the neighbour's. told is own as the driver gave it.
	price, own, told price
	phase            phase
	// n is the counter of the newest offer or statement.
	n uint64
	// peer is the other end in the newest "up" that this end signed; up says that no offer or
	// "down" has followed it.
	peer fact.End
	up   bool
	// faces is where the cable is known to lead. It is recalled if only an earlier run's statement says so,
	// which counts until the link fails, and not once the port is relit, that is, its light has changed.
	faces           farEnd
	recalled, relit bool
	// observation is a queued port's statement, and seq the report that took it, or 0 if the other
	// end reports it.
	observation *pb.Observation
	seq         uint64
	inQueue     bool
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
}

// waiter is a change that any certified statement from counter n on covers.
type waiter struct {
	tag Tag
	n   uint64
}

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
	p := m.port(state.Name)
	m.update(p, state.Light, state.Cost != 0 && p.tell(now, state))
	switch {
	case tag == 0:
	case p.light && m.health(p) != working:
		p.waiting = append(p.waiting, waiter{tag, p.n + 1})
	case p.phase == settled && !p.hearsay:
		m.certify(tag)
	case p.hearsay:
		p.waiting = append(p.waiting, waiter{tag, p.n})
		m.demandProof(p, 0)
	default:
		p.waiting = append(p.waiting, waiter{tag, p.n})
		m.demandProof(p, checkAfter)
	}
}

// listPorts takes the state of every port. One that is left out has no light.
func (m *Machine) listPorts(states []Port) {
	named := make(map[*port]bool, len(states))
	for _, state := range states {
		p := m.port(state.Name)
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
	m.ports.listed = true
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
		p.light, p.held, p.price, p.relit = light, nil, p.own, m.ports.listed
		m.face(p, farEnd{})
		m.lightChanged(p)
	}
	if after := m.health(p); after != before || repriced && after == working {
		m.restate(p)
	}
}

// restate starts a new statement about a port, in place of any that is under way.
func (m *Machine) restate(p *port) {
	if p.recalled && m.health(p) == broken {
		m.face(p, farEnd{})
	}
	if !m.stream.shakesHands() {
		return
	}
	switch m.health(p) {
	case working:
		m.offer(p)
	case broken:
		if !m.stream.booted && p.n == 0 {
			return // The survey will tell whether it needs a statement.
		}
		m.raise(p)
		p.up, p.frame = false, nil
		m.enqueue(p, &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: p.name, N: p.n}}})
	case unknown: // The first keep-alives, or their absence, will tell.
	}
}

func (m *Machine) enter(p *port, next phase) {
	if p.phase == settled {
		m.ports.unsettled++
	}
	p.phase, p.observation, p.tries, p.misses, p.retryAt, p.hearsay = next, nil, 0, 0, time.Time{}, false
	if next == settled {
		m.ports.unsettled--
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

func (m *Machine) enqueue(p *port, o *pb.Observation) {
	m.enter(p, queued)
	if p.observation = o; !p.inQueue {
		p.inQueue, m.ports.queue = true, append(m.ports.queue, p)
	}
}

func (p *port) waitsToSayDown() bool { return p.phase == queued && !p.up }

func (m *Machine) draftPorts(d *draft) {
	taken := 0
	for _, p := range m.ports.queue {
		if p.phase == queued {
			if !d.add(p.observation) {
				break
			}
			m.enter(p, reported)
			p.seq, d.ports = m.stream.last.at.Seq+1, append(d.ports, statement{p, p.n, p.up})
		}
		p.inQueue = false
		taken++
	}
	m.ports.queue = slices.Delete(m.ports.queue, 0, taken)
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

func (m *Machine) resetPorts() {
	for _, p := range m.ports.all {
		m.enter(p, undecided)
		p.n, p.up, p.frame = 0, false, nil
		for i := range p.waiting {
			p.waiting[i].n = 0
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
	for _, p := range m.ports.all {
		m.tickPulse(p)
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
			span = receipt.Widen(span, p.name)
		}
		m.ports.wake = earliest(m.ports.wake, p.retryAt, p.pulse.sendAt, p.pulse.goodUntil)
	}
	if span != nil && !m.late() {
		m.askOne(&pb.RecordQuery{Scope: &pb.RecordScope{Ports: span}})
	}
}

// portsSeen compares the ports with a record from the current boot.
func (m *Machine) portsSeen(span *pb.PortSpan, facts *receipt.Facts) {
	if span == nil {
		return
	}
	for i := range facts.Ports {
		if m.portSeen(&facts.Ports[i]); !m.stream.booted {
			return
		}
	}
	for _, p := range m.ports.all {
		if p.phase == settled || !facts.Covers(span, p.name) {
			continue
		}
		switch {
		case p.phase == undecided && m.health(p) == broken:
			m.enter(p, settled)
		case p.phase == checking && p.seq != 0 && p.seq <= facts.Stream.Seq:
			m.supersede(p)
		case p.phase == checking && p.seq == 0 && p.missedAt < m.stream.newest.version:
			p.missedAt = m.stream.newest.version
			if p.misses++; p.misses > patience && p.tries > patience {
				m.offer(p)
			}
		}
	}
}

// supersede starts again after the view passed over this end's "up": the other end had rebooted or
// changed its key. The pause keeps a neighbour that does so on purpose from filling the stream.
func (m *Machine) supersede(p *port) {
	m.prepareOffer(p)
	m.retryPort(p, offerAgain)
}

func (m *Machine) portSeen(record *fact.Port) {
	p := m.ports.named[record.Name]
	if p == nil {
		if !record.SaysUp() {
			return
		}
		p = m.port(record.Name)
	}
	if p.faces == (farEnd{}) && m.health(p) != broken && !p.relit && record.SaysUp() {
		m.face(p, farEnd{record.Peer.Switch, record.Peer.Name})
		p.recalled = true
	}
	own := m.end(p).Counter
	switch order := record.Compare(own); {
	case order > 0, order == 0 && (record.SaysUp() != p.up || p.up && record.Peer != p.peer):
		m.reboot(fmt.Errorf("%w: statement %d about port %q", ErrStolenKey, record.N, p.name))
	case order == 0:
		if p.up && p.seq != 0 && p.phase != settled {
			m.tellSaved(p)
		}
		m.enter(p, settled)
	case p.n == 0 && record.SaysUp() && m.health(p) == broken:
		m.restate(p)
	case record.Generation == own.Generation && record.Boot == own.Boot:
		m.release(p, record.N)
	}
}

// end returns this end of a port's link, with its newest counter.
func (m *Machine) end(p *port) fact.End {
	s := &m.stream
	return fact.End{Switch: s.id, Name: p.name, Counter: fact.Counter{Generation: s.generation, Boot: s.last.at.Boot, N: p.n}}
}
