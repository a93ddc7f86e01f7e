package forwarding

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// index is one version's services and certified rules, sorted by service.
type index struct {
	tree merkle.Tree
	plan *plan.Plan
	byID map[uint32]*service
	// planned is in the plan's order, and doors has the first rule of each.
	planned []*service
	doors   map[place]bool
	agenda  agenda
}

// advance moves to another version, at a cost that follows what differs.
func (x *index) advance(v *view.View) {
	if x.byID == nil {
		x.byID = map[uint32]*service{}
	}
	if p := v.Plan(); x.plan == nil || x.plan.Hash() != p.Hash() {
		x.followRevocations(p)
		x.replan(p)
		x.agenda.reset(x.planned, v.Costs(), cycleOf(p))
	}
	x.agenda.followCosts(v.Costs())
	for change := range merkle.Diff(x.tree, v.Tree(), merkle.Range{}) {
		if sw, part, _ := fact.Owner(change.Key); part == fact.PartFlow && counts(x.plan, sw) {
			x.note(sw, change.Key, change.Old, false)
			x.note(sw, change.Key, change.New, true)
		}
	}
	x.tree = v.Tree()
}

// counts reports whether a switch's rules matter. A revoked one can carry nothing, and be told nothing.
func counts(p *plan.Plan, sw ident.Switch) bool { return p.Switch(sw) != nil && !p.Switch(sw).Revoked }

func (x *index) followRevocations(next *plan.Plan) {
	if x.plan == nil {
		return
	}
	for sw := range ident.Switch(x.plan.NumSwitches()) {
		if now := counts(next, sw); now != counts(x.plan, sw) {
			for key, value := range x.tree.Scan(merkle.Prefix(fact.AppendFlowPrefix(nil, sw))) {
				x.note(sw, key, value, now)
			}
		}
	}
}

// note takes a flow's record that has come or gone, if it is a rule.
func (x *index) note(sw ident.Switch, key, value []byte, present bool) {
	if value == nil || fact.FlowPriority(key) < rule.IngressPriority {
		return
	}
	f, _ := fact.DecodeFlow(key, value) // The view wrote it.
	r, ok := rule.Parse(f)
	if !ok {
		return
	}
	s, at, count := x.service(r.Service), place{sw, r.Match}, 1
	if s.stale = true; present {
		s.rules[at] = r.Action
	} else {
		delete(s.rules, at)
		count = -1
	}
	if r.Label == 0 {
		s.doors += count
	}
	x.agenda.flag(s)
	x.forgetIfGone(s)
}

func (x *index) service(id uint32) *service {
	s := x.byID[id]
	if s == nil {
		s = &service{Service: plan.Service{ID: id}, rules: map[place]rule.Action{}}
		x.byID[id] = s
	}
	return s
}

func (x *index) forgetIfGone(s *service) {
	if !s.planned && len(s.rules) == 0 {
		delete(x.byID, s.ID)
	}
}

func (x *index) replan(p *plan.Plan) {
	via := map[[2]string]rule.Stage{}
	for _, policy := range p.Policies() {
		via[[2]string{policy.FromRegion, policy.ToRegion}] = rule.Awaiting(policy.Via)
	}
	former := x.planned
	for _, s := range former {
		s.planned, s.stale = false, true
	}
	x.plan, x.planned, x.doors = p, nil, make(map[place]bool, len(p.Services()))
	for _, planned := range p.Services() {
		if planned.ID > rule.MaxService {
			continue
		}
		s := x.service(planned.ID)
		s.Service, s.planned, s.stale, s.place = planned, true, true, len(x.planned)
		s.stage = via[[2]string{p.Switch(s.From).Region, p.Switch(s.To).Region}]
		x.planned, x.doors[s.door()] = append(x.planned, s), true
	}
	for _, s := range former {
		x.forgetIfGone(s)
	}
}

// unplanned returns the services that have rules, but no place in the plan, in no order.
func (x *index) unplanned() (gone []*service) {
	if len(x.byID) == len(x.planned) {
		return nil
	}
	for _, s := range x.byID {
		if !s.planned {
			gone = append(gone, s)
		}
	}
	return gone
}
