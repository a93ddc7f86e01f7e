package ovs

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A BFD session takes a second or two to come up, even after the briefest stall. Meanwhile it would keep traffic on a bypass that
// may be broken, and could raise no alarm for a real cut. So the agent stands in for a session that is down: it asks for
// echoes at the same pace, and while they come the groups take the port as live.

// standInForBFD does that until ctx ends. It sleeps while every session is up.
func (s *session) standInForBFD(ctx context.Context) {
	var next <-chan time.Time
	for {
		alarm := s.alarm
		if next != nil {
			alarm = nil // Requests are counted, so they must not come faster.
		}
		select {
		case <-ctx.Done():
			return
		case <-alarm:
		case <-next:
		}
		if next = nil; s.checkAlarms() {
			next = time.After(s.bfd)
		}
	}
}

// checkAlarms sends a request by each port that has a gate and no session, and reports whether there is any.
func (s *session) checkAlarms() (found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n, l := range s.links {
		p := s.ports.numbered[n]
		if p.Chosen && !l.echoing {
			continue
		}
		g, gated := s.gateAt(p.Name)
		alarmed := gated && !p.Chosen && !l.operatorsBFD
		s.alter(n, func(l *link) {
			l.echoing = l.echoing && alarmed && l.unanswered < missedBFD
			l.unanswered++
		})
		if alarmed {
			found = true
			s.put(n, frame.Frame{Flags: frame.IsEcho | frame.IsProbe}.Wrap(echoAddress, g.Out))
		}
	}
	return found
}

// watching returns a bucket that is live while a port works.
func (s *session) watching(n openflow.PortNumber, actions ...openflow.Action) openflow.Bucket {
	if s.links[n].echoing {
		return openflow.Bucket{WatchGroup: lastGroup, Actions: actions}
	}
	return openflow.Bucket{WatchPort: n, Actions: actions}
}

// leaveToBFD returns the groups as a bridge with no agent needs them.
func (s *session) leaveToBFD() (j job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gates == nil {
		return j
	}
	for n := range s.links {
		s.alter(n, func(l *link) { l.echoing = false })
	}
	return s.mendGroups()
}
