package reporter

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Receive takes a controller's message, but for its decision. An error means that the controller sent something false or malformed.
func (m *Machine) Receive(now time.Time, from ident.Member, message *pb.HomeMessage) error {
	m.now = now
	if k := m.courier.find(from); k != nil && message.Echo != 0 {
		k.switches = message.Switches
		if m.outbox.judge(now, k, probeKind(message.Echo%probeKinds)) {
			m.Reached(now, from)
		}
		m.courier.echoed(now, from, now.Sub(time.UnixMicro(int64(message.Echo))))
	}
	if retryAfter := time.Duration(message.RetryAfterMs) * time.Millisecond; isAnswer(message) {
		m.courier.answered(now, from, retryAfter)
	} else {
		m.courier.pushed(now, from, retryAfter)
	}
	m.uplink.bearWitness(from, message)
	saved := m.stream.saved.Position
	if err := m.receiveProofs(from, message); err != nil {
		m.courier.giveUpOn(now, from)
		return err
	}
	if s := &m.stream; !s.booted && len(s.window) > 0 && message.Credit > 0 && len(message.Receipt)+len(message.Records) > 0 {
		m.contest.race.provedBy(from, m.courier.homes, s.header.Time, time.Duration(message.LagMs)*time.Millisecond)
	}
	stale := message.Refusal.GetReason() == pb.RefusalReason_REFUSAL_REASON_STALE
	m.courier.granted(now, from, int(min(message.Credit, math.MaxInt32)), saved != m.stream.saved.Position, len(m.stream.window) > 0, stale)
	if !m.stream.booted {
		m.courier.avoidStale(now)
	}
	if message.Dropped {
		m.courier.dropped(now, from)
	}
	if message.Refusal != nil {
		m.refused(from, message.Refusal)
	}
	if message.Relayed != nil {
		m.relaying.node.HandBack(message.Relayed)
	}
	if message.Fetch != nil {
		m.outbox.called(from, message.Fetch)
	}
	return nil
}

// receiveProofs takes the parts of a message that need no trust. From is 0 if the neighbours have brought it.
func (m *Machine) receiveProofs(from ident.Member, message *pb.HomeMessage) error {
	if news := message.EpochNews; news != nil {
		if err := m.receiveNews(news.Changes); err != nil {
			return err
		}
	}
	if len(message.Receipt) > 0 && len(m.stream.window) > 0 { // A late report gets several.
		record, err := receipt.ReadPacked(message.Receipt)
		if err == nil {
			err = m.receiveRecord(from, &record)
		}
		if err != nil {
			return err
		}
	}
	for _, encoded := range message.Records {
		record, err := receipt.Read(encoded)
		if err == nil {
			err = m.receiveRecord(from, &record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) refused(by ident.Member, r *pb.ReportRefusal) {
	at := evidence.Position{Boot: r.Boot, Seq: r.Seq}
	// A controller that has no record to give refuses the boot before it is signed.
	if !m.stream.enrolled || slices.ContainsFunc(m.stream.window, func(r *report) bool { return r.at == at }) {
		m.observer.Refused(by, r)
		m.uplink.failedBy(by)
	}
}

// receiveNews follows changes of membership. Every home sends them.
func (m *Machine) receiveNews(changes []*pb.EpochChange) error {
	next, err := m.lineage.Advance(m.stream.header.Version(), changes)
	if next != m.lineage {
		m.adopt(next)
	}
	return err
}

// adopt takes a longer lineage, which has been checked against the switch's own.
func (m *Machine) adopt(lineage *cert.Lineage) {
	epoch := m.lineage.Roster().Epoch
	m.lineage, m.out.Lineage = lineage, lineage
	if m.stream.enrolled && lineage.Roster().LastRecovery > epoch {
		m.startAfresh()
	}
	m.chooseHomes()
}

// startAfresh forgets what was proved before a recovery, which may have taken back any key, and even this switch's number.
func (m *Machine) startAfresh() {
	m.reboot(errRecovered)
	m.stream.hurry() // The pause is for thieves, who cannot bring about a recovery.
	m.contest.race = race{}
	m.stream.enrolled, m.stream.claim, m.stream.saved = false, claim{}, fact.Stream{}
	m.peers.forget()
	m.rules.proved = 0
}

func (m *Machine) receiveRecord(from ident.Member, record *receipt.Record) error {
	s, c := &m.stream, &record.Certificate
	sw, scope, at := record.Switch, record.Scope, stamp{c.Header.Epoch, c.Header.Version()}
	switch {
	case at.epoch < m.lineage.Roster().LastRecovery: // The home has yet to fetch the recovered view.
		return nil
	case s.enrolled && sw != s.id:
		return fmt.Errorf("the record is of switch %d, not %d", sw, s.id)
	case !s.enrolled && !slices.Contains(scope.GetEnrolments(), uint32(sw)):
		return nil
	case s.enrolled && !m.wants(scope, at):
		return nil
	}
	facts, err := record.Check(m.config.Certificates, m.lineage)
	if err != nil {
		return err
	}
	if !s.enrolled {
		if err := m.enrol(from, sw, facts.Keys); err != nil {
			return err
		}
	}
	if s.newest.before(at) {
		s.newest, s.header = at, c.Header
		m.streamSeen(facts.Stream, Receipt{
			Home: from, Epoch: at.epoch, Version: at.version, Root: c.Header.Root,
			Position: facts.Stream.Position, Hash: facts.Stream.Hash, Certificate: c.Raw, Scope: scope, Proof: record.Proof,
		}, c.Header.Time)
	}
	if scope.GetStandings() {
		m.standingsSeen(at, &facts)
	}
	if rewired, rekeyed := m.wiring.seen(at, &facts), m.peers.seen(&facts); rewired || rekeyed {
		m.links.resumeHandshakes()
	}
	// What follows holds only for the current boot, on the history that the newest version shares.
	if s.booted && facts.Stream.Nonce == s.nonce && at.epoch == s.newest.epoch {
		m.portsSeen(scope.GetPorts(), &facts)
		m.surveySeen(from, scope, at, &facts)
	}
	return nil
}

// wants reports whether a record could tell the machine anything new. One that could not is dropped before any check.
func (m *Machine) wants(scope *pb.RecordScope, at stamp) bool {
	s := &m.stream
	if s.newest.epoch < at.epoch || s.newest.before(at) && len(s.window) > 0 {
		return true
	}
	return scope.GetStandings() && m.holdings.standingsAt.before(at) ||
		len(scope.GetEnrolments()) > 0 ||
		scope.GetFloors() && m.wiring.wants(at) ||
		scope.GetPorts() != nil && m.ports.unsettled > 0 ||
		m.survey.portPages.wants(scope, at) || m.survey.flowPages.wants(scope, at)
}

// enrol takes the switch's number and key generation from the first record that proves them.
func (m *Machine) enrol(from ident.Member, sw ident.Switch, enrolments []receipt.Key) error {
	own := m.config.Key.Public()
	i := slices.IndexFunc(enrolments, func(k receipt.Key) bool { return k.Switch == sw && k.Public() == own })
	if i < 0 {
		return errors.New("the record does not show this key as the switch's")
	}
	s := &m.stream
	s.enrolled, s.id, s.generation = true, sw, enrolments[i].Generation
	m.uplink.pace()
	m.courier.served(m.now, from)
	m.peers.askAboutNeighbours(from)
	return nil
}

func (m *Machine) standingsSeen(at stamp, facts *receipt.Facts) {
	h := &m.holdings
	if at.before(h.standingsAt) {
		return
	}
	h.standingsAt = at
	m.rulesSeen(facts.Rules)
	if !slices.Equal(facts.Convicted, h.convicted) {
		h.convicted = facts.Convicted
		m.chooseHomes()
	}
}
