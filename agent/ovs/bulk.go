package ovs

import (
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/vswitchd"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// bulkPerTurn bounds the reports of the operator's flows that a rule or a frame may wait for.
	bulkPerTurn = 512
)

// isReserved reports whether a flow lies where Cairn's do, whoever wrote it.
func isReserved(f openflow.Flow) bool {
	return f.Priority >= rule.IngressPriority && (f.Table == 0 || f.Table >= rule.FilterTable)
}

// report tells the agent of a change. Describing one takes longer than noting it, so the operator's flows wait their turn.
func (s *session) report(c openflow.Change) {
	switch {
	case s.sink == nil:
	case isReserved(c.Flow):
		s.reportNow(c)
	default:
		s.bulk = append(s.bulk, c)
		wake.Signal(s.bulkDue)
	}
}

func (s *session) reportNow(c openflow.Change) {
	if c.Remove {
		s.warn(s.sink.DeleteFlow(s.ports.describe(c.Flow), 0))
	} else {
		s.warn(s.sink.SetFlow(s.ports.describe(c.Flow), 0))
	}
}

// reportBulk tells of the changes that wait, until the monitor ends. It lets that catch up before each turn.
func (s *session) reportBulk() {
	for s.monitor.Sync() == nil {
		s.mu.Lock()
		turn := s.bulk[:min(len(s.bulk), bulkPerTurn)]
		for _, c := range turn {
			s.reportNow(c)
		}
		if s.bulk = s.bulk[len(turn):]; len(s.bulk) > 0 {
			wake.Signal(s.bulkDue)
		} else {
			s.bulk = nil
		}
		s.mu.Unlock()
		select {
		case <-s.monitor.Done():
		case <-s.bulkDue:
		}
	}
}

// stall returns how long a listing of the tables, or a sweep of a cache that has grown, may hold up the bridge's frames.
func (s *session) stall() time.Duration {
	return vswitchd.Stall(s.monitor.Len(), time.Duration(s.cache.took.Load()))
}
