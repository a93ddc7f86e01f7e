package segment

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Step replaces or removes one entry, if the switch still has what the controllers saw there. So of the decisions
// that are made before the switch's report arrives, only the first takes effect.
type Step struct {
	Entry
	Remove bool
	// Expect is the Fingerprint of what they saw, or 0 if they saw nothing.
	Expect uint32
}

// Change returns the decision that has some steps, for a boot.
func Change(boot uint64, steps []Step) *pb.RuleChange {
	change, removing := &pb.RuleChange{Boot: boot}, []uint32(nil)
	for _, s := range steps {
		if s.Remove {
			change.Remove, removing = append(change.Remove, Entry{Key: s.Key}.Flow()), append(removing, s.Expect)
		} else {
			change.Set, change.Expect = append(change.Set, s.Flow()), append(change.Expect, s.Expect)
		}
	}
	change.Expect = append(change.Expect, removing...)
	return change
}

// Steps returns those of a decision, and checks them.
func Steps(change *pb.RuleChange) ([]Step, error) {
	flows := slices.Concat(change.GetSet(), change.GetRemove())
	if len(change.GetExpect()) != len(flows) {
		return nil, errors.New("each step of a change must say what it replaces")
	}
	steps := make([]Step, len(flows))
	for i, f := range flows {
		e, ok := EntryOf(f)
		if !ok || KindOf(e.Key) == KindCondition {
			return nil, fmt.Errorf("step %d is about nothing that controllers decide", i+1)
		}
		if steps[i] = (Step{e, i >= len(change.Set), change.Expect[i]}); steps[i].Remove {
			continue
		}
		if _, err := e.Item(); err != nil {
			return nil, fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	return steps, nil
}

// Decided is a [Table] as an agent keeps it: the value of each entry, by its key. To fill one from entries that were saved, check
// each with [Entry.Item].
type Decided map[string]string

// Apply takes a decision that decision.ReplayGuard has admitted, and returns the steps that changed something. Those are to be
// installed together, and then reported. After an error nothing has changed.
func (d Decided) Apply(change *pb.RuleChange) (taken []Step, err error) {
	steps, err := Steps(change)
	for _, s := range steps {
		value, has := d[s.Key]
		switch {
		case has != (s.Expect != 0) || has && (Entry{Value: value}).Fingerprint() != s.Expect:
		case s.Remove && has:
			delete(d, s.Key)
			taken = append(taken, s)
		case !s.Remove && (!has || value != s.Value):
			d[s.Key], taken = s.Value, append(taken, s)
		}
	}
	return taken, err
}

// Table decodes the entries, in the order of their keys.
func (d Decided) Table() (t Table) {
	for _, key := range slices.Sorted(maps.Keys(d)) {
		item, _ := Entry{key, d[key]}.Item() // A malformed one permits nothing.
		switch item := item.(type) {
		case Rule:
			t.Rules = append(t.Rules, item)
		case Backup:
			t.Backups = append(t.Backups, item)
		case Members:
			t.Members = append(t.Members, item)
		case Claim:
			t.Nested = append(t.Nested, item)
		}
	}
	return t
}

// Items lists all that the table has.
func (t *Table) Items() []Item {
	return appendItems(appendItems(appendItems(appendItems(nil, t.Nested), t.Members), t.Backups), t.Rules)
}

func appendItems[T Item](items []Item, more []T) []Item {
	for _, item := range more {
		items = append(items, item)
	}
	return items
}
