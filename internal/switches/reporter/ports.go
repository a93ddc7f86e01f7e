package reporter

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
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
	*shared
	stream *stream
	survey *survey
	uplink *uplink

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
	p := m.links.portAs(state)
	m.links.update(p, state.Light, state.Cost != 0 && p.tell(now, state))
	switch {
	case tag == 0:
	case p.light && p.repriced():
		p.waiting = append(p.waiting, waiter{tag, unnumbered, p.light})
	case p.light && (m.keepAlives.health(p) != working || p.saidDown && !p.up && p.phase != offering):
		p.waiting = append(p.waiting, waiter{tag, p.n + 1, p.light})
	case p.phase == settled && !p.hearsay:
		m.stream.certify(tag)
	case p.hearsay:
		p.waiting = append(p.waiting, waiter{tag, p.n, p.light})
		m.ports.demandProof(p, 0)
	default:
		p.waiting = append(p.waiting, waiter{tag, p.n, p.light})
		m.ports.demandProof(p, checkAfter)
	}
}

// ListPorts takes the state of every port, each of which has passed CheckPort. One that is left out has no light.
func (m *Machine) ListPorts(now time.Time, states []Port) {
	m.now = now
	named := make(map[*port]bool, len(states))
	for _, state := range states {
		p := m.links.portAs(state)
		named[p] = true
		if !m.ports.listed && state.CostSet.IsZero() {
			state.CostSet = time.UnixMicro(0)
		}
		m.links.update(p, state.Light, state.Cost != 0 && (state.Cost != p.told.cost || !state.CostSet.IsZero()) && p.tell(m.now, state))
	}
	for _, p := range m.ports.all {
		if !named[p] {
			m.links.update(p, false, false)
		}
	}
	m.ports.listed, m.wiring.review = true, true
}

func (ps *portSet) port(name string) *port {
	p := ps.named[name]
	if p == nil {
		p = &port{name: name}
		ps.named[name], ps.all = p, append(ps.all, p)
		ps.unsettled++
		// Had the record shown the port up, the survey would have named it already.
		if ps.stream.booted && ps.survey.portsRead {
			ps.enter(p, settled)
		}
	}
	return p
}

// coverByDark has the changes that wait be covered by the port's newest statement, which is a "down" if it has made any.
// A port that never worked while it had light makes no new one.
func (ps *portSet) coverByDark(p *port) {
	for i, w := range p.waiting {
		p.waiting[i] = waiter{w.tag, min(w.n, p.n), false}
	}
	if p.phase == settled {
		ps.release(p, p.n)
	}
}

// sayDown queues a "down" in place of the port's unsigned statements.
func (ps *portSet) sayDown(p *port) {
	if !ps.stream.booted && p.n == 0 {
		return // The survey will tell whether it needs a statement.
	}
	far := farEndOf(p.peer)
	if p.waitsToSayDown() && p.unsigned[0].far != far {
		far = farEnd{}
	}
	ps.raise(p)
	for i, w := range p.waiting {
		if w.lit && p.light {
			p.waiting[i].n = max(w.n, p.n+1)
		}
	}
	p.up, p.frame, p.mayBeUp, p.saidDown, p.unsigned = false, nil, false, true, nil
	ps.enqueue(p, far, p.down(p.n))
}

func (p *port) down(n uint64) *pb.Observation {
	return &pb.Observation{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: p.name, N: n}}}
}

// sayUp notes that this end has signed an "up". That replaces an unsigned one, and the "down" of the
// same link. The "down" of another link stays, since the new statement may never reach the view.
func (p *port) sayUp(peer fact.End) {
	p.peer, p.up, p.mayBeUp = peer, true, true
	p.unsigned = slices.DeleteFunc(p.unsigned, func(s waitingStatement) bool { return s.up || s.far == farEndOf(peer) })
}

func (ps *portSet) enter(p *port, next phase) {
	if p.phase == settled {
		ps.unsettled++
	}
	p.phase, p.tries, p.misses, p.retryAt, p.hearsay = next, 0, 0, time.Time{}, false
	if next == settled {
		ps.unsettled--
		p.voided = 0
		ps.release(p, p.n)
	}
}

// release certifies the changes that the statement with counter n covers.
func (ps *portSet) release(p *port, n uint64) {
	p.waiting = slices.DeleteFunc(p.waiting, func(w waiter) bool {
		if w.n <= n {
			ps.stream.certify(w.tag)
		}
		return w.n <= n
	})
}

// enqueue has the port's newest statement wait for a report.
func (ps *portSet) enqueue(p *port, far farEnd, o *pb.Observation) {
	ps.enter(p, queued)
	if p.unsigned = append(p.unsigned, waitingStatement{statement{p, p.n, p.up}, o, far}); !p.inQueue {
		p.inQueue, ps.queue = true, append(ps.queue, p)
	}
}

func (p *port) waitsToSayDown() bool { return len(p.unsigned) > 0 && !p.unsigned[0].up }

func (ps *portSet) draft(d *draft) {
	taken := 0
	for _, p := range ps.queue {
		if !ps.draftPort(d, p) {
			break
		}
		p.inQueue = false
		taken++
	}
	ps.queue = slices.Delete(ps.queue, 0, taken)
}

// draftPort adds all of a port's statements or none, and reports whether the draft had room. An empty one has.
func (ps *portSet) draftPort(d *draft, p *port) bool {
	with := *d
	for _, s := range p.unsigned {
		if !with.add(s.observation) {
			return false
		}
	}
	*d = with
	for _, s := range p.unsigned {
		if d.ports = append(d.ports, s.statement); s.n == p.n {
			ps.enter(p, reported)
			p.seq = ps.stream.last.at.Seq + 1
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

// reported takes the receipt of a statement. That is proof enough of a "down", which only a
// later statement of this end can supersede.
func (ps *portSet) reported(s statement) {
	p := s.port
	current := p.phase == reported && p.n == s.n
	switch {
	case current && s.up:
		ps.enter(p, checking)
		ps.retry(p, checkAfter)
	case current:
		ps.enter(p, settled)
	case !s.up:
		ps.release(p, s.n)
	}
}

func (ps *portSet) retry(p *port, after time.Duration) {
	p.retryAt = ps.now.Add(after)
	ps.wake = earliest(ps.wake, p.retryAt)
}

// raise moves a port's counter on, for a new offer or statement.
func (ps *portSet) raise(p *port) {
	if ps.stream.booted {
		p.n = max(p.n, claimCounters)
	}
	p.n++
}

// nearLimit reports whether the view may have no room for a port. It keeps those that the switch no longer has.
func (ps *portSet) nearLimit() bool { return ps.survey.mostPorts+len(ps.all) > fact.MaxPorts }

// askOne asks about some ports. One may have asked before by its timer, or on its neighbour's word.
func (ps *portSet) askOne(q *pb.RecordQuery) {
	ps.uplink.ask(q, slices.ContainsFunc(ps.all, func(p *port) bool {
		return p.phase == checking && (p.tries > 1 || p.tries > 0 && ps.now.Sub(p.askedAt) < checkLimit)
	}))
}

// recheck ends the waits that grew while a receipt was late, and no port asked.
func (ps *portSet) recheck() {
	for _, p := range ps.all {
		if len(p.waiting) > 0 && p.tries > 0 {
			ps.demandProof(p, 0)
		}
	}
}

// upReported settles a link-up whose receipt shows that the view stored it. For any other it asks for the port's record.
func (ps *portSet) upReported(said statement, seq uint64) {
	p, saved := said.port, &ps.stream.saved
	switch stored, current := saved.Padded && saved.Lapsed < seq, p.phase == checking && p.n == said.n; {
	case !said.up:
	case stored && current:
		ps.tellSaved(p)
		ps.enter(p, settled)
	case stored:
		ps.release(p, said.n)
	case current:
		ps.retry(p, 0)
	}
}

func (ps *portSet) distrustHearsay() {
	for _, p := range ps.all {
		ps.demandProof(p, checkLimit)
	}
}
