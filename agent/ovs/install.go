package ovs

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// retryAfter is how soon the trap or the fence is written again if the bridge refuses them, as it
// does while its table is full.
const retryAfter = time.Second

// writeFlows applies one bundle at a time, until the connection ends. It waits until the monitor has
// told of each, so the next is planned against all that came before.
func (s *session) writeFlows(installs bool) {
	// One timer serves all that was refused, however often.
	var retry <-chan time.Time
	owed := map[*bool]bool{}
	for {
		select {
		case <-s.conn.Done():
			return
		case <-retry:
			s.mu.Lock()
			for flag := range owed {
				*flag = true
			}
			s.mu.Unlock()
			retry, owed = nil, map[*bool]bool{}
		case <-s.wake:
		}
		j, err := s.nextJob(installs)
		if err = cmp.Or(err, s.write(j.changes)); err == nil {
			continue
		}
		for _, part := range j.fallbacks {
			err = errors.Join(err, s.write(part))
		}
		s.log.Error("rules were not installed", "error", err)
		if j.owed == nil {
			continue
		}
		if owed[j.owed] = true; retry == nil {
			retry = time.After(retryAfter)
		}
	}
}

func (s *session) write(changes []openflow.Change) error {
	if len(changes) == 0 {
		return nil
	}
	return cmp.Or(s.control.Apply(changes), s.monitor.Sync())
}

// job is one bundle.
type job struct {
	changes []openflow.Change
	// If the bridge refuses the changes, each of fallbacks is tried in their place. For work that nobody else
	// would ask for again, owed is the flag that does.
	fallbacks [][]openflow.Change
	owed      *bool
}

// nextJob takes the most urgent work. Each kind has a bundle of its own, so that one which is
// refused holds up no other.
func (s *session) nextJob(installs bool) (j job, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.orphaned:
		if installs {
			j.changes = s.orphans()
		}
		s.orphaned, s.vacated, j.owed = false, nil, &s.orphaned
	case s.untrapped:
		s.untrapped, j = false, job{changes: []openflow.Change{{Flow: trap}}, owed: &s.untrapped}
	case !installs && s.uncleared:
		s.uncleared, j = false, job{changes: s.leftovers(), owed: &s.uncleared}
	case s.waypoint.stale:
		j = s.mendFilter(installs)
		s.waypoint.stale, j.owed = false, &s.waypoint.stale
	case s.gates == nil:
		return j, nil
	case s.unfenced:
		j = s.mendFence()
		s.unfenced, j.owed = false, &s.unfenced
	case len(s.queue.decisions) > 0:
		j, err = s.carryOut(s.queue.pop())
	default:
		return j, nil
	}
	s.signal()
	return j, err
}

// orphans makes the rules drop that output to a number which has lost its port, before another takes it.
func (s *session) orphans() (changes []openflow.Change) {
	lost := func(a openflow.Action) bool {
		n, outputs := a.Output()
		_, present := s.ports.numbered[n]
		return outputs && (!present || slices.Contains(s.vacated, n))
	}
	for _, f := range s.rules {
		if slices.ContainsFunc(f.Actions, lost) {
			changes = append(changes, openflow.Change{Flow: dropping(f)})
		}
	}
	return changes
}

// leftovers removes what an agent that installed has left. Nobody could change it any more.
func (s *session) leftovers() (changes []openflow.Change) {
	for _, flows := range []map[string]openflow.Flow{s.rules, s.fences} {
		for _, f := range flows {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		}
	}
	if len(changes) > 0 {
		s.log.Warn("this agent only reports, so it removes Cairn's rules and fence from the bridge", "flows", len(changes))
	}
	return changes
}
