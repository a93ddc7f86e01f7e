package reporter

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// MaxSmall is the most bytes of reports in a message that the standbys get too. A larger report is bulk, and goes to
	// the carrier alone, usually by a stream.
	MaxSmall = receipt.RestingCredit

	// A switch's number is a measure of its network's size. So the first switches probe their homes every probeOften,
	// and a controller that starts soon has witnesses, while a large network stays cheap both at rest and in an outage.
	probeOften, probePerSwitch = 1500 * time.Millisecond, 3 * time.Millisecond
	// Past each witnesses of them, probePerSwitch counts once more.
	witnesses = 256
	// A switch that takes decisions keeps its way through a NAT open, which lasts for 30 s. Others have only news to miss.
	probeForRules, probeSeldom = 21 * time.Second, time.Minute
)

func (m *Machine) chooseHomes() {
	ranked := rank(m.lineage.Roster(), m.config.Key.Public(), m.holdings.convicted)
	ids := make([]ident.Member, len(ranked))
	for i, member := range ranked {
		ids[i] = member.ID
	}
	m.out.Homes = homesAmong(m.lineage.Roster(), ranked)
	m.courier.setControllers(m.now, ids, len(m.out.Homes))
}

// Measured gives a round trip to a controller that the driver has seen. The machine also measures them itself.
func (m *Machine) Measured(id ident.Member, roundTrip time.Duration) {
	m.courier.measured(id, roundTrip)
}

// Reached says that the driver has a new way to a controller, and has lost what was sent to it before.
func (m *Machine) Reached(now time.Time, id ident.Member) {
	if m.now = now; m.courier.find(id) == nil {
		return
	}
	m.uplink.repeatTo(id)
	if m.outbox.probe(m.now, id); !m.stream.enrolled && m.peers.asked == 0 {
		m.peers.askAboutNeighbours(id)
	}
}

// Lost says that the driver's way to a controller has failed. The machine would find that out in time.
func (m *Machine) Lost(now time.Time, id ident.Member) {
	m.now = now
	m.courier.lost(now, id)
	m.uplink.failedBy(id)
}

func (r *report) isBulk() bool { return len(r.entry) > MaxSmall }

// mayCopy reports whether bulk may go by a controller's stream once more, and counts that. Once f+1 controllers' streams have it, one of
// which is honest, the line is most likely slow, and a stream keeps each copy until it has crossed. To send one the same again gains less.
func (r *report) mayCopy(now time.Time, to ident.Member, homes int) bool {
	repeats := slices.Contains(r.holders, to)
	if r.copies >= homes && (repeats || len(r.holders) >= homes) && now.Sub(r.copiedAt) < patienceLimit {
		return false
	}
	if r.copies, r.copiedAt = r.copies+1, now; !repeats {
		r.holders = append(r.holders, to)
	}
	return true
}

// forgetCopies is for when those that some controllers had are known to be lost.
func (s *stream) forgetCopies(lost func(ident.Member) bool) {
	for _, r := range s.window {
		r.holders = slices.DeleteFunc(r.holders, lost)
	}
}

// stoodBy reports whether the switch waits for a receipt, and the standbys have all its reports.
func (s *stream) stoodBy() bool {
	return len(s.window) > 0 && !slices.ContainsFunc(s.window, (*report).isBulk)
}

// send decides what goes to whom, and completes the messages. After a retry that is all which the switch waits for.
func (m *Machine) send(retry bool) {
	c, o := &m.courier, &m.outbox
	if o.backlog = 0; m.stream.booted && m.room() <= 0 {
		o.backlog = m.backlog()
	}
	if retry && (c.spell != hushed || c.thrifty() || c.tries%stayFor == 0) { // The line may have failed only on the way back.
		if o.late, o.sent = o.late || o.sent > 0, 0; slices.ContainsFunc(m.stream.window, (*report).isBulk) {
			c.bulkIsLate(m.now)
		}
	}
	if c.spell == returning {
		c.resume(m.now)
		m.stream.forgetCopies(func(ident.Member) bool { return true })
		o.late, o.sent, o.asked = false, 0, 0
	}
	c.reviewSpell(m.now)
	// While more receipts are late, those changes have yet to be signed.
	if m.uplink.sendReports(); c.tries == 0 && !m.stream.late() {
		o.late = false
	}
	o.mendWays(m.now, retry, m.stream.enrolled)
	if contest := m.contestDue(retry); contest != nil {
		for _, id := range c.order(m.now) {
			o.to(ident.Member(id), false, 0).Contest = contest
		}
	}
	// A report's first retry may be one of a whole slow burst's, and asks for nothing but the receipt.
	if retry && (c.tries > 1 || !m.stream.stoodBy()) {
		o.probeAtRetry(m.now)
	}
	o.askForCredit(m.now, retry)
	o.keepInTouch(m.now)
	c.arm(m.now, len(m.stream.window) > 0 || !m.stream.enrolled || o.backlog > 0 || m.contesting() || m.survey.portsAreLate(), m.allowance(), m.uplink.spent())
}

// allowance returns how much longer than usual the reports under way may take. To send bulk again feeds an overload, so it
// is given plenty unless a link or a repair waits behind it.
func (m *Machine) allowance() time.Duration {
	const perByte, slowFactor, longest = time.Microsecond, 30, 1500 * time.Millisecond
	window, least := m.stream.window, time.Duration(m.stream.unsaved)*perByte
	if m.courier.tries == 0 && m.stream.stoodBy() && !m.heldUp() {
		return least + m.courier.patience()
	}
	if !slices.ContainsFunc(window, (*report).isBulk) || len(m.ports.queue) > 0 || m.now.Sub(m.decidedAt) < busyFor ||
		slices.ContainsFunc(window, func(r *report) bool { return len(r.ports) > 0 }) {
		return least
	}
	return min(slowFactor*(least+time.Duration(m.backlog())*perByte), longest)
}

// heldUp reports whether more than the receipts waits for a retry: changes are signed at it, and ports ask for their records after it.
func (m *Machine) heldUp() bool {
	return m.backlog() > 0 || m.ports.unsettled > 0 && slices.ContainsFunc(m.ports.all, func(p *port) bool { return p.up && p.phase != settled })
}

// post returns the messages that have gathered, complete.
func (m *Machine) post() []Envelope {
	for _, e := range m.outbox.messages {
		if e.Message.Probe != nil && m.stream.witness.lost { // It knows of a fork, and waits for no turn.
			m.uplink.bearWitness(e.To, &pb.HomeMessage{ShowNewest: true})
		}
	}
	all, joined := m.outbox.take()
	for i, e := range all {
		m.complete(e.Message)
		e.Message.Unenrolled = e.Message.Unenrolled && i < joined // A probe that goes apart draws nothing but its echo.
	}
	return all
}

// complete adds what every message says.
func (m *Machine) complete(message *pb.SwitchMessage) {
	message.Epoch, message.Holds, message.Unenrolled = m.lineage.Roster().Epoch, m.holdings.now, !m.stream.enrolled
	if p := message.Probe; p != nil {
		p.Roster, p.Header = m.lineage.Roster().Hash[:], m.stream.witness.header()
	}
	if m.TakesRules() {
		if message.Decided = new(uint64); m.decided.epoch == message.Epoch {
			*message.Decided = m.decided.version
		}
	}
}

// Decided says that the driver has taken the decision with that seal.
func (m *Machine) Decided(now time.Time, seal *pb.DecisionSeal) {
	m.decided, m.decidedAt = stamp{seal.Epoch, seal.Version}, now
}
