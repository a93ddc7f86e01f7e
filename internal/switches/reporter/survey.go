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
	*shared
	flows  *flowTable
	stream *stream

	portPages, flowPages transfer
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

func (s *survey) done() bool { return s.stage == surveyed && !s.owed && !s.portPages.active() }

// Reconcile has the switch listed again, and surveyed. The tag is certified once the view holds the listed flows and no others.
// A survey that is under way ends first, or frequent calls would let none end.
func (m *Machine) Reconcile(now time.Time, tag Tag) {
	s := &m.survey
	m.now, m.flows.listing.wanted, m.out.ListPorts = now, true, true
	s.owed, s.nextTags = true, appendTag(s.nextTags, tag)
	if m.stream.booted && !s.portPages.active() {
		m.surveyPorts()
	}
}

func (m *Machine) surveyPorts() {
	m.survey.portPages, m.survey.counting = transfer{scope: &pb.RecordScope{Ports: &pb.PortSpan{}}, askAt: m.now}, 0
	m.ports.distrustHearsay()
}

// portsAreLate reports whether the homes have failed to show this boot its ports. Until it has those, a dark one may be up in the view.
func (s *survey) portsAreLate() bool {
	return s.stream.booted && !s.portsRead && s.portPages.asks > 1
}

func (s *survey) readFlows() {
	s.stage, s.number, s.inStep = reading, s.number+1, s.inStep && !s.doubtful
	s.doubtful, s.foundMissing = false, false
	s.tags, s.nextTags, s.owed = append(s.tags, s.nextTags...), nil, false
	s.barrier, s.listing = s.stream.last.at.Seq, s.flows.listing.lastWanted()
	s.flowPages = transfer{scope: &pb.RecordScope{Flows: &pb.FlowSpan{}}, askAt: s.now}
}

func (m *Machine) surveyAfterBoot() {
	s := &m.survey
	s.stage, s.flowPages, s.portsRead = unbegun, transfer{}, false
	m.surveyPorts()
	m.survey.beginFirst()
}

// beginFirst reads no flows if either table is empty, as when a switch is new or has lost power.
func (s *survey) beginFirst() {
	if !s.flows.listing.complete() {
		return
	}
	s.readFlows()
	if certified := s.stream.saved.Flows; s.flows.unconfirmed == 0 && (certified == 0 || s.flows.entries.Len() == 0) {
		s.flows.clear = certified > 0
		s.finishFlows()
	}
}

// awaitsListing reports whether the survey lacks a listing that was wanted before it began.
func (s *survey) awaitsListing() bool { return s.flows.listing.taken < s.listing }

// paused reports whether the reading of flows waits for a listing, or for the stream: for its barrier, or for room in the queue.
func (s *survey) paused() bool {
	return s.awaitsListing() || s.stream.saved.Seq < s.barrier || s.flows.deletes > maxQueuedDeletes/2
}

func (m *Machine) tickSurvey() {
	s := &m.survey
	if !m.stream.booted {
		return
	}
	if m.survey.reportMissingFlows(); s.stage == surveyed && m.due(s.nextAt) {
		m.Reconcile(m.now, 0)
	}
	if s.stage == unbegun {
		m.survey.beginFirst()
	} else if s.stage == surveyed && s.owed {
		m.survey.readFlows()
	}
	if m.uplink.tickTransfer(&s.portPages, false, false); !m.survey.paused() {
		m.uplink.tickTransfer(&s.flowPages, m.stream.saved.FlowBytes > MaxSmall, len(s.tags) > 0)
	}
}

func (s *survey) wake() (wake time.Time) {
	switch {
	case !s.stream.booted:
		return wake
	case s.stage == unbegun && s.flows.listing.complete(), s.stage == finishing && !s.awaitsListing():
		return s.now
	case s.stage == surveyed:
		wake = s.nextAt
	case s.stage == reading && !s.paused():
		wake = s.flowPages.dueAt()
	}
	if s.portPages.active() {
		wake = earliest(wake, s.portPages.dueAt())
	}
	return wake
}

func (m *Machine) surveySeen(from ident.Member, scope *pb.RecordScope, at stamp, facts *receipt.Facts) {
	var next *pb.RecordScope
	switch s := &m.survey; {
	case !m.stream.booted:
	case s.portPages.wants(scope, at):
		s.counting += len(facts.Ports)
		if s.mostPorts = max(s.mostPorts, s.counting); len(facts.Ports) > 0 && m.ports.nearLimit() {
			m.ports.distrustHearsay()
		}
		if facts.NextPort != "" {
			next = &pb.RecordScope{Ports: &pb.PortSpan{First: facts.NextPort}}
		}
		s.portPages.turn(m.now, from, next)
		s.portsRead = s.portsRead || next == nil
	case s.flowPages.wants(scope, at):
		if facts.Flows.Next != nil {
			next = &pb.RecordScope{Flows: &pb.FlowSpan{From: facts.Flows.Next}}
		}
		s.flowPages.turn(m.now, from, next)
		number := s.number
		for _, f := range facts.Flows.Items {
			m.survey.flowSeen(encodeFlow(f))
		}
		if next == nil && number == s.number {
			m.survey.finishFlows()
		}
	}
}

func (s *survey) flowSeen(certified Flow) {
	switch e, found := s.flows.find(certified); {
	case !found:
		s.flows.enqueue(certified, true, 0)
	case e.value == certified.value:
		e.surveyed = s.number
	}
}

// finishFlows begins to report the flows that the record lacks or has wrong.
func (s *survey) finishFlows() {
	s.stage, s.flowPages, s.unsearched, s.nextAt = finishing, transfer{}, s.flows.entries.Len(), s.after(surveyEvery)
	s.planRecheck()
}

func (s *survey) reportMissingFlows() {
	t := s.flows
	if s.stage != finishing || s.awaitsListing() {
		return
	}
	done := t.walk(&s.unsearched, func(e flowEntry) {
		if e.surveyed != s.number {
			e.surveyed, s.foundMissing = s.number, true
			s.flows.enqueue(e.Flow, false, 0)
		}
	})
	if !done {
		return
	}
	s.stage, s.inStep = surveyed, true
	if restored := s.stream.saved.Restored(); restored || len(s.tags) > 0 {
		t.queue, s.tags = append(t.queue, &flowChange{surveyed: restored, tags: s.tags}), nil
	}
}
