package check

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// The first byte of an entry gives its kind.
const (
	reportEntry = 1 + iota
	changeEntry
	proofEntry
	rejoinEntry
	rulesEntry
	contestEntry
	writeEntry
)

const signatureSize = 64

// replay plays the log on the model, and calls at after each version.
func (c *checker) replay(at func(version uint64)) {
	ahead, receipts, others := c.readAhead(), c.gatherReceipts(), newOthers(c)
	reports := 0
	for index, b := range c.log {
		version := b.version()
		c.model.advance(b.Time)
		if r := c.rosters[b.Mark.Epoch]; b.body == nil {
			c.model.plan.roster = r
			if r.recovery != nil {
				c.model.plan.facts.follow(r.hash, false)
				c.model.plan.facts.seat(r)
				c.model.fence()
				c.model.markAllAbsent()
				if r.Terms != nil && r.Format > 0 {
					c.model.plan.facts.renumber(r.LastRecovery % 62)
				} else if r.Terms != nil {
					c.model.plan.facts.renumber(r.LastRecovery)
				}
			}
		}
		whole := map[hash][]byte{}
		for _, entry := range b.body.GetOthers() {
			whole[sha256.Sum256(entry)] = entry
		}
		entries := <-<-ahead
		for i := range entries {
			if e := &entries[i]; e.signed {
				c.playReport(version, e)
				reports++
			} else if entry := whole[e.id]; len(entry) > 0 && entry[0] != reportEntry {
				others.play(b, entry)
				c.model.fence()
			} else {
				c.violate(Evidence, "version %d holds the report %x, which no switch signed", version, e.id)
			}
		}
		others.checkRules(b)
		c.checkReceipts(b, receipts[index])
		at(version)
	}
	c.count("reports in the log", reports)
}

// splitSigned returns the parts of a report, a rejoin or a contest.
func splitSigned(entry []byte) (signature, body []byte, err error) {
	if len(entry) < 1+signatureSize {
		return nil, nil, errors.New("it is too short to be signed")
	}
	return entry[1 : 1+signatureSize], entry[1+signatureSize:], nil
}

func (c *checker) playReport(version uint64, e *logged) {
	m, r, digest := c.model, &e.report, e.digest
	if e.err != nil || int(r.Switch) >= len(m.plan.switches) {
		c.violate(Evidence, "version %d holds a report that is malformed, or by no enrolled switch", version)
		return
	}
	sw, was, boot, seq := m.plan.switches[r.Switch], m.streams[r.Switch], r.Boot, r.Seq
	blame := func(rule Rule, what string) {
		c.violate(rule, "version %d holds report %d of boot %d of %s, %s", version, seq, boot, sw.name, what)
	}
	if sw.revoked || r.Generation != sw.generation() || seq > 0 && was.boot > 0 && r.Generation != was.generation {
		blame(Evidence, "under a key that may not speak")
	}
	c.expectSigned(m.plan.key(r.Switch, r.Generation), "report", digest, e.signature, func() { blame(Evidence, "whose signature is false") })

	if starts, goesOn := seq == 0 && boot == was.boot+1, boot > 0 && boot == was.boot && seq == was.seq+1; !starts && !goesOn {
		blame(Order, fmt.Sprintf("right after report %d of boot %d", was.seq, was.boot))
	}
	if seq == 0 {
		was.chain, was.nonce, was.lapsed = hash{}, r.Nonce, 0
	}
	m.streams[r.Switch] = stream{r.Generation, boot, seq, sha256.Sum256(append(was.chain[:], digest[:]...)), was.nonce, m.time, was.surveyed, m.newRules(), was.lapsed}
	m.hear(r.Switch)

	aboutFlows := false
	for _, o := range r.Observations {
		switch o := o.Kind.(type) {
		case *pb.Observation_LinkUp:
			c.playLinkUp(r.Switch, o.LinkUp, blame)
		case *pb.Observation_PortDown:
			m.state(port{r.Switch, o.PortDown.GetPort()}, statement{counter: counter{r.Generation, boot, o.PortDown.GetN()}})
		case *pb.Observation_FlowSet:
			aboutFlows = true
			m.noteIngress(r.Switch, o.FlowSet, m.time)
		case *pb.Observation_FlowDelete, *pb.Observation_FlowsClear:
			aboutFlows = true
		case *pb.Observation_FlowsSurveyed:
			s := m.streams[r.Switch]
			s.surveyed, sw.surveyedBy = true, r.Generation
			m.streams[r.Switch] = s
		case *pb.Observation_Acknowledged:
			if old := m.acknowledged[r.Switch]; 0 < o.Acknowledged && o.Acknowledged <= m.time && (o.Acknowledged > old || old > m.time) {
				m.acknowledged[r.Switch] = o.Acknowledged
			}
		case *pb.Observation_Heartbeat, *pb.Observation_PacedHeartbeat:
		default:
			blame(Evidence, "with an observation of no known kind")
		}
	}
	if aboutFlows {
		m.aboutFlows[r.Switch] = append(m.aboutFlows[r.Switch], flowReport{e.body, m.time, m.newRules(), m.rules >= segmentRules})
	}
}

func (c *checker) playLinkUp(reporter uint32, wire *pb.LinkUp, blame func(Rule, string)) {
	var s pb.LinkStatement
	if err := s.UnmarshalVTUnsafe(wire.GetStatement()); err != nil || s.Low == nil || s.High == nil {
		blame(Evidence, "with a malformed link statement")
		return
	}
	own, peer := s.Low, s.High
	if own.Switch != reporter {
		own, peer = peer, own
	}
	peerKey := c.model.plan.key(peer.Switch, peer.Generation)
	if own.Switch != reporter || peer.Switch == reporter || peerKey == nil {
		blame(Evidence, "with a link that does not join it to another enrolled switch")
		return
	}
	c.expectSigned(peerKey, "link statement", sha256.Sum256(wire.Statement), wire.Countersignature, func() {
		blame(Evidence, fmt.Sprintf("with a link at port %q that the other end did not sign", own.Port))
	})
	up := &linkUp{cost: s.Cost}
	for i, end := range []*pb.End{s.Low, s.High} {
		up.ends[i], up.counters[i] = port{end.Switch, end.Port}, counter{end.Generation, end.Boot, end.N}
	}
	if s := c.model.streams[reporter]; !c.model.raise(reporter, up) && s.padded {
		s.lapsed = s.seq
		c.model.streams[reporter] = s
	}
}

// fencing is all that fence goes by.
type fencing struct {
	boot     uint64
	rules    byte
	switches int
}

// fence brings every switch's stream up to the boot that the newest recovery starts from, as spec/view.md gives it.
// Under the fourth rules a switch that has none first gets an empty one.
func (m *model) fence() {
	boot := m.plan.roster.GetLastRecovery() * 1e9
	now := fencing{boot, m.rules, len(m.plan.switches)}
	if m.fenced == now { // Every write asks, and would go through all switches.
		return
	}
	m.fenced = now
	for sw := range uint32(len(m.plan.switches)) {
		was, has := m.streams[sw]
		if !has && m.rules >= segmentRules {
			was = stream{nonce: make([]byte, 16), padded: true}
			m.streams[sw] = was
		}
		if was.boot < boot {
			is := stream{generation: was.generation, boot: boot, nonce: make([]byte, 16), time: was.time, padded: was.padded, lapsed: was.lapsed}
			if m.rules >= segmentRules && was.generation > 0 {
				is.chain = sha256.Sum256(slices.Concat(was.nonce, was.chain[:]))
			}
			m.streams[sw] = is
		}
	}
}
