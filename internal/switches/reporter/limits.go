package reporter

import (
	"errors"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
)

// The view passes over what would take a switch past its limits, and still saves the report. So near a limit
// a receipt does not show that a change is in the view, and only a survey can.

const (
	// flowFraming is more than the view adds to a flow's key and value.
	flowFraming = 16
	// recheckFlowsAfter spaces the surveys that a doubt causes, since each reads a full table.
	recheckFlowsAfter = 5 * time.Second
)

var errFlowLimit = errors.New("the switch's flows fill the room that the view has for them, and further ones are left out")

func (f Flow) room() int64 { return int64(len(f.key) + len(f.value) + flowFraming) }

// doubtFlows takes the stream from before some reports that have just been saved. If those may have
// met the limit, the flows are in doubt until the next survey.
func (s *survey) doubtFlows(before fact.Stream, saved []*report) {
	var added int64
	for _, r := range saved {
		added += r.flowBytes
	}
	if added > 0 && before.FlowBytes+added > fact.MaxFlowBytes {
		s.doubtful = true
	}
	s.planRecheck()
}

// planRecheck brings the next survey forward if it may end the doubt: the view has room, or seems to hold every flow.
func (s *survey) planRecheck() {
	switch now := &s.stream.saved; {
	case !s.doubtful:
	case !now.FlowsFull() || now.Flows == int64(s.flows.entries.Len()) && !s.foundMissing:
		s.nextAt = earliest(s.nextAt, s.now.Add(recheckFlowsAfter))
	case s.atMostEvery(surveyEvery, &s.warnedAt):
		s.observer.Problem(0, errFlowLimit)
	}
}

// certifyFlows takes the tags of flow changes whose reports are saved.
func (s *survey) certifyFlows(tags []Tag) {
	if s.doubtful {
		s.tags = append(s.tags, tags...)
	} else {
		s.stream.certify(tags...)
	}
}
