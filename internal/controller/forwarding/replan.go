package forwarding

import (
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// regions are those of a service's first and last switches.
type regions [2]string

func regionsOf(p *plan.Plan, s *service) regions {
	return regions{p.Switch(s.From).Region, p.Switch(s.To).Region}
}

// catalogue finds the planned services that a change of the plan touches.
type catalogue struct {
	byEntrance   map[entrance]*service
	byRegions    map[regions]set[*service]
	via          map[regions]plan.Role
	undercutting map[regions]bool
	names        names
	servicesEver int
	constrained  constrained
	// displaced has the applications' services whose traffic the operators have taken.
	displaced set[plan.Service]
}

// recatalogue takes in the view's services and plan, by how they differ from a tree's. It returns the switches whose flows must be judged again.
func (x *index) recatalogue(was merkle.Tree) (switches []ident.Switch) {
	entering := x.view.Services()
	if x.plan != nil {
		var changed []plan.Service
		for old, planned := range x.view.ServiceChanges(was) {
			if x.strike(x.plan, old); planned.Name != "" {
				changed = append(changed, planned)
			}
		}
		entering = slices.Values(changed)
	}
	if x.plan == nil || x.plan.Hash() != x.view.Plan().Hash() || !x.plan.SameWiring(x.view.Plan()) {
		switches = x.replan(was)
	}
	for planned := range entering {
		x.enter(planned)
	}
	if ever := x.view.ServicesEver(); ever != x.servicesEver {
		x.servicesEver, switches = ever, slices.AppendSeq(switches, maps.Keys(x.heavy))
	}
	return switches
}

// replan takes in the view's plan, by the records in which it differs from a tree's. It returns the switches that have changed.
func (x *index) replan(was merkle.Tree) (switches []ident.Switch) {
	old, p, prefix := x.plan, x.view.Plan(), fact.PlanKey(nil)
	x.plan, x.switches = p, append(x.switches, make([]holder, p.NumSwitches()-len(x.switches))...)
	x.era++
	x.names.extend(p)
	former := x.via
	x.via, x.undercutting = map[regions]plan.Role{}, map[regions]bool{}
	for _, policy := range p.Policies() {
		x.via[regions{policy.FromRegion, policy.ToRegion}] = policy.Via
	}
	if old == nil {
		x.byEntrance, x.byRegions = make(map[entrance]*service, x.view.NumServices()), map[regions]set[*service]{}
		x.constrained.byName = map[ownedName]*service{}
		return nil
	}

	for change := range merkle.Diff(was, x.view.Tree(), merkle.Prefix(prefix)) {
		if sw, ok := plan.SwitchOfKey(change.Key[len(prefix):]); ok {
			switches = append(switches, sw)
		}
	}
	for _, planned := range x.recast(old, former, switches) {
		x.strike(old, planned)
		x.enter(planned)
	}
	for s := range x.agenda.unlawful {
		x.touch(s)
	}
	x.rewire(old, switches)
	x.rejudgeEnds(old)
	return switches
}

// recast returns the services whose policy may have changed, or the switches that can serve it.
func (x *index) recast(old *plan.Plan, former map[regions]plan.Role, switches []ident.Switch) (recast []plan.Service) {
	left, roles, gained := map[string]bool{}, map[plan.Role]bool{}, map[plan.Role]bool{}
	for _, sw := range switches {
		was, is := old.Switch(sw), x.plan.Switch(sw)
		if gained[is.Role] = gained[is.Role] || was == nil || was.Role != is.Role; was == nil {
			continue
		}
		left[was.Region] = left[was.Region] || was.Region != is.Region
		roles[was.Role] = roles[was.Role] || was.Role != is.Role || was.Revoked != is.Revoked
	}
	for pair, services := range x.byRegions {
		if role := x.via[pair]; role != former[pair] || role.Any(roles) || role.Len() > 1 && role.Any(gained) || left[pair[0]] || left[pair[1]] {
			for s := range services {
				recast = append(recast, s.Service)
			}
		}
	}
	return recast
}

// rewire takes in what a change of the plan has done to links.
func (x *index) rewire(old *plan.Plan, switches []ident.Switch) {
	x.agenda.wakeAll()
	if !x.plan.SameWiring(old) {
		for _, w := range x.wires.byEnd {
			if x.wires.shifted = append(x.wires.shifted, w); x.trace(w) {
				x.touchUsers(w)
			}
		}
		for _, s := range x.constrained.byName {
			s.limits.Limits = x.plan.Limits(s.Constraints)
			x.touch(s)
		}
	}
	for _, d := range slices.Concat(old.Drains(), x.plan.Drains()) {
		x.refenced.put(d.Switch, true)
	}
	for _, sw := range switches {
		x.refenced.put(sw, true)
		x.unguarded.put(sw, true)
		for _, link := range x.plan.LinksOf(sw) {
			x.refenced.put(x.farEnd(sw, link).sw, true)
		}
	}
}

func (x *index) enter(planned plan.Service) {
	x.countEnds(planned, +1)
	if planned.Displaced() {
		x.displaced.put(planned, true)
	}
	if planned.Displaced() || planned.ID > rule.MaxService {
		return
	}
	s := x.service(planned.ID)
	s.Service, s.planned = planned, true
	pair := regionsOf(x.plan, s)
	peers := x.byRegions[pair]
	peers.put(s, true)
	s.role, x.byEntrance[s.entrance()], x.byRegions[pair] = x.via[pair], s, peers
	x.agenda.reviews[s.ID%slowReviewEvery].put(s, true)
	x.attach(s)
	x.constrain(s)
}

func (x *index) strike(old *plan.Plan, planned plan.Service) {
	x.countEnds(planned, -1)
	if planned.Displaced() {
		x.displaced.put(planned, false)
	} else if s := x.services[planned.ID]; s != nil && s.planned {
		s.planned = false
		x.touch(s)
		delete(x.byEntrance, s.entrance())
		delete(x.byRegions[regionsOf(old, s)], s)
		x.agenda.reviews[s.ID%slowReviewEvery].put(s, false)
		s.enqueue(nil)
		x.attach(s)
		x.constrain(s)
	}
}

// guessEnds takes the ends of a service that the plan lacks from its rules.
func (x *index) guessEnds(s *service) {
	s.sort()
	s.Service = plan.Service{ID: s.ID}
	if len(s.ingresses) == 1 {
		in := &s.ingresses[0]
		s.From, s.To, s.Prefix, s.In = in.sw, in.sw, in.prefix, plan.Attachment(in.from)
		s.guessExit(&in.entry)
	}
	if i := slices.IndexFunc(s.rules, func(e entry) bool { return e.Deliver }); i >= 0 {
		s.guessExit(&s.rules[i])
	}
	s.role = x.via[regionsOf(x.plan, s)]
}
