package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// errTableFull is a bridge's refusal of a flow for lack of room.
var errTableFull = openflow.Error{Type: 5, Code: 1}

// pass is one round of writing.
type pass struct {
	*Reconciler
	Result
	// failure has ended the connection, and nothing more is written.
	failure error
}

// step is a change of one flow.
type step struct {
	openflow.Change
	key, part string
}

func (p *pass) readNews() {
	for _, event := range p.takeNews() {
		switch e := event.(type) {
		case openflow.GroupChange:
			p.groups = nil
		case openflow.MeterChange:
			p.meters = nil
		case openflow.Change:
			key := e.Key()
			switch held, has := p.held[key]; {
			case e.Remove && has:
				// A flow also goes with its meter, of which word may come later.
				if delete(p.held, key); len(held.Others) > 0 {
					p.meters = nil
				}
			case !e.Remove && (!has || !held.Equal(e.Flow)):
				if p.held[key] = e.Flow; !p.wanted.flows[key].Equal(e.Flow) {
					p.Foreign = append(p.Foreign, e.Flow)
				}
			default:
				continue
			}
			p.wanted.changed[key] = true
		}
	}
}

// difference sorts the work by what it needs: nothing, the place of a flow that is there, or room.
func (p *pass) difference() (removals, replacements, additions []step) {
	for key := range p.wanted.changed {
		delete(p.refused, key)
		want, wanted := p.wanted.flows[key]
		switch held, has := p.held[key]; {
		case has && !wanted:
			removals = append(removals, step{Change: openflow.Change{Flow: held, Remove: true}, key: key})
		case has && !held.Equal(want.Flow):
			replacements = append(replacements, step{openflow.Change{Flow: want.Flow}, key, want.part})
		case !has && wanted:
			additions = append(additions, step{openflow.Change{Flow: want.Flow}, key, want.part})
		}
	}
	p.wanted.changed = map[string]bool{}
	return removals, replacements, additions
}

func (p *pass) run() {
	meters := p.wanted.meters()
	p.setMeters(meters)
	removals, replacements, additions := p.difference()
	var groups []openflow.Group
	if !slices.Equal(p.groups, p.wanted.Groups) {
		groups = p.wanted.Groups
	}
	// A bridge counts its flows at each addition, so the removals come first.
	if p.apply(slices.Concat(removals, replacements, additions), groups...) != nil {
		p.piecemeal(removals, replacements, additions, groups)
	}
	p.deleteMeters(func(m openflow.Meter) bool { return meters[m.ID].ID == 0 })
}

// piecemeal follows a refused bundle. Nothing new comes until all that is not wanted has gone, which needs no room.
func (p *pass) piecemeal(removals, replacements, additions []step, groups []openflow.Group) {
	if p.apply(slices.Concat(removals, replacements), groups...) != nil {
		for _, s := range replacements {
			additions = append(additions, s)
			s.Remove = true
			removals = append(removals, s)
		}
		if err := p.apply(removals); err != nil {
			p.failure = cmp.Or(p.failure, fmt.Errorf("the bridge keeps flows that are not wanted: %w", err))
		}
		_ = p.apply(nil, groups...) // Without them, the flows that need them are refused.
	}
	// Each table has a limit of its own. In one order for all, the parts that fit are whole.
	slices.SortFunc(additions, func(a, b step) int { return cmp.Or(cmp.Compare(a.part, b.part), cmp.Compare(a.key, b.key)) })
	tables := map[uint8][]step{}
	for _, s := range additions {
		tables[s.Table], p.refused[s.key] = append(tables[s.Table], s), true
	}
	for _, steps := range tables {
		p.addByHalves(steps)
	}
}

// addByHalves adds all that one table takes, and stops once that is full.
func (p *pass) addByHalves(steps []step) (stopped bool) {
	switch err := p.apply(steps); {
	case err == nil || p.failure != nil:
		return err != nil
	case len(steps) == 1:
		return errors.Is(err, errTableFull)
	}
	half := len(steps) / 2
	return p.addByHalves(steps[:half]) || p.addByHalves(steps[half:])
}

// apply writes one bundle.
func (p *pass) apply(steps []step, groups ...openflow.Group) error {
	if p.failure != nil || len(steps)+len(groups) == 0 {
		return p.failure
	}
	changes := make([]openflow.Change, 0, len(steps))
	for _, s := range steps {
		// A flow that is replaced keeps its counts, which under another cookie are another service's.
		if held, has := p.held[s.key]; has && !s.Remove && held.Cookie != s.Cookie {
			changes = append(changes, openflow.Change{Flow: held, Remove: true})
		}
		changes = append(changes, s.Change)
	}
	if err := p.note(p.bridge.Apply(changes, groups...)); err != nil {
		return err
	}
	if p.Written += len(steps); len(groups) > 0 {
		p.groups = groups
	}
	for _, s := range steps {
		if s.HardTimeout > 0 {
			p.Lapsing++
		}
		if delete(p.refused, s.key); s.Remove {
			delete(p.held, s.key)
		} else {
			p.held[s.key] = s.Flow
		}
	}
	return nil
}

// note tells a refusal from a failure of the connection.
func (p *pass) note(err error) error {
	if _, refused := errors.AsType[openflow.Error](err); refused {
		p.Refusal = err
	} else {
		p.failure = cmp.Or(p.failure, err)
	}
	return err
}
