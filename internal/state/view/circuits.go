package view

import (
	"slices"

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
