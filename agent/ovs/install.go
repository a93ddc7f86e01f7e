package ovs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// retryAfter is how soon the trap or the fence is written again if the bridge refuses them, as it
// does while its table is full.
const retryAfter = time.Second

// chores is a set of the kinds of work that the bridge may be owed. Each compares what is wanted with what is there, so
// one too many does no harm. The lowest is done first, and each in a bundle of its own, so that one which is refused holds up no other.
type chores uint16

const (
	orphanChore chores = 1 << iota
	trapChore
	leftoverChore
	sentryChore
	filterChore
	ledgerChore
	// The rest wait for the agent's first word on the gates.
	groupChore
	fenceChore
	alarmChore
	refitChore
	decisionChore
)

// owe needs the session's lock.
func (s *session) owe(c chores) {
	s.owed |= c
	wake.Signal(s.wake)
}

// writeFlows applies one bundle at a time, until the connection or ctx ends. It waits until the monitor has
// told of each, so the next is planned against all that came before.
func (s *session) writeFlows(ctx context.Context, installs bool) {
	// One timer serves all that was refused, however often.
	var retry <-chan time.Time
	var refused chores
	for {
		select {
		case <-s.conn.Done():
			return
		case <-ctx.Done():
			if err := s.write(s.leaveToBFD()); err != nil {
				s.log.Error("a port may not fail over until the agent is back", "error", err)
			}
			return
		case <-retry:
			s.mu.Lock()
			s.owe(refused)
			s.mu.Unlock()
			retry, refused = nil, 0
		case <-s.wake:
		}
		chore, j, err := s.nextJob(installs)
		if err = cmp.Or(err, s.write(j)); err == nil || chore != sentryChore && s.writeOverSentries(j) {
			continue
		}
		for _, part := range j.fallbacks {
			if failure := s.write(job{changes: part}); failure != nil && (chore != decisionChore || !s.writeOverSentries(job{changes: part})) {
				err = errors.Join(err, failure)
			}
		}
		err = errors.Join(err, s.write(job{changes: s.lastResort(chore)}))
		s.log.Error("rules were not installed", "error", err)
		if refused |= chore; retry == nil {
			retry = time.After(retryAfter)
		}
	}
}

// writeOverSentries reports whether the bridge has taken a refused job in the room of some sentries.
func (s *session) writeOverSentries(j job) bool {
	s.mu.Lock()
	room := s.sentries.giveWay(j.changes)
	s.mu.Unlock()
	if len(room) == 0 {
		return false
	}
	j.changes = slices.Concat(room, j.changes)
	return s.write(j) == nil
}

func (s *session) write(j job) error {
	changes, groups := j.changes, j.groups
	if len(changes)+len(groups) == 0 {
		return nil
	}
	s.mu.Lock()
	groups = slices.Concat(groups, s.groupsFor(changes))
	for _, g := range groups {
		s.groups[g.ID] = g // Afterwards, this could hide another's change.
	}
	s.mu.Unlock()
	if slices.ContainsFunc(groups, func(g openflow.Group) bool { return g != openflow.NoGroup(g.ID) }) {
		groups = slices.Insert(groups, 0, openflow.AlwaysLive(lastGroup))
	}
	if err := s.control.Apply(changes, groups...); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, g := range groups {
			delete(s.groups, g.ID)
		}
		return err
	}
	if s.noteWritten(changes); len(groups) > 0 && !j.unswept {
		wake.Signal(s.cache.stale)
	}
	return s.monitor.Sync()
}

// job is one bundle.
type job struct {
	changes []openflow.Change
	groups  []openflow.Group
	// unswept is for the answer to an alarm, since a sweep could raise the next.
	unswept bool
	// If the bridge refuses the changes, each of fallbacks is tried in their place.
	fallbacks [][]openflow.Change
}

// nextJob takes the most urgent chore.
func (s *session) nextJob(installs bool) (chore chores, j job, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if chore = s.owed & -s.owed; chore == 0 || chore >= groupChore && s.gates == nil {
		return 0, j, nil
	}
	s.owed &^= chore
	wake.Signal(s.wake)
	switch {
	case chore == orphanChore && installs:
		j.changes = s.orphans()
	case chore == trapChore:
		j.changes = []openflow.Change{{Flow: trap}}
	case chore == leftoverChore && !installs:
		j.changes = s.leftovers()
	case chore == filterChore:
		j = s.mendFilter(installs)
	case chore == groupChore:
		j = s.mendGroups()
		wake.Signal(s.alarm) // A gate may be new at a port whose session was down already.
	case chore == alarmChore:
		j = s.mendGroups()
		j.unswept = true
	case chore == fenceChore:
		j = s.mendFence()
	case chore == sentryChore && installs:
		j = s.sentries.mend()
	case chore == ledgerChore && installs:
		j = s.mendLedger()
	case chore == refitChore:
		j.changes = s.refit()
	case chore == decisionChore && len(s.queue.decisions) > 0:
		s.owe(decisionChore)
		j, err = s.carryOut(s.queue.pop())
	}
	return chore, j, err
}

// orphans makes the rules drop that output to a number which has lost its port, before another takes it. It removes such
// protections and last rules, and the first rules that take packets from that number.
func (s *session) orphans() (changes []openflow.Change) {
	for n := range s.ports.numbered {
		s.vacated[n] = s.vacated[n] || s.renamed(n)
	}
	gone := func(n openflow.PortNumber) bool {
		_, present := s.ports.numbered[n]
		return !present || s.vacated[n]
	}
	lost := func(a openflow.Action) bool {
		n, outputs := a.Output()
		return outputs && gone(n)
	}
	defer clear(s.vacated)
	for _, f := range s.rules {
		in, attached := f.Match.Number(openflow.InPort)
		if p, ok := protectionOf(f); ok && gone(p.Via) || attached && gone(openflow.PortNumber(in)) {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		} else if slices.ContainsFunc(f.Actions, lost) {
			changes = append(changes, openflow.Change{Flow: dropping(f), Remove: f.Priority == rule.LabelPriority && slices.ContainsFunc(f.Actions, untag.Equal)})
		}
	}
	return changes
}

// leftovers removes what an agent that installed has left. Nobody could change it any more.
func (s *session) leftovers() (changes []openflow.Change) {
	for _, flows := range []map[string]openflow.Flow{s.rules, s.fences, s.sentries.standing} {
		for _, f := range flows {
			changes = append(changes, openflow.Change{Flow: f, Remove: true})
		}
	}
	if len(changes) > 0 {
		s.log.Warn("this agent only reports, so it removes Cairn's rules and fence from the bridge", "flows", len(changes))
	}
	return changes
}
