package reporter

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// surveyEvery is the usual time between surveys.
const surveyEvery = 15 * time.Minute

// survey is a comparison of the certified record with the switch. The ports are read apart, and wait for nothing of the flows.
//
// The pages need not be of one version. Only this stream changes the certified flows, and whatever
// it changes during the survey is in the queue or the window anyway. So each page need only be no
// older than the reports that were signed before the survey began.
type survey struct {
	ports, flows transfer
	// mostPorts is the most port records that a survey has read, and counting how many this one has.
	mostPorts, counting int
	// portsRead says whether this boot has read all its ports.
	portsRead bool

	// The rest is of the flows.
	stage  surveyStage
	number uint32
	// barrier is the last report from before the survey, and listing the last that was wanted by then.
	barrier uint64
	listing uint32
	// nextAt is when to start the next survey. With owed that is as soon as this one ends.
	nextAt time.Time
	owed   bool
	// tags are certified with the reports that the survey leads to, and nextTags with those of the next.
	tags, nextTags []Tag
	// inStep says that a survey has ended, and every change since then has been queued.
	inStep bool
	// doubtful says that the view may have passed over a flow since the survey began, and foundMissing
	// that the survey found some missing. warnedAt is when the observer last heard that the view is full.
	doubtful, foundMissing bool
	warnedAt               time.Time
	// unsearched counts the switch's flows that may yet be missing from the pages.
	unsearched int
}

type surveyStage uint8

const (
	// unbegun is from a boot until the first listing is in.
	unbegun surveyStage = iota
	reading
	// finishing surveys have read all pages, and report the flows that those lacked.
	finishing
	surveyed
)

func (s *survey) done() bool { return s.stage == surveyed && !s.owed && !s.ports.active() }

// Reconcile has the switch listed again, and surveyed. The tag is certified once the view holds the listed flows and no others.
// A survey that is under way ends first, or frequent calls would let none end.
func (m *Machine) Reconcile(now time.Time, tag Tag) {
	s := &m.survey
	m.now, m.flows.listing.wanted, m.out.ListPorts = now, true, true
	s.owed, s.nextTags = true, appendTag(s.nextTags, tag)
	if m.stream.booted && !s.ports.active() {
		m.surveyPorts()
	}
}

func (m *Machine) surveyPorts() {
	m.survey.ports, m.survey.counting = transfer{scope: &pb.RecordScope{Ports: &pb.PortSpan{}}, askAt: m.now}, 0
	m.distrustHearsay()
}

// portsAreLate reports whether the homes have failed to show this boot its ports. Until it has those, a dark one may be up in the view.
func (m *Machine) portsAreLate() bool {
	return m.stream.booted && !m.survey.portsRead && m.survey.ports.asks > 1
}

func (m *Machine) distrustHearsay() {
	for _, p := range m.ports.all {
		m.demandProof(p, checkLimit)
	}
}

func (m *Machine) surveyFlows() {
	s := &m.survey
	s.stage, s.number, s.inStep = reading, s.number+1, s.inStep && !s.doubtful
	s.doubtful, s.foundMissing = false, false
	s.tags, s.nextTags, s.owed = append(s.tags, s.nextTags...), nil, false
	s.barrier, s.listing = m.stream.last.at.Seq, m.flows.listing.lastWanted()
	s.flows = transfer{scope: &pb.RecordScope{Flows: &pb.FlowSpan{}}, askAt: m.now}
}

func (m *Machine) surveyAfterBoot() {
	s := &m.survey
	s.stage, s.flows, s.portsRead = unbegun, transfer{}, false
	m.surveyPorts()
	m.beginFirstSurvey()
}

// beginFirstSurvey reads no flows if either table is empty, as when a switch is new or has lost power.
func (m *Machine) beginFirstSurvey() {
	if !m.flows.listing.complete() {
		return
	}
	m.surveyFlows()
	if certified := m.stream.saved.Flows; m.flows.unconfirmed == 0 && (certified == 0 || m.flows.entries.Len() == 0) {
		m.flows.clear = certified > 0
		m.finishFlows()
	}
}

// awaitsListing reports whether the survey lacks a listing that was wanted before it began.
func (m *Machine) awaitsListing() bool { return m.flows.listing.taken < m.survey.listing }

// surveyPaused reports whether the reading of flows waits for a listing, or for the stream: for its barrier, or for room in the queue.
func (m *Machine) surveyPaused() bool {
	return m.awaitsListing() || m.stream.saved.Seq < m.survey.barrier || m.flows.deletes > maxQueuedDeletes/2
}

func (m *Machine) tickSurvey() {
	s := &m.survey
	if !m.stream.booted {
		return
	}
	if m.reportMissingFlows(); s.stage == surveyed && m.due(s.nextAt) {
		m.Reconcile(m.now, 0)
	}
	if s.stage == unbegun {
		m.beginFirstSurvey()
	} else if s.stage == surveyed && s.owed {
		m.surveyFlows()
	}
	if m.tickTransfer(&s.ports, false, false); !m.surveyPaused() {
		m.tickTransfer(&s.flows, m.stream.saved.FlowBytes > MaxSmall, len(s.tags) > 0)
	}
}

func (m *Machine) surveyWake() (wake time.Time) {
	s := &m.survey
	switch {
	case !m.stream.booted:
		return wake
	case s.stage == unbegun && m.flows.listing.complete(), s.stage == finishing && !m.awaitsListing():
		return m.now
	case s.stage == surveyed:
		wake = s.nextAt
	case s.stage == reading && !m.surveyPaused():
		wake = s.flows.dueAt()
	}
	if s.ports.active() {
		wake = earliest(wake, s.ports.dueAt())
	}
	return wake
}

func (m *Machine) surveySeen(from ident.Member, scope *pb.RecordScope, at stamp, facts *receipt.Facts) {
	var next *pb.RecordScope
	switch s := &m.survey; {
	case !m.stream.booted:
	case s.ports.wants(scope, at):
		s.counting += len(facts.Ports)
		if s.mostPorts = max(s.mostPorts, s.counting); len(facts.Ports) > 0 && m.nearPortLimit() {
			m.distrustHearsay()
		}
		if facts.NextPort != "" {
			next = &pb.RecordScope{Ports: &pb.PortSpan{First: facts.NextPort}}
		}
		s.ports.turn(m.now, from, next)
		s.portsRead = s.portsRead || next == nil
	case s.flows.wants(scope, at):
		if facts.Flows.Next != nil {
			next = &pb.RecordScope{Flows: &pb.FlowSpan{From: facts.Flows.Next}}
		}
		s.flows.turn(m.now, from, next)
		number := s.number
		for _, f := range facts.Flows.Items {
			m.flowSeen(encodeFlow(f))
		}
		if next == nil && number == s.number {
			m.finishFlows()
		}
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
	s := &m.survey
	s.stage, s.flows, s.unsearched, s.nextAt = finishing, transfer{}, m.flows.entries.Len(), m.after(surveyEvery)
	m.planRecheck()
}

func (m *Machine) reportMissingFlows() {
	s, t := &m.survey, &m.flows
	if s.stage != finishing || m.awaitsListing() {
		return
	}
	done := t.walk(&s.unsearched, func(e flowEntry) {
		if e.surveyed != s.number {
			e.surveyed, s.foundMissing = s.number, true
			m.queueFlow(e.Flow, false, 0)
		}
	})
	if !done {
		return
	}
	s.stage, s.inStep = surveyed, true
	if restored := m.stream.saved.Restored(); restored || len(s.tags) > 0 {
		t.queue, s.tags = append(t.queue, &flowChange{surveyed: restored, tags: s.tags}), nil
	}
}
