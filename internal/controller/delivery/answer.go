package delivery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxQueries is how many of a message's queries are answered. The switch repeats the others.
	maxQueries = 2 * receipt.MaxPollQueries
	// maxCertificate is far more than the largest roster's certificate takes.
	maxCertificate = 8 << 10
	// maxPadding is more than fills a datagram.
	maxPadding = 1500
	// witnessRate is how many switches a second are asked for their certificates. A stale controller, which may be on
	// an old disk and has nothing else to do, asks staleFactor times as many.
	witnessRate, staleFactor = 400, 8
	// Every idle switch has an old certificate of the present term, and each costs a look-up on the disk. So one a second is
	// sampled. A switch has one turn in resampleAfter, or it could take them all.
	resampleAfter = time.Minute
)

var errOverfull = errors.New("the message has too many reports, or names too many controllers")

func check(m *pb.SwitchMessage) error {
	if len(m.Reports) > evidence.Window || len(m.Order) > cert.MaxMembers {
		return errOverfull
	}
	for _, q := range m.Queries {
		if err := receipt.CheckScope(q.GetScope()); err != nil {
			return err
		}
	}
	return receipt.CheckHoldings(m.Holds)
}

// receive answers a message. Relayed is the answer to the poll that it carries, if there is one.
func (s *shard) receive(a *account, path Path, m *pb.SwitchMessage, relayed *pb.RelayParcel) error {
	if err := check(m); err != nil {
		return err
	}
	if probeMessages.Add(1); m.Probe != nil {
		probeProbes.Add(1)
	}
	s.note(a, path, m)
	before := m.Order[:max(slices.Index(m.Order, uint32(s.core.self)), 0)]
	if err := s.takeReports(a, path, m, before); err != nil {
		return err
	}
	if m.Backlog > 0 && s.ableAmong(before) == 0 {
		s.apply(a, path, int(m.Backlog))
	} else {
		s.withdraw(a)
	}
	s.update(a, path)
	if !s.writable(s.now) && len(m.Reports) == 0 && (m.Unenrolled || m.Backlog > 0) {
		s.refuseAsStale(a, path, evidence.Position{})
	}
	if m.Probe != nil {
		s.probed(a, s.reply(a, path).message, m.Probe)
	}
	s.offerDecision(a, path, m)
	if relayed != nil {
		s.newReply(a, path).message.Relayed = relayed
	}
	for _, q := range m.Queries[:min(len(m.Queries), maxQueries)] {
		if !s.query(a, path, q) {
			s.park(a, path, q)
		}
	}
	s.testimony(a, m.Testimony)
	return errors.Join(s.contest(a, m.Contest), s.witness(a, m.Newest))
}

// update proves to a switch what it lacks, and reports whether it lacks anything.
func (s *shard) update(a *account, path Path) bool {
	if a.current == s.edition && a.epoch >= s.lineage.Roster().Epoch && !s.ousts(a.sw, &a.claims) {
		return false
	}
	scopes := s.lacks(a.sw, &a.claims)
	if len(scopes) == 0 && a.epoch >= s.lineage.Roster().Epoch {
		a.current = s.edition
		return false
	}
	if len(scopes) == 1 && len(scopes[0].Enrolments) == 0 && scopes[0].Standings && a.epoch >= s.lineage.Roster().Epoch {
		if s.round.verdicts.Ahead(s.now) > time.Second || s.behind() > s.promise()/2 {
			return false
		}
		s.round.verdicts.Spend(s.now, 1, s.part(verdictRate))
	}
	s.charge(a, workOf(scopes))
	r := s.reply(a, path)
	r.scopes = append(r.scopes, scopes...)
	return true
}

// query answers a query, unless that is for a version which is yet to come.
func (s *shard) query(a *account, path Path, q *pb.RecordQuery) bool {
	if !s.knows(a.sw) || q.GetMinVersion() > s.latest.Header.Version() {
		return false
	}
	all, together := scopesOf(s.plan, a.sw, q), 1
	if len(all) > 0 && len(all[0].GetEnrolments()) > fittingKeys {
		together = len(all)
	}
	for scopes := range slices.Chunk(all, together) {
		r := s.newReply(a, path)
		r.Query, r.scopes = q, scopes
		s.charge(a, workOf(scopes))
	}
	return true
}

// probed answers a probe. It asks how the switch came by a roster that the controller knows nothing of.
func (s *shard) probed(a *account, answer *pb.HomeMessage, p *pb.SwitchProbe) {
	if answer.Echo, answer.Padding = p.Sent, p.Padding[:min(len(p.Padding), maxPadding)]; answer.Refusal == nil && !s.writable(s.now) {
		answer.Refusal = &pb.ReportRefusal{Reason: pb.RefusalReason_REFUSAL_REASON_STALE}
	}
	answer.Switches = uint32(s.plan.NumSwitches()) //nolint:gosec // Switches are numbered so.
	h, err := cert.ParseHeader(p.Header)
	answer.ShowNewest = err == nil && s.wantsCertificate(a, &h)
	if len(p.Roster) > 0 && (answer.ShowNewest || s.lineage.BeforeOrder() != nil) && !s.lineage.Knows(p.Roster) {
		answer.TestifySince = new(s.lineage.AskSince())
	}
}

// wantsCertificate reports whether to ask a switch for the certificate that it names. The branches of a fork are soon in
// different terms, so a fresh controller takes only a sample of its own term's, unless its trail contradicts one, and of those that its trail holds.
func (s *shard) wantsCertificate(a *account, h *cert.Header) bool {
	rate := s.part(witnessRate)
	if !s.writable(s.now) {
		rate *= staleFactor
	} else if own := &s.latest.Header; s.trail.holds(h) || h.Epoch == own.Epoch && h.Term == own.Term && !s.trail.contradicts(h) && !s.core.earlier.Load().contradicts(h) {
		return *h != *own && s.sample(a)
	}
	if s.witnesses.Ahead(s.now) > time.Second {
		return false
	}
	s.witnesses.Spend(s.now, 1, rate)
	return true
}

func (s *shard) sample(a *account) bool {
	if s.now.Sub(s.sampledAt) < time.Duration(len(s.core.shards))*time.Second || s.now.Sub(a.sampledAt) < resampleAfter {
		return false
	}
	s.sampledAt, a.sampledAt = s.now, s.now
	return true
}

func (s *shard) witness(a *account, raw []byte) error {
	if len(raw) == 0 {
		return nil
	}
	s.charge(a, pageWork)
	newest := new(pb.Certificate)
	if len(raw) > maxCertificate || newest.UnmarshalVT(raw) != nil {
		return fmt.Errorf("its certificate of %d bytes is malformed", len(raw))
	}
	s.out.Events = append(s.out.Events, replica.Witnessed{Certificate: newest})
	return nil
}

func (s *shard) testimony(a *account, t *pb.Testimony) {
	if t == nil || !s.lineage.Suspects(t) {
		return
	}
	if s.charge(a, switchRate); len(t.Changes) > 0 {
		s.out.Events = append(s.out.Events, replica.Testified{Testimony: t})
	}
	s.out.Events = append(s.out.Events, replica.Witnessed{Certificate: t.Newest})
}

func (s *shard) contest(a *account, raw []byte) error {
	if len(raw) == 0 {
		return nil
	}
	s.charge(a, pageWork) // A false one is verified by itself, and has no place in a stream that would bound its like.
	e, err := evidence.Parse(raw)
	if err == nil && s.contests(a.sw, e) {
		s.out.Submit = append(s.out.Submit, e)
	}
	return err
}

// contests reports whether an entry contests the key of the switch that sent it, and is still to commit.
func (st *state) contests(sw ident.Switch, e *evidence.Entry) bool {
	return e.Contest != nil && ident.Switch(e.Contest.Switch) == sw && st.knows(sw) && st.latest.View.Screen(e) == nil
}
