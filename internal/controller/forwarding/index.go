package forwarding

import (
	"maps"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A switch may report this many flows under Cairn's cookies, and so many more for each service that the
// plan has ever had. It is given none past half of that, so one that has more did not get them from us.
const flowsPerSwitch, flowsPerService = 1 << 14, 16

// foreign stands for the actions of a flow that has a rule's cookie and match, but does what no rule
// does. No port has that name, so a path ends there.
var foreign = rule.Action{Port: "\x00"}

// index is one version's services and certified rules, sorted by service.
type index struct {
	tree merkle.Tree
	plan *plan.Plan
	view *view.View
	// recovery is the epoch that the newest recovery began, or 0.
	recovery uint64
	// planned is in the plan's order. byID and doors have the same services, by number and by first rule.
	planned []*service
	byID    map[uint32]*service
	doors   map[place]*service
	// strays has the rules of the services that the plan lacks.
	strays   map[place]stray
	switches []holder
	names    names
	agenda   agenda
}

type stray struct {
	service uint32
	action  rule.Action
}

// holder is what the index knows of one switch.
type holder struct {
	// flows counts those under Cairn's cookies. The index holds them only while heeded is set.
	flows  int
	heeded bool
	rule.Fence
}

// advance moves to another version, at a cost that follows what differs.
func (x *index) advance(v *view.View) {
	if recovery := v.Plan().Roster().LastRecovery; recovery != x.recovery {
		*x = index{recovery: recovery} // That is quicker than to forget each switch.
	}
	x.view = v
	first := x.plan == nil
	if p := v.Plan(); first || x.plan.Hash() != p.Hash() {
		x.replan(p)
		x.agenda.reset(x.planned, v.Costs(), cycleOf(p))
	}
	x.agenda.followCosts(v.Costs())
	spans := []merkle.Range{{}}
	if first {
		// Most of a tree is other flows, which would all differ.
		spans = spans[:0]
		for sw := range ident.Switch(len(x.switches)) {
			spans = append(spans, ownKeys(sw))
		}
	}
	for _, span := range spans {
		for change := range merkle.Diff(x.tree, v.Tree(), span) {
			if sw, part, _ := fact.Owner(change.Key); part == fact.PartFlow {
				x.count(sw, ours(change.Key, change.Old), -1)
				x.count(sw, ours(change.Key, change.New), +1)
			}
		}
	}
	x.tree = v.Tree()
	for id := range x.switches {
		if sw := ident.Switch(id); x.switches[sw].heeded != x.matters(sw) {
			x.reread(sw)
		}
	}
}

// ownKeys returns the keys of a switch's flows in the table and at the priorities that are Cairn's.
func ownKeys(sw ident.Switch) merkle.Range {
	return merkle.Range{From: fact.AppendFlowKey(nil, sw, &pb.Flow{Priority: rule.IngressPriority}), To: fact.AppendFlowKey(nil, sw, &pb.Flow{Table: 1})}
}

// ours returns the flow in a record, if it is among Cairn's own.
func ours(key, value []byte) *pb.Flow {
	if value == nil || fact.FlowPriority(key) < rule.IngressPriority {
		return nil
	}
	f, _ := fact.DecodeFlow(key, value) // The view wrote it.
	if f.Table != 0 || !rule.Owns(f.Cookie) {
		return nil
	}
	return f
}

func (x *index) limit() int { return flowsPerSwitch + flowsPerService*x.plan.ServicesEver() }

// matters reports whether a switch's flows do. A revoked one can carry nothing, and be told nothing. One
// that is over its limit could fill every controller's memory. A restored one may have quite other flows.
func (x *index) matters(sw ident.Switch) bool {
	planned := x.plan.Switch(sw)
	return planned != nil && !planned.Revoked && x.switches[sw].flows <= x.limit() && !x.restored(sw)
}

// crowded reports whether a switch is to be given no more labels.
func (x *index) crowded(sw ident.Switch) bool { return x.switches[sw].flows > x.limit()/2 }

// count takes a flow that has come or gone, or nil.
func (x *index) count(sw ident.Switch, f *pb.Flow, delta int) {
	if f == nil {
		return
	}
	h := &x.switches[sw]
	if h.flows += delta; h.heeded && !x.matters(sw) {
		x.forget(sw)
	}
	if h.heeded {
		x.note(sw, f, delta)
	}
}

// reread takes in a switch's flows if they matter, and otherwise lets go of them.
func (x *index) reread(sw ident.Switch) {
	if !x.matters(sw) {
		x.forget(sw)
		return
	}
	x.switches[sw].heeded = true
	for key, value := range x.tree.Scan(ownKeys(sw)) {
		if f := ours(key, value); f != nil {
			x.note(sw, f, +1)
		}
	}
}

func (x *index) forget(sw ident.Switch) {
	x.switches[sw] = holder{flows: x.switches[sw].flows}
	maps.DeleteFunc(x.strays, func(at place, _ stray) bool { return at.sw == sw })
	for _, s := range x.planned {
		for at := range s.rules {
			if at.sw == sw {
				s.delete(at)
				x.agenda.flag(s)
			}
		}
	}
}

func (x *index) note(sw ident.Switch, f *pb.Flow, delta int) {
	if f.Cookie&rule.CookieMask != rule.Cookie {
		x.noteFence(sw, f, delta)
		return
	}
	match, ok := rule.MatchOf(f)
	if !ok {
		return
	}
	at, id := place{sw, match}, uint32(f.Cookie)
	if s := x.byID[id]; delta > 0 {
		x.put(id, at, actionOf(f))
	} else if s != nil {
		s.delete(at)
		x.agenda.flag(s)
	} else {
		delete(x.strays, at)
	}
}

func actionOf(f *pb.Flow) rule.Action {
	if r, ok := rule.Parse(f); ok {
		return r.Action
	}
	return foreign
}

func (x *index) put(id uint32, at place, action rule.Action) {
	if s := x.byID[id]; s != nil {
		s.put(at, action)
		x.agenda.flag(s)
	} else {
		x.strays[at] = stray{id, action}
	}
}

func (x *index) replan(p *plan.Plan) {
	x.names.extend(p)
	via := map[[2]string]plan.Role{}
	for _, policy := range p.Policies() {
		via[[2]string{policy.FromRegion, policy.ToRegion}] = policy.Via
	}
	// With no flows yet, a switch has none to read again.
	for len(x.switches) < p.NumSwitches() {
		x.switches = append(x.switches, holder{heeded: !x.view.Restored(ident.Switch(len(x.switches)))})
	}
	former, strays := x.byID, x.strays
	x.plan, x.planned, x.strays = p, nil, map[place]stray{}
	x.byID, x.doors = make(map[uint32]*service, len(p.Services())), make(map[place]*service, len(p.Services()))
	for _, planned := range p.Services() {
		if planned.ID > rule.MaxService {
			continue
		}
		s := former[planned.ID]
		if delete(former, planned.ID); s == nil {
			s = &service{rules: map[place]rule.Action{}}
		}
		s.Service, s.stale, s.place = planned, true, len(x.planned)
		s.role = via[[2]string{p.Switch(s.From).Region, p.Switch(s.To).Region}]
		x.planned, x.byID[s.ID], x.doors[s.door()] = append(x.planned, s), s, s
	}
	for id, s := range former {
		for at, action := range s.rules {
			x.put(id, at, action)
		}
	}
	for at, r := range strays {
		x.put(r.service, at, r.action)
	}
}
