package paths

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// A switch is given no more work once its change has so many steps or bytes, since that has to fit in a message.
	fullSteps, fullBytes = 8192, 512 << 10
	// maxSteps bounds those of any one kind that are added together.
	maxSteps = 4096
	// maxEnforced bounds the nested claims that a change sets or removes.
	maxEnforced = 1024
	// A switch with more to remove than fits in a change is sent up to so many parts in turn, without waiting for its reports. It is odd, as a period is.
	maxParts = 9
)

// step is one for some switch.
type step struct {
	sw ident.Switch
	segment.Step
}

func removal(sw ident.Switch, e segment.Entry) step {
	return step{sw, segment.Step{Entry: segment.Entry{Key: e.Key}, Remove: true, Expect: e.Fingerprint()}}
}

func removals(c *fabric.Chain) (steps []step) {
	for i, r := range c.Rules {
		if r != nil {
			steps = append(steps, removal(c.Stops[i].Switch, r.Entry))
		}
	}
	return steps
}

// setting returns the step that puts an entry in the place of whatever the view has at its key, and whether that is a change.
func (x *index) setting(sw ident.Switch, e segment.Entry) (_ step, changes bool) {
	s := step{sw, segment.Step{Entry: e}}
	was, _, has := x.Entry(fabric.Place{Switch: sw, Key: e.Key})
	if has {
		s.Expect = was.Fingerprint()
	}
	return s, !has || was != e
}

// settingRule is setting for a service's rule. It seldom needs the view, since what is in its place is the service's own, or a stray.
func (x *index) settingRule(of *service, sw ident.Switch, e segment.Entry) step {
	s := step{sw, segment.Step{Entry: e}}
	for h := range of.held.all() {
		if h.Switch == sw && h.Key == e.Key {
			s.Expect = segment.Entry{Value: h.value}.Fingerprint()
			return s
		}
	}
	if x.unwanted[sw][e.Key] != (reasons{}) {
		s, _ = x.setting(sw, e)
	}
	return s
}

// orders gathers a round's result.
type orders map[ident.Switch]*order

type order struct {
	steps []segment.Step
	bytes int
}

func (o orders) of(sw ident.Switch) *order {
	if o[sw] == nil {
		o[sw] = new(order)
	}
	return o[sw]
}

// add takes steps that belong together. It sets nothing unless every switch has room, but no switch holds up another's removals.
func (o orders) add(steps []step) {
	var full set[ident.Switch]
	for _, s := range steps {
		if to := o[s.sw]; to != nil && (len(to.steps) >= fullSteps || to.bytes >= fullBytes) {
			full.put(s.sw, true)
		}
	}
	for _, s := range steps {
		if len(full) == 0 || s.Remove && !full.has(s.sw) {
			to := o.of(s.sw)
			to.steps, to.bytes = append(to.steps, s.Step), to.bytes+len(s.Key)+len(s.Value)
		}
	}
}

// enforce begins the round with what may not wait.
func (w *work) enforce() {
	heeds := func(sw ident.Switch) bool {
		return w.TakesRules(sw) && (!w.Absent(sw) || w.due(uint32(sw), shortPeriod))
	}
	for _, s := range w.quarantine() {
		if heeds(s.sw) {
			w.out.add([]step{s})
		}
	}
	for sw := range w.unnested {
		if heeds(sw) {
			w.out.add(w.nestings(sw))
		}
	}
	for _, steps := range mapped(slices.DeleteFunc(slices.Collect(maps.Keys(w.unwanted)), func(sw ident.Switch) bool { return !heeds(sw) }), w.unwantedAt) {
		w.remove(steps)
	}
	for sw, keys := range w.unwanted {
		if len(keys) > maxSteps || !heeds(sw) { // A port may have passed to another customer, so no rule comes before the old ones have gone.
			w.out.of(sw).bytes = fullBytes
		}
	}
	misclassed := w.fairly(slices.Collect(maps.Keys(w.misclassed)))
	for _, steps := range mapped(misclassed[:min(len(misclassed), maxSteps)], func(s *service) []step { return w.corrections(w.book(s)) }) {
		w.out.add(steps)
	}
	for sw := range w.unbundled {
		for _, a := range w.stations[sw].unbundled {
			if s, changes := w.membership(sw, a); changes && heeds(sw) {
				w.out.add([]step{s})
			}
		}
	}
}

// remove orders the removals of a switch's unwanted entries. Those of nested claims come last, since they can wait for room.
func (w *work) remove(steps []step) {
	isClaim := func(s step) bool { return segment.KindOf(s.Key) == segment.KindNested }
	w.out.add(slices.DeleteFunc(slices.Clone(steps), isClaim))
	for _, s := range steps {
		if isClaim(s) {
			w.out.add(w.handingOver(s))
		}
	}
}

// unwantedAt returns the removals of a switch whose turn it is.
func (w *work) unwantedAt(sw ident.Switch) (steps []step) {
	const few = 256 // Finding so many costs about as much as reading a busy switch's table.
	keys := w.unwanted[sw]
	if len(keys) <= few {
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			if e, _, has := w.Entry(fabric.Place{Switch: sw, Key: key}); has {
				steps = append(steps, removal(sw, e))
			}
		}
		return steps
	}
	parts := min(maxParts, (len(keys)+maxSteps-1)/maxSteps|1)
	part, met := int(w.Tick%uint64(parts)), 0
	size := min(maxSteps, (len(keys)+parts-1)/parts)
	w.Entries(sw, 0, func(e segment.Entry, _ int64) bool {
		if keys[e.Key] != (reasons{}) {
			if met++; met > part*size {
				steps = append(steps, removal(sw, e))
			}
		}
		return met < min(len(keys), (part+1)*size)
	})
	return steps
}

func (w *work) decide() map[ident.Switch]*pb.RuleChange {
	decided := make(map[ident.Switch]*pb.RuleChange, len(w.out))
	for sw, o := range w.out {
		if w.TakesRules(sw) && len(o.steps) > 0 {
			decided[sw] = segment.Change(w.View.Position(sw).Boot, o.steps)
		}
	}
	return decided
}
