package reporter

import (
	"errors"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/relay"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A switch is cut off once no controller answers, or it has waited for unservedAfter with too few in reach to be
	// sure of an honest one. It also allows them that long from its start.
	unservedAfter = 5 * time.Second
	// A carrier has had a receipt within proofLasts. While it is asked for a way, it signs a heartbeat
	// to have another after proofRenewal. So nobody offers a way for long while there is no quorum.
	proofRenewal, proofLasts = 8 * time.Second, 12 * time.Second
	// A switch that has started, or was cut off, carries nothing for a time that grows with its number, and thus with
	// the network: up to a minute, in which its neighbours' own calls are likely to get through.
	settlePerSwitch, settleLimit = 500 * time.Microsecond, time.Minute
	// A switch polls every pollSoon while it waits, and for busyFor after a decision. Otherwise it polls every pollForRules
	// if it takes decisions, and else every pollIdle.
	pollSoon, busyFor, pollForRules, pollIdle = 100 * time.Millisecond, 2 * time.Second, 500 * time.Millisecond, 4 * time.Second
	// drainWithin is how long after an outage the last switches may take to be served.
	drainWithin = 3 * time.Second
	// answerLasts is how long after an answer changes are signed. With no way they wait, and merge.
	answerLasts = 20 * time.Second
)

// ErrRelayed says that the switch is served only through its neighbours.
var ErrRelayed = errors.New("no controller serves this switch, so it polls one through its neighbours")

// relaying joins the machine to its relay.Node. It is the node's relay.Switch.
type relaying struct {
	m    *Machine
	node *relay.Node
	// sealer is made at the first poll.
	sealer *receipt.Sealer

	cutOff bool
	// known and saved are the machine's newest version and receipt at the last look. provedAt is when a home, and not a neighbour,
	// last brought a receipt, and steadySince since when the switch has not been cut off.
	known                 stamp
	saved                 evidence.Position
	provedAt, steadySince time.Time
	// askedSince is since when some neighbour has wanted a way, or zero.
	askedSince time.Time
	// probed says that the homes have been probed since then.
	probed bool
	// answeredAt is when a poll was last answered.
	answeredAt time.Time
	// signed is the newest report at the last look.
	signed link
	// queries go in each poll until an answer has a record. The first asked of them have been in one.
	queries []*pb.RecordQuery
	asked   int
}

// role works out the switch's part, and returns when time alone may change it.
func (r *relaying) role() (relay.Role, time.Time) {
	m, s := r.m, &r.m.stream
	proved := r.known != s.newest
	if proved && r.saved != s.saved.Position {
		r.provedAt = m.now
	}
	r.known, r.saved = s.newest, s.saved.Position
	if r.cutOff && r.answeredAt.IsZero() || m.courier.allBehind(m.now) {
		// No neighbour had a way either, so the controllers were out, or they say that they are behind. A way offered before
		// their backlog has gone floods the network.
		r.steadySince = m.now.Add(drainWithin)
	} else if r.cutOff || r.steadySince.IsZero() {
		r.steadySince = m.now
	}
	cutAt := r.cutOffAt()
	if r.cutOff = m.due(cutAt) || r.cutOff && !proved && !m.courier.reachesHonest(); r.cutOff {
		return relay.CutOff, time.Time{}
	}
	if r.queries, r.asked, r.answeredAt = nil, 0, (time.Time{}); !s.booted || r.steadySince.IsZero() || !r.node.Asked(m.now) {
		r.askedSince = time.Time{}
		return relay.Bystander, cutAt
	}
	// Only a later receipt shows that the asker is cut off, and not the controllers. If they have all died, a way that
	// some switch offers on an older one goes round the network's loops until it has grown to relay.MaxHops.
	if r.askedSince.IsZero() {
		r.askedSince, r.provedAt, r.probed = m.now, time.Time{}, false
	}
	if settled := r.steadySince.Add(min(time.Duration(s.id)*settlePerSwitch, settleLimit)); m.now.Before(settled) {
		return relay.Bystander, earliest(cutAt, settled)
	}
	if m.courier.workingAt.Before(r.askedSince) { // In an outage, a heartbeat from every switch would add to the backlog.
		if !r.probed {
			m.outbox.probeHomes(m.now)
		}
		r.probed = true
		return relay.Bystander, cutAt
	}
	s.heartbeatAt = earliest(s.heartbeatAt, latest(r.provedAt, s.signedAt).Add(proofRenewal))
	if s.signedAt.Before(r.askedSince) && r.provedAt.IsZero() {
		s.heartbeatAt = m.now
	}
	if lapses := r.provedAt.Add(proofLasts); m.now.Before(lapses) {
		return relay.Carrier, earliest(cutAt, lapses)
	}
	return relay.Bystander, cutAt
}

// cutOffAt returns when the switch is cut off if nothing changes, or zero.
func (r *relaying) cutOffAt() time.Time {
	switch c := &r.m.courier; {
	case c.alone() && r.m.stream.bootedAt.IsZero():
		return r.m.started.Add(unservedAfter)
	case c.alone():
		return r.m.now
	case c.waits() && !c.reachesHonest() && (!c.thrifty() || c.tries > stayFor): // It has tried the other controllers.
		return c.since.Add(unservedAfter)
	}
	return time.Time{}
}

// room returns how many more bytes of reports the switch may sign. What the neighbours say of credit proves nothing, and a poll has its own bound.
func (m *Machine) room() int {
	if r := &m.relaying; r.cutOff && m.now.Sub(r.answeredAt) < answerLasts {
		return evidence.MaxReportSize
	}
	if m.awaitsGrant() {
		return 0
	}
	return m.courier.credit.bytes - m.stream.unsaved
}

// flush has the node send what is due, and returns when to call it again.
func (r *relaying) flush(role relay.Role) time.Time {
	m, every := r.m, pollIdle
	if r.signed != m.stream.last {
		r.signed = m.stream.last
		r.node.Hurry()
	}
	switch {
	case !r.cutOff:
	case m.courier.waits() || len(r.queries) > 0 || m.now.Sub(m.decidedAt) < busyFor:
		every = pollSoon
	case m.config.Installs:
		every = pollForRules
	}
	return r.node.Flush(m.now, role, every)
}

// ask has a query go in the next polls, if the switch is cut off.
func (r *relaying) ask(q *pb.RecordQuery) {
	if !r.cutOff || slices.ContainsFunc(r.queries, func(o *pb.RecordQuery) bool { return proto.Equal(o, q) }) {
		return
	}
	if r.queries = append(r.queries, q); len(r.queries) > receipt.MaxPollQueries {
		r.queries, r.asked = r.queries[1:], max(r.asked-1, 0)
	}
}

// Ports implements relay.Switch.
func (r *relaying) Ports() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, p := range r.m.ports.all {
			if r.open(p) && !yield(p.name) {
				return
			}
		}
	}
}

// Open implements relay.Switch.
func (r *relaying) Open(name string) bool {
	p := r.m.ports.named[name]
	return p != nil && r.open(p)
}

// open needs no handshake, which a switch that starts while it is cut off cannot have yet.
func (r *relaying) open(p *port) bool {
	_, planned := r.m.wiring.wires[p.name]
	return r.m.keepAlives.health(p) == working && (planned || r.m.wiring.wires == nil)
}

// Poll implements relay.Switch.
func (r *relaying) Poll() []byte {
	m := r.m
	if r.sealer == nil {
		r.sealer = receipt.NewSealer(m.config.Key.Public(), m.config.Seed)
	}
	poll := &pb.SwitchMessage{Probe: newProbe(m.now, plainProbe), Queries: r.queries, Contest: m.contestEntry()}
	m.complete(poll)
	r.asked = len(r.queries)
	room := evidence.MaxReportSize
	for _, report := range m.stream.window {
		if room -= len(report.entry); room < 0 {
			break
		}
		poll.Reports = append(poll.Reports, report.entry)
	}
	r.sealer.Seal(poll, m.lineage.Roster())
	body, _ := poll.MarshalVT() // It never fails.
	signed := &pb.SignedPoll{Key: m.config.Key.Public().Bytes(), Signature: m.config.Key.Sign(keys.Poll, m.lineage.Cluster(), ident.Sum(body)), Poll: body}
	raw, _ := signed.MarshalVT() // It never fails.
	return raw
}

// Send implements relay.Switch.
func (r *relaying) Send(port string, frame *pb.RelayFrame) {
	r.m.out.Frames = append(r.m.out.Frames, Frame{port, encodeFrame(&pb.LinkFrame{Kind: &pb.LinkFrame_Relay{Relay: frame}})})
}

// Hand implements relay.Switch. Successive polls go to each home in turn, as any may lie. They go by a stream, since any answer may be large.
func (r *relaying) Hand(p *pb.RelayParcel) {
	order := r.m.courier.order(r.m.now)
	r.m.outbox.byStream(ident.Member(order[p.Turn%uint32(len(order))]), &pb.SwitchMessage{Relayed: p})
}

// Answered implements relay.Switch. Anybody can seal, so what is not sealed is worth as much: both need their proofs.
func (r *relaying) Answered(content []byte) {
	if r.sealer == nil {
		return
	}
	if opened, ok := r.sealer.OpenAnswer(content); ok {
		content = opened
	}
	r.m.out.Answers = append(r.m.out.Answers, content)
}

// ReceiveAnswer takes one of Effects.Answers, decoded, but for its decision. An error means that someone on the way has lied.
func (m *Machine) ReceiveAnswer(now time.Time, answer *pb.HomeMessage) error {
	r := &m.relaying
	if m.now = now; !r.cutOff {
		return nil
	}
	if r.answeredAt.IsZero() {
		m.observer.Problem(0, ErrRelayed)
	}
	r.answeredAt = now
	if len(answer.Records) > 0 {
		r.queries, r.asked = r.queries[r.asked:], 0
	}
	direct := r.known != m.stream.newest
	err := m.receiveProofs(0, answer)
	if !direct {
		r.known = m.stream.newest
	}
	return err
}
