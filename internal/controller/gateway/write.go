package gateway

import (
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// writeSize is how much is gathered for one write.
const writeSize = 64 << 10

// provedVersion is a version with the parts that all its records share, made once.
type provedVersion struct {
	*versions.Version
	certificate []byte
	news        news
}

// news is what every switch is told of when it changes.
type news struct {
	epoch     uint64
	convicted []uint32
}

func newsOf(v *versions.Version) news { return news{v.Header.Epoch, poll.Convicted(v.View)} }

func (n news) equal(o news) bool { return n.epoch == o.epoch && slices.Equal(n.convicted, o.convicted) }

// latest returns the newest version, or nil before the first.
func (g *Gateway) latest() *provedVersion {
	v := g.config.Ring.Latest()
	if v == nil {
		return nil
	}
	p := g.proved.Load()
	if p == nil || p.Version != v {
		certificate, _ := v.Proof.GetCertificate().MarshalVT() // It never fails.
		p = &provedVersion{v, certificate, newsOf(v)}
		g.proved.Store(p)
	}
	return p
}

// warm fetches into the processor's cache, all at once, what the sessions' proofs will read.
func (g *Gateway) warm(sessions []*session) {
	if v := g.config.Ring.Latest(); v != nil {
		v.View.WarmStreams(func(yield func(ident.Switch) bool) {
			for _, s := range sessions {
				if !yield(s.sw) {
					return
				}
			}
		})
	}
}

// send writes what the switch is owed, and returns the buffer, which may have grown.
func (s *session) send(buffer []byte) []byte {
	s.mu.Lock()
	s.again = false
	s.mu.Unlock()
	if buffer = s.appendOwed(buffer[:0]); len(buffer) > 0 {
		if _, err := s.conn.Write(buffer); err != nil {
			s.close()
		}
	}
	return buffer
}

func (s *session) appendOwed(b []byte) []byte {
	g := s.gateway
	// The turn for news is taken before the version is read, so that the version has the news.
	newsDue, holds := s.takeNewsDue()
	if holds != s.heard {
		s.heard, s.told.convicted, newsDue = holds, holds.GetConvicted(), newsDue || !slices.Equal(holds.GetConvicted(), s.heard.GetConvicted())
	}
	v := g.latest()
	// The lineage is read after the version, so that it reaches the version's epoch.
	for s.epoch < g.config.Ring.Lineage().Roster().Epoch {
		changes := g.config.Ring.News(s.epoch)
		if len(changes) == 0 {
			break
		}
		b = transport.AppendMessage(b, &pb.HomeMessage{Kind: &pb.HomeMessage_EpochNews{EpochNews: &pb.EpochNews{Changes: changes}}})
		for range changes {
			s.epoch = g.config.Ring.Lineage().After(s.epoch).Epoch
		}
	}
	for _, notice := range s.takeNotices() {
		b = transport.AppendMessage(b, notice)
	}
	if crowded := g.crowded.Load(); crowded != s.crowded {
		b, s.crowded = transport.AppendMessage(b, &pb.HomeMessage{Kind: &pb.HomeMessage_Crowded{Crowded: crowded}}), crowded
	}
	b = s.appendRelayed(s.appendDecision(s.appendSilence(s.appendHold(b))))
	if v == nil {
		if !s.excused { // A switch that has yet to boot can sign nothing without a record, so this refusal names no report.
			b, s.excused = transport.AppendMessage(b, refusalOf(evidence.Position{}, ErrStale)), true
		}
		s.park(nil)
		return b
	}

	if boot := v.View.Position(s.sw).Boot; boot != s.boot && poll.Ousted(v.View, s.sw, holds) {
		s.boot, s.welcomed = boot, false
	}
	if changed := !v.news.equal(s.told); newsDue && changed || !s.welcomed {
		scope := &pb.RecordScope{Standings: changed}
		if !s.welcomed {
			scope.Enrolments = []uint32{uint32(s.sw)}
		}
		b, s.welcomed, s.told = s.appendRecord(b, v, scope), true, v.news
	}
	b = s.appendPlanNews(b, v, holds)
	if scope, owed := s.takeReceipt(v.View.Position(s.sw)); owed {
		b = s.appendRecord(b, v, scope)
	}
	for {
		q, early := s.takeQuery(v.Header.Version())
		if q == nil {
			if early {
				s.park(v.Version)
			}
			return b
		}
		if b = s.appendRecords(b, v, poll.Scopes(v.View.Plan(), s.sw, q)); len(b) > writeSize {
			s.nudge()
			return b
		}
	}
}

// park has the writer look again at the version after seen.
func (s *session) park(seen *versions.Version) {
	g := s.gateway
	if g.enlist(g.parked, s); g.config.Ring.Latest() != seen {
		s.nudge()
	}
}

func (s *session) takeNewsDue() (bool, *pb.Holdings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := s.newsDue
	s.newsDue = false
	return due, s.holds
}

func (s *session) takeNotices() []*pb.HomeMessage {
	s.mu.Lock()
	defer s.mu.Unlock()
	notices := s.notices
	s.notices = nil
	return notices
}

// takeReceipt forgets the awaited reports up to a position, and returns the scope of their receipt.
func (s *session) takeReceipt(saved evidence.Position) (scope *pb.RecordScope, owed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var span *pb.PortSpan
	s.awaited = slices.DeleteFunc(s.awaited, func(a awaited) bool {
		if a.at.Compare(saved) > 0 {
			return false
		}
		if owed = true; a.ports != nil {
			span = receipt.Widen(receipt.Widen(span, a.ports.First), a.ports.Last)
		}
		return true
	})
	if span != nil {
		scope = &pb.RecordScope{Ports: span}
	}
	return scope, owed
}

// takeQuery returns a query that this version can answer, or else whether any waits for a later one.
func (s *session) takeQuery(version uint64) (q *pb.RecordQuery, early bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.queries, func(q *pb.RecordQuery) bool { return q.GetMinVersion() <= version })
	if i < 0 {
		return nil, len(s.queries) > 0
	}
	q = s.queries[i]
	s.queries = slices.Delete(s.queries, i, i+1)
	return q, false
}

func (s *session) appendRecords(b []byte, v *provedVersion, scopes []*pb.RecordScope) []byte {
	for _, scope := range scopes {
		b = s.appendRecord(b, v, scope)
	}
	return b
}

// recordMessage is a message that holds a record, with room for its proof.
type recordMessage struct {
	pb.HomeMessage
	kind   pb.HomeMessage_Record
	record pb.SwitchRecord
}

var recordMessages = sync.Pool{New: func() any {
	m := new(recordMessage)
	m.Kind, m.kind.Record = &m.kind, &m.record
	return m
}}

func (s *session) appendRecord(b []byte, v *provedVersion, scope *pb.RecordScope) []byte {
	m := recordMessages.Get().(*recordMessage)
	defer recordMessages.Put(m)
	r := &m.record
	r.Certificate, r.Switch, r.Scope, r.Proof = v.certificate, uint32(s.sw), scope, receipt.AppendProof(r.Proof[:0], v.View.Tree(), s.sw, scope)
	return transport.AppendMessage(b, &m.HomeMessage)
}
