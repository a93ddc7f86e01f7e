package view

import (
	"bytes"
	"iter"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// A search for conflicts may take freeSteps, which is enough unless the prefix covers many of the application's
// own services. Longer ones share stepsPerSecond, so that a stolen key cannot make blocks slow.
const freeSteps, stepsPerSecond = 32, 1 << 15

// findConflict looks for a service with the same claim, or another owner's that has any packet in common with s. Among
// one owner's, the most specific wins. The owner has so many others that start at that switch.
func (t *transaction) findConflict(s plan.Service, own int) plan.Refusal {
	steps := 0
	step := func() bool {
		if steps++; steps > freeSteps {
			t.writer.Searched++
		}
		return steps <= freeSteps || t.writer.Searched <= stepsPerSecond
	}
	operators, bySpans := t.plan.Claims, t.hasRules3() && s.In.Port == ""
	if bySpans {
		operators = t.plan.Spans
	}
	for rival := range metered(operators(s.From), step).Overlapping(s) {
		t.detail = rival.Name
		return plan.TrafficTaken
	}
	atSwitch := merkle.Prefix(fact.ClaimKey(plan.ClaimsAt(s.From)))
	near := t.tree.Near(atSwitch)
	rival, _ := near.Get(fact.ClaimKey(s.Claim()))
	switch claims := metered(claimsIn(&near), step); {
	case rival != nil || near.Count(atSwitch) <= own:
	case !bySpans:
		rival = firstForeign(claims.Overlapping(s), s.Owner)
	default:
		if rival = firstForeign(claims.Portless(s), s.Owner); rival == nil {
			rival = firstForeign(metered(spansIn(&t.tree, s.Owner), step).Portless(s), s.Owner)
		}
	}
	if rival != nil {
		holder := must(plan.DecodeService(t.record(rival)))
		t.detail = t.plan.Grant(holder.Owner).Name + "/" + holder.Name
		return plan.TrafficTaken
	}
	if !step() {
		return plan.TooManyOverlaps
	}
	return 0
}

// firstForeign returns the first of some services' keys that is not of an owner, or nil.
func firstForeign(keys iter.Seq[[]byte], owner ident.Application) []byte {
	own := fact.ServiceKey(owner, "")
	for key := range keys {
		if !bytes.HasPrefix(key, own) {
			return key
		}
	}
	return nil
}

// metered finds nothing once step says no.
func metered[T any](seek plan.Claims[T], step func() bool) plan.Claims[T] {
	return func(from plan.Claim) (_ plan.Claim, none T) {
		if !step() {
			return nil, none
		}
		return seek(from)
	}
}

// claimsIn returns those of the applications' services, which it gives by their keys.
func claimsIn(tree *merkle.Tree) plan.Claims[[]byte] {
	area := fact.ClaimKey(nil)
	return func(from plan.Claim) (plan.Claim, []byte) {
		if key, holder := tree.Seek(fact.ClaimKey(from)); bytes.HasPrefix(key, area) {
			return key[len(area):], holder
		}
		return nil, nil
	}
}

// spansIn returns the spans of those that have a first port. It gives one service for each, which is not the owner's if there is any such.
func spansIn(tree *merkle.Tree, owner ident.Application) plan.Claims[[]byte] {
	return func(from plan.Claim) (plan.Claim, []byte) {
		span, holder, name := fact.SpanFrom(tree, from, 0)
		if holder == owner {
			if next, other, its := fact.SpanFrom(tree, span, owner+1); bytes.Equal(next, span) {
				holder, name = other, its
			}
		}
		return span, fact.ServiceKey(holder, name)
	}
}
