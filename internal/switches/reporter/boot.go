package reporter

import (
	"bytes"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Two runs of an agent may both try for one boot number, and a liar may keep the loser's reports for
// later. Only report 0 holds a nonce, so the view would take either run's next report. A boot is
// therefore a claim: a fixed number of reports, after which a run signs nothing, and countersigns
// nothing, until a receipt's running hash shows that the whole claim is its own. At most one run
// sees that. If two runs' claims mingle neither does, and they go on to the next number.
//
// A claim of two reports lets the second carry the switch's links and the loss of its table, which then take one commit
// and not two. All who try for a number must agree on the claim's length, so the view decides it: it is two
// if the nonce of the boot before starts with claimPrefix, and otherwise one, as in a switch's first boot.
const (
	claimPrefix = "two:"
	// gatherFor is how long the second report waits for the neighbours' answers.
	gatherFor = 15 * time.Millisecond
	// Counters up to claimCounters are for the offers of a claim. A neighbour may have seen another
	// run use them, so the run that wins the boot starts above them.
	claimCounters = 2
)

// claim is a try for a boot number. It is zero before the first report is signed, and after the last is saved.
type claim struct {
	// reports is the claim's length.
	reports uint64
	// gatherUntil is set until the second report is signed.
	gatherUntil time.Time
}

// shakesHands reports whether the machine may make offers.
func (s *stream) shakesHands() bool { return s.booted || s.claim.reports > 1 }

func (m *Machine) tickBoot() {
	s := &m.stream
	if s.enrolled && !s.booted && s.claim.reports == 0 && !m.now.Before(s.bootAt) {
		_, _ = m.entropy.Read(s.nonce[copy(s.nonce[:], claimPrefix):]) // It never fails.
		s.last, s.claim = link{at: evidence.Position{Boot: s.saved.Boot + 1}}, claim{reports: 1}
		m.sign(&pb.Report{Nonce: s.nonce[:]}, new(report))
		if bytes.HasPrefix(s.saved.Nonce[:], []byte(claimPrefix)) {
			s.claim = claim{2, m.now.Add(gatherFor)}
			m.links.offerAll()
		}
	}
	if m.due(s.claim.gatherUntil) && !m.stream.late() && slices.ContainsFunc(m.ports.all, func(p *port) bool { return p.held != nil }) {
		s.claim.gatherUntil = m.now.Add(gatherFor) // A neighbour has answered, and its key is on the way.
	}
	if until := s.claim.gatherUntil; !until.IsZero() && (m.due(until) || len(s.window) == 0 || !slices.ContainsFunc(m.ports.all, m.links.mayYetAgree)) {
		d := draft{bulk: true}
		m.ports.draft(&d)
		if m.flows.draftLostTable(&d); len(m.flows.express) <= maxRiders { // These say whether the links may carry services.
			m.flows.express = m.flows.draftChanges(&d, m.flows.express)
			m.flows.unconfirmed += d.flows
		}
		s.claim.gatherUntil = time.Time{}
		m.signDraft(&d)
	}
}

// claimSaved takes a receipt for some of the claim.
func (m *Machine) claimSaved() {
	if s := &m.stream; s.saved.Seq+1 == s.claim.reports {
		s.booted, s.bootedAt, s.claim = true, m.now, claim{}
		m.links.offerAll()
		m.courier.forgive()
		m.surveyAfterBoot()
	}
}

// claimPassed takes a newer version that shows no more of the claim than before. An earlier run of the
// agent, or a thief, may have taken the boot number or a part of it.
func (m *Machine) claimPassed(before fact.Stream) {
	s := &m.stream
	unmoved := s.saved.Position == before.Position && s.saved.Hash == before.Hash
	stillOpen := len(s.window) > 0 && s.window[0].at.Seq == 0 && s.saved.Boot+1 == s.last.at.Boot
	if s.claim.reports > 0 && !unmoved && !stillOpen {
		s.claim = claim{}
		m.claimLost()
		m.dropWindow()
		m.links.reset()
	}
}

// avoidStale gives the place of a carrier that has refused a booting switch to the nearest home that is at work.
func (c *courier) avoidStale(now time.Time) {
	i := slices.IndexFunc(c.all[:c.homes], func(k contact) bool { return k.working })
	if k := c.find(c.carrier()); i >= 0 && !k.working && now.Sub(k.strainedAt) < RetryAfter {
		c.setCarrier(now, c.all[i].id)
	}
}
