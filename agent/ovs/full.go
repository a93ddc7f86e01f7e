package ovs

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// A table 0 that was full before the agent came has no room for the flows that keep packets in their services and lead
// them to the ingress filter. The bridge then carries less, and nothing unguarded.

// lastResort returns what is left to do about a chore that the bridge has refused, along with its fallbacks.
func (s *session) lastResort(chore chores) []openflow.Change {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch chore {
	case sentryChore:
		return s.roomForRelief()
	case filterChore:
		return s.shutUnscreened()
	case ledgerChore:
		s.reportRefused()
	default:
	}
	return nil
}

// roomForRelief puts it in the place of another flow, if some tenant has neither it nor a sentry. That is a
// sentry if there is one, else a placeholder, and else a tenant's first rule, whose packets the relief then drops.
func (s *session) roomForRelief() []openflow.Change {
	if !s.sentries.leavesUnguarded() || !s.has(noDoor) {
		return nil
	}
	onDuty := []openflow.Change{{Flow: relief(challenge)}}
	if room := s.sentries.giveWay(onDuty); len(room) > 0 {
		return room
	}
	for _, key := range slices.Backward(unscreenedKeys[:]) {
		if f, stands := s.waypoint.parts[key]; stands && !s.waypoint.ingress.inUse() {
			return append([]openflow.Change{{Flow: f, Remove: true}}, onDuty...)
		}
	}
	var admitted []step
	for key, g := range s.ledger.guards {
		if !isAdmission(s.rules[key]) {
			continue
		}
		if f, err := s.ports.encode(rule.Rule{Match: rule.Match{Prefix: g.Prefix, From: g.From}}.Flow()); err == nil && isRule(s.rules[f.Key()]) {
			admitted = append(admitted, step{Change: openflow.Change{Flow: f}, prefix: g.Prefix})
		}
	}
	if len(admitted) == 0 {
		return nil
	}
	// No other need be shut for the widest, unless that has no admission.
	widest := slices.MinFunc(admitted, func(a, b step) int { return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Key(), b.Key())) })
	removal := step{Change: openflow.Change{Flow: widest.Flow, Remove: true}}
	return append(changesOf(s.shutWider([]step{removal}, []step{widest})), onDuty...)
}

// shutUnscreened makes the first rules drop while their packets cannot be led to the ingress filter.
func (s *session) shutUnscreened() (changes []openflow.Change) {
	if !s.waypoint.ingress.inUse() || s.waypoint.canScreen() {
		return nil
	}
	for _, f := range s.rules {
		if isRule(f) && !takesLabels(f.Match) && !sameEffect(f, dropping(f)) {
			changes = append(changes, openflow.Change{Flow: dropping(f)})
		}
	}
	return changes
}
