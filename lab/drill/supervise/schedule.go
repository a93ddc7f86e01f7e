package supervise

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// askAhead is how long before a fault on the leader others' controllers are asked for their terms.
	// Answers count until skewAllowed before it, as another machine's clock may be ahead.
	askAhead, skewAllowed = 90 * time.Millisecond, 10 * time.Millisecond
	// copyAhead is how long before its moment the copy of a disk is begun.
	copyAhead = time.Second
)

// cue is a fault, or the copying of a disk for a later rollback.
type cue struct {
	at       time.Duration
	row      int
	copyDisk bool
}

// Play plays the faults after the first few, with time 0 at zero. It returns after the last, or at the
// end of the schedule if a key is stolen, or when ctx ends.
func (s *Supervisor) Play(ctx context.Context, zero time.Time, played int) {
	for _, m := range s.members {
		if m.own != nil && s.Profiles != "" {
			m.own.profile(zero, zero.Add(s.folder.Span))
		}
	}
	var cues []cue
	for i, f := range s.folder.Faults[played:] {
		if f.Action == workload.Rollback {
			cues = append(cues, cue{f.At - f.Back - copyAhead, played + i + 1, true})
		}
		if f.Action == workload.Wire {
			s.wire(played+i+1, f, zero.Add(f.At))
		}
		cues = append(cues, cue{f.At, played + i + 1, false})
	}
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.at, b.at) })
	leaderAt, leader := time.Duration(-1), ""
	for _, c := range cues {
		f := s.folder.Faults[c.row-1]
		if !c.copyDisk && f.Target.FollowsTerm() && c.at != leaderAt {
			leaderAt, leader = c.at, s.leaderAt(ctx, zero.Add(c.at))
		}
		if !clock.Until(ctx, zero.Add(c.at)) {
			return
		}
		if !c.copyDisk {
			s.strike(c.row, f, s.targets(f.Target, leader), true)
			continue
		}
		if f.Target.FollowsTerm() {
			f.Target = workload.All // nobody knows yet who will lead
		}
		for _, m := range s.targets(f.Target, "") {
			if m.own != nil {
				m.own.copyDisk(c.row, zero.Add(c.at+copyAhead))
			}
		}
	}
	s.endTheft(ctx, zero)
}

// endTheft takes any stolen key away at the end of the schedule. Until then its switch cannot settle.
func (s *Supervisor) endTheft(ctx context.Context, zero time.Time) {
	if workload.Stolen(s.folder.Faults) == "" || !clock.Until(ctx, zero.Add(s.folder.Span)) {
		return
	}
	for _, m := range s.members {
		if m.own != nil && m.Lying {
			m.own.tell(wire.Order{Action: wire.Surrender})
		}
	}
}

// leaderAt names the leader for the faults of a moment. Where there are several supervisors, all judge by what was
// so before that moment: a fault that another has just played may well depose the leader.
func (s *Supervisor) leaderAt(ctx context.Context, at time.Time) string {
	if len(s.Names) == len(s.folder.Controllers) {
		clock.Until(ctx, at)
		return s.Leader().Leader
	}
	clock.Until(ctx, at.Add(-askAhead))
	events := s.termsBefore(at.Add(-askAhead))
	asking, cancel := context.WithDeadline(ctx, at.Add(-skewAllowed))
	defer cancel()
	go func() { _, _ = s.client.Version(asking) }() // any read follows a change of members
	for _, c := range s.client.Controllers(asking) {
		events = append(events, wire.Event{Epoch: c.Status.GetEpoch(), Term: c.Status.GetTerm(), Leader: c.Status.GetLeader()})
	}
	return highestTerm(events).Leader
}

// termsBefore returns the terms that the supervisor's own controllers had entered before a moment.
func (s *Supervisor) termsBefore(at time.Time) []wire.Event {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.terms), func(e wire.Event) bool { return !e.At.Before(at) })
}

// Leader returns the event with the highest term, among the latest of the supervisor's own controllers.
func (s *Supervisor) Leader() wire.Event {
	var events []wire.Event
	for _, state := range s.States() {
		events = append(events, state.Event)
	}
	return highestTerm(events)
}

func highestTerm(events []wire.Event) (newest wire.Event) {
	for _, e := range events {
		if e.Leader != "" && cmp.Or(cmp.Compare(e.Epoch, newest.Epoch), cmp.Compare(e.Term, newest.Term)) > 0 {
			newest = e
		}
	}
	return newest
}

func (s *Supervisor) targets(t workload.Target, leader string) []*member {
	if t == workload.Next {
		serving := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.Evicted })
		order := s.client.Membership().Names                                       // A pardon puts a controller last.
		place := func(m *member) uint { return uint(slices.Index(order, m.Name)) } //nolint:gosec // One that has yet to join comes last.
		slices.SortStableFunc(serving, func(a, b *member) int { return cmp.Compare(place(a), place(b)) })
		if i := slices.IndexFunc(serving, func(m *member) bool { return m.Name == leader }); i >= 0 {
			leader = serving[(i+1)%len(serving)].Name
		}
	}
	if t.FollowsTerm() {
		t = workload.Target(leader)
	}
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool {
		return t != workload.All && string(t) != m.Name && string(t) != m.Site
	})
}

// strike applies a fault to its targets. Unless it is live it only keeps the books.
func (s *Supervisor) strike(row int, f workload.Fault, targets []*member, live bool) {
	var hit []*member
	for _, m := range targets {
		// An honest controller that is named has nothing to end, but is pardoned if it is convicted.
		named := row > 0 && f.Action == workload.Honest && f.Target != workload.All && !m.Evicted
		if !m.Apply(f.Action) && !named {
			continue
		}
		hit = append(hit, m)
		switch f.Action {
		case workload.StartLie:
			m.lies = append(m.lies, f.Arg())
		case workload.Honest:
			m.lies = nil
		case workload.Isolate:
			m.group = names(targets)
		}
	}
	if f.Action == workload.Evict {
		s.evict(row, hit, live)
		return
	}
	for _, m := range s.members {
		switch {
		case m.own == nil || !live:
		case slices.Contains(hit, m):
			if f.Action == workload.Restart {
				m.own.kill() // What a crash has left must not count towards the restart's time.
			}
			m.own.note(row, f.Action, f.Arg())
			s.carryOut(row, f, m)
		case m.Lying && (f.Action == workload.StartLie || f.Action == workload.Honest):
			m.own.tell(wire.Order{Action: wire.Fellows, Group: s.Liars()})
		}
	}
}

func (s *Supervisor) carryOut(row int, f workload.Fault, m *member) {
	c := m.own
	switch f.Action {
	case workload.Kill:
		c.kill()
	case workload.Crash:
		c.crash()
		c.reboot()
	case workload.Wipe:
		c.kill()
		c.reboot()
		c.wipe()
	case workload.Rollback:
		c.kill()
		c.reboot()
		c.restoreDisk(row)
	case workload.Restart:
		c.start(s.orders(m), false)
	case workload.Pause, workload.Resume:
		c.pause(m.Paused)
	case workload.Isolate:
		c.tell(wire.Order{Action: wire.Isolate, Group: m.group})
	case workload.Heal:
		c.tell(wire.Order{Action: wire.Heal})
	case workload.StartLie:
		c.tell(wire.Order{Action: wire.Lie, Arg: f.Arg(), Group: s.Liars()})
	case workload.Honest:
		c.tell(wire.Order{Action: wire.Honest})
		if row > 0 {
			s.errands.Go(func() { s.pardonIfConvicted(c) })
		}
	}
}

// orders returns what a controller must be told as it starts.
func (s *Supervisor) orders(m *member) []wire.Order {
	var orders []wire.Order
	for _, lie := range m.lies {
		orders = append(orders, wire.Order{Action: wire.Lie, Arg: lie, Group: s.Liars()})
	}
	if m.Isolated {
		orders = append(orders, wire.Order{Action: wire.Isolate, Group: m.group})
	}
	return orders
}

// Liars names the controllers that the schedule so far has left lying.
func (s *Supervisor) Liars() []string {
	return names(slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !m.Lying || m.Evicted }))
}

func names(members []*member) []string {
	var list []string
	for _, m := range members {
		list = append(list, m.Name)
	}
	return list
}
