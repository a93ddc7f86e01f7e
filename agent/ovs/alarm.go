package ovs

import (
	"context"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/agent/internal/wire"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A BFD session takes a second or two to come up, even after the briefest stall. Meanwhile it would keep traffic on a bypass that
// may be broken, and could raise no alarm for a real cut. So the agent stands in for a session that is down: it asks for
// echoes at the same pace, and while they come the port is taken as live.

const (
	// A group has no timeout, so it is a flow that keeps a port's traffic off its bypass. It outlasts a dead agent by overrideSeconds at most.
	overrideSeconds = 2
	overrideAgain   = 800 * time.Millisecond
)

// override is looked up by a port's protection, and ends the rule before the group.
func override(n openflow.PortNumber, t agent.Token) openflow.Flow {
	return openflow.Flow{
		Table: bypassTable, Priority: rule.BypassPriority - 1, Cookie: rule.FailoverCookie, HardTimeout: overrideSeconds,
		Match:   oneLabel.With(openflow.Exactly(openflow.InPort, n)),
		Actions: []openflow.Action{setSource(t), openflow.ForgetInPort(), openflow.Output(n), openflow.Exit()},
	}
}

// isOverride reports whether a flow is exactly one. It does as its protection's first bucket does, and like that is left out of the view.
func isOverride(f openflow.Flow) bool {
	if f.Cookie != rule.FailoverCookie || f.HardTimeout != overrideSeconds {
		return false
	}
	n, _ := f.Match.Number(openflow.InPort)
	want := override(openflow.PortNumber(n), noToken)
	return f.Key() == want.Key() && sameEffect(withoutTokens(f), want)
}

// overridden is a port's last override, and zero if it has none.
type overridden struct {
	token agent.Token
	at    time.Time
}

// mendOverride returns the change, if any, that a port's override is due for. The next renewal or the timeout makes up for one that is refused.
func (s *session) mendOverride(n openflow.PortNumber, protected bool) (changes []openflow.Change) {
	token, admitted := s.wayOut(n)
	s.alter(n, func(l *link) {
		switch o, wanted := &l.overridden, protected && admitted && l.echoing; {
		case wanted && (o.token != token || time.Since(o.at) >= overrideAgain):
			*o, changes = overridden{token, time.Now()}, []openflow.Change{{Flow: override(n, token)}}
		case !wanted && !o.at.IsZero():
			*o, changes = overridden{}, []openflow.Change{{Flow: override(n, token), Remove: true}}
		}
	})
	return changes
}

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
			l.echoing = l.echoing && alarmed && l.unanswered < wire.MissedBFD
			l.unanswered++
		})
		if l.echoing {
			s.owe(alarmChore)
		}
		if alarmed {
			found = true
			s.put(n, frame.Frame{Flags: frame.IsEcho | frame.IsProbe}.Wrap(echoAddress, g.Out))
		}
	}
	return found
}

// watching returns a bypass's bucket, which is live while its port works.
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
