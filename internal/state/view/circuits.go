package view

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// A circuit belongs to its first owner. Otherwise a stolen key could send packets to any tenant in its scope, and draw off
// what the tenant sends to other prefixes. Any later one is a guest, for as long as its grant names the port.

// owned returns those of a service's circuits that its owner already has, and not as a guest.
func (t *transaction) owned(s plan.Service) []plan.Circuit {
	return slices.DeleteFunc(s.Circuits(), func(c plan.Circuit) bool {
		key, _ := fact.CircuitKey(c, s.Owner)
		record := t.record(key)
		return !t.hasRules3() || record == nil || fact.DecodeTally(record).IsGuest()
	})
}

func (t *transaction) isShared(c plan.Circuit) bool {
	_, owners := fact.CircuitKey(c, 0)
	return t.count(owners) > 1 || t.plan.Uses(c)
}

// enterCircuits is for a service that has been tallied.
func (t *transaction) enterCircuits(s plan.Service, owned []plan.Circuit) plan.Refusal {
	for _, c := range s.Circuits() {
		guest := !slices.Contains(owned, c) && t.isShared(c)
		if sw := t.plan.Switch(c.Switch); guest && !t.grant.Shares(sw, c.Attachment) {
			t.detail = sw.Name + ":" + c.Port
			return plan.CircuitTaken
		}
		if t.hasRules3() {
			t.markGuest(s, c, guest)
		}
	}
	return 0
}

func (t *transaction) markGuest(s plan.Service, c plan.Circuit, guest bool) {
	key, _ := fact.CircuitKey(c, s.Owner)
	record := t.record(key)
	if tally := fact.DecodeTally(record); tally.IsGuest() != guest {
		t.set(key, record, tally.AsGuest(guest).Record())
	}
}

// findLineOverlap is for a service that has not been tallied. No grant lets a line share a circuit, even with its owner's services.
func (t *transaction) findLineOverlap(s plan.Service) plan.Refusal {
	for _, c := range s.Circuits() {
		if t.plan.Rules() >= evidence.Rules4 && (t.plan.Excluding(c, "") != "" || t.isExcluded(c)) {
			t.detail = t.plan.Switch(c.Switch).Name + ":" + c.Port
			return plan.LineOverlaps
		}
	}
	return 0
}

// isExcluded reports whether an application has an end that another excludes.
func (s *state) isExcluded(end plan.Circuit) bool {
	return slices.ContainsFunc(end.Rivals(), func(rival plan.Circuit) bool {
		_, owners := fact.CircuitKey(rival, 0)
		return s.count(owners) > 0
	})
}

// excluded returns the applications' services that the operators' exclude. It reads them all, as nothing lists those at a circuit.
func (s *state) excluded() (services []plan.Service) {
	for _, record := range s.tree.Scan(serviceRanges[1]) {
		written := must(plan.DecodeService(record))
		if !written.Displaced() && slices.ContainsFunc(written.Circuits(), func(c plan.Circuit) bool { return s.plan.Excluding(c, "") != "" }) {
			services = append(services, written)
		}
	}
	return services
}
