package reporter

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// surveyEvery is the usual time between surveys.
	surveyEvery = 15 * time.Minute
	// askAgainAfter is how long a survey first waits for a page from all its homes. It doubles. The carrier has RetryAfter to give it alone.
	askAgainAfter, askAgainLimit = time.Second, 15 * time.Second
)

// survey is a comparison of the certified record with the switch, page by page.
//
// The pages need not be of one version. Only this stream changes the certified flows, and whatever
// it changes during the survey is in the queue or the window anyway. So each page need only be no
// older than the reports that were signed before the survey began.
type survey struct {
	number uint32
	// scope names the pages that come next. It is nil between surveys.
	scope *pb.RecordScope
	// barrier is the last report from before the survey, and base a version that has it.
	barrier uint64
	base    stamp
	begun   bool
	// askAt is when to ask for scope, and nextAt when to start the next survey.
	askAt, nextAt time.Time
	// asks counts the times that scope has been asked for, from 1 if the carrier has failed an earlier page.
	asks int
	// tags are certified with the reports that the survey leads to.
	tags []Tag
	// doubtful says that the view may have passed over a flow since the survey began, and foundMissing
	// that the survey found some missing. warnedAt is when the observer last heard that the view is full.
	doubtful, foundMissing bool
	warnedAt               time.Time
	// ports is the most port records that a survey has read, and counting how many this one has.
	ports, counting int
	// portsRead says whether this boot has read all its ports.
	portsRead bool
	// finishing says that all pages are read, and unsearched counts the switch's flows that may yet be missing from them.
	finishing  bool
	unsearched int
}

func (s *survey) active() bool { return s.scope != nil }

// wants reports whether a record holds the pages that come next.
func (s *survey) wants(scope *pb.RecordScope, at stamp) bool {
	if !s.active() || !s.begun || at.before(s.base) {
		return false
	}
	flows := scope.GetFlows()
	return proto.Equal(scope.GetPorts(), s.scope.Ports) &&
		(flows == nil) == (s.scope.Flows == nil) && bytes.Equal(flows.GetFrom(), s.scope.Flows.GetFrom())
}

// Reconcile starts a survey, with a new listing of the switch. The tag is certified once the view
// holds the listed flows and no others.
func (m *Machine) Reconcile(now time.Time, tag Tag) {
	m.now, m.flows.listing.wanted = now, true
	m.survey.tags = appendTag(m.survey.tags, tag)
	if m.stream.booted {
		m.startSurvey()
	}
}

func (m *Machine) startSurvey() {
	s := &m.survey
	s.number, s.asks, s.finishing = s.number+1, 0, false
	s.doubtful, s.foundMissing, s.counting = false, false, 0
	s.barrier, s.begun, s.askAt = m.stream.last.at.Seq, false, m.now
	s.scope = &pb.RecordScope{Ports: &pb.PortSpan{}, Flows: &pb.FlowSpan{}}
	m.distrustHearsay()
}

func (m *Machine) distrustHearsay() {
	for _, p := range m.ports.all {
		m.demandProof(p, checkLimit)
	}
}

// surveyAfterBoot reads no flows if either table is empty, as when a switch is new or has lost power.
func (m *Machine) surveyAfterBoot() {
	m.startSurvey()
	s, certified := &m.survey, m.stream.saved.Flows
	s.portsRead = false
	if certified == 0 || m.flows.entries.Len() == 0 {
		m.flows.clear, s.scope.Flows = certified > 0, nil
		m.finishFlows()
	}
}

// surveyPaused reports whether the survey waits for a listing, or for the stream: for its barrier, or for room in the queue.
func (m *Machine) surveyPaused() bool {
	return m.flows.listing.busy() || m.stream.saved.Seq < m.survey.barrier || m.flows.deletes > maxQueuedDeletes/2
}

func (m *Machine) tickSurvey() {
	s := &m.survey
	if !m.stream.booted {
		return
	}
	m.reportMissingFlows()
	if !s.active() && m.due(s.nextAt) {
		m.Reconcile(m.now, 0)
	}
	if !s.active() || m.surveyPaused() || !m.due(s.askAt) {
		return
	}
	if !s.begun {
		s.begun, s.base = true, m.stream.newest
	}
	if len(s.tags) > 0 && s.scope.Flows != nil { // Someone waits for it.
		s.asks = max(s.asks, 1)
	}
	m.ask(&pb.RecordQuery{MinVersion: s.base.version, Scope: s.scope}, s.asks > 0)
	if s.askAt = m.now.Add(RetryAfter); s.asks > 0 {
		s.askAt = m.after(doubled(askAgainAfter, s.asks-1, askAgainLimit))
	}
	s.asks++
}

func (m *Machine) surveyWake() time.Time {
	switch s := &m.survey; {
	case !m.stream.booted:
	case s.finishing && !m.flows.listing.busy():
		return m.now
	case !s.active():
		return s.nextAt
	case !m.surveyPaused():
		return s.askAt
	}
	return time.Time{}
}

func (m *Machine) surveySeen(scope *pb.RecordScope, at stamp, facts *receipt.Facts) {
	s := &m.survey
	if !m.stream.booted || !s.wants(scope, at) {
		return
	}
	s.counting += len(facts.Ports)
	if s.ports = max(s.ports, s.counting); len(facts.Ports) > 0 && m.nearPortLimit() {
		m.distrustHearsay()
	}
	next := new(pb.RecordScope)
	if facts.NextPort != "" {
		next.Ports = &pb.PortSpan{First: facts.NextPort}
	}
	if facts.Flows.Next != nil {
		next.Flows = &pb.FlowSpan{From: facts.Flows.Next}
	}
	s.scope, s.askAt, s.portsRead = next, m.now, s.portsRead || next.Ports == nil
	if s.asks = min(s.asks-1, 1); next.Ports == nil && next.Flows == nil {
		s.scope, s.nextAt = nil, m.after(surveyEvery)
		m.planRecheck()
	}
	if scope.Flows == nil {
		return
	}
	number := s.number
	for _, f := range facts.Flows.Items {
		m.flowSeen(encodeFlow(f))
	}
	if next.Flows == nil && number == s.number {
		m.finishFlows()
	}
}

func (m *Machine) flowSeen(certified Flow) {
	switch e, found := m.flows.find(certified); {
	case !found:
		m.queueFlow(certified, true, 0)
	case e.value == certified.value:
		e.surveyed = m.survey.number
	}
}

// finishFlows begins to report the flows that the record lacks or has wrong.
func (m *Machine) finishFlows() {
	m.survey.finishing, m.survey.unsearched = true, m.flows.entries.Len()
}

func (m *Machine) reportMissingFlows() {
	s, t := &m.survey, &m.flows
	if !s.finishing || t.listing.busy() {
		return
	}
	s.finishing = !t.walk(&s.unsearched, func(e flowEntry) {
		if e.surveyed != s.number {
			e.surveyed, s.foundMissing = s.number, true
			m.queueFlow(e.Flow, false, 0)
		}
	})
	if s.finishing {
		return
	}
	if restored := m.stream.saved.Restored(); restored || len(s.tags) > 0 {
		t.queue, s.tags = append(t.queue, &flowChange{surveyed: restored, tags: s.tags}), nil
	}
}
