package ovs

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// retryAfter is how soon the trap or the fence is written again if the bridge refuses them, as it
// does while its table is full.
const retryAfter = time.Second

// writeFlows applies one bundle at a time, until the connection ends. It waits until the monitor has
// told of each, so the next is planned against all that came before.
func (s *session) writeFlows(installs bool) {
	renewal := time.NewTicker(renewEvery)
	defer renewal.Stop()
	for {
		select {
		case <-s.conn.Done():
			return
		case <-renewal.C:
			s.mu.Lock()
			s.lapsing = true
			s.mu.Unlock()
		case <-s.wake:
		}
		changes, owed, err := s.nextBundle(installs)
		if len(changes) > 0 {
			err = cmp.Or(s.control.Apply(changes), s.conn.Sync())
		}
		if err == nil {
			continue
		}
		s.log.Error("rules were not installed", "error", err)
		if owed != nil {
			time.AfterFunc(retryAfter, func() {
				s.mu.Lock()
				defer s.mu.Unlock()
				*owed = true
				s.signal()
			})
		}
	}
}

// nextBundle takes the most urgent work. Each kind has a bundle of its own, so that one which is
// refused holds up no other. For work that nobody else would ask for again, owed is the flag that does.
func (s *session) nextBundle(installs bool) (changes []openflow.Change, owed *bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(s.vacated) > 0:
		if installs {
			changes = s.orphans()
		}
		s.vacated = nil
	case s.untrapped:
		s.untrapped, changes, owed = false, []openflow.Change{{Flow: trap}}, &s.untrapped
	case s.trusted == nil:
		return nil, nil, nil
	case s.lapsing:
		s.lapsing, changes = false, s.renewGates()
	case s.unfenced:
		s.unfenced, changes, owed = false, s.mendFence(), &s.unfenced
	case len(s.decisions) > 0 && s.fenced(): // A rule without the fence would take a host's own label.
		changes, err = s.bundle(s.decisions[0])
		s.decisions = slices.Delete(s.decisions, 0, 1)
	default:
		return nil, nil, nil
	}
	s.signal()
	return changes, owed, err
}

// orphans makes the rules that output to a vacated number drop, before another port takes the number.
func (s *session) orphans() (changes []openflow.Change) {
	vacated := func(a openflow.Action) bool {
		n, ok := a.Output()
		return ok && slices.Contains(s.vacated, n)
	}
	for _, f := range s.flows {
		if isRule(f) && slices.ContainsFunc(f.Actions, vacated) {
			changes = append(changes, openflow.Change{Flow: dropping(f)})
		}
	}
	return changes
}

func (s *session) bundle(d decided) (changes []openflow.Change, _ error) {
	for _, f := range d.remove {
		flow, err := s.ports.encode(&pb.Flow{Table: f.Table, Priority: f.Priority, Match: f.Match})
		found := err == nil
		if !found {
			flow, found = s.find(f)
		}
		if found {
			changes = append(changes, openflow.Change{Flow: flow, Remove: true})
		}
	}
	for _, f := range d.set {
		flow, err := s.ports.encode(f)
		if err != nil {
			return nil, err
		}
		changes = append(changes, openflow.Change{Flow: flow})
	}
	return changes, nil
}

// find looks for a flow that something else installed under a rule's cookie, whose match may be one
// that only describe can write.
func (s *session) find(f *pb.Flow) (openflow.Flow, bool) {
	for _, flow := range s.flows {
		if isRule(flow) && uint32(flow.Table) == f.Table && uint32(flow.Priority) == f.Priority &&
			proto.Equal(s.ports.describeMatch(flow.Match), f.Match) {
			return flow, true
		}
	}
	return openflow.Flow{}, false
}
