package forwarding

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding/bypass"
	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const servicesPerPart = 128

// foreign stands for the actions of a flow that has a rule's cookie and match, but does what no rule
// does. No port has that name, so a path ends there.
var foreign = rule.Action{Port: "\x00"}

type set[T comparable] map[T]struct{}

func (s *set[T]) has(item T) bool {
	_, in := (*s)[item]
	return in
}

func (s *set[T]) put(item T, in bool) {
	switch {
	case !in:
		delete(*s, item)
	case *s == nil:
		*s = set[T]{item: {}}
	default:
		(*s)[item] = struct{}{}
	}
}

// index is one version's services and certified rules. It holds nothing that could not be read again from that version.
type index struct {
	view *view.View
	plan *plan.Plan
	// recovery is the epoch that the newest recovery began, or 0.
	recovery uint64
	// era rises whenever a route may have changed.
	era uint64

	services map[uint32]*service
	// unused is the rest of the array that holds those of the first version, for the reason that a slab gives.
	unused []service
	catalogue
	switches []holder
	// heavy has the switches with so many flows that their limit may matter.
	heavy   set[ident.Switch]
	missing map[end]*missingPort
	// roomless has the first rules that their switches still hold to, and have no room for.
	roomless set[entrance]
	// unguarded has those whose guards may differ from what they need.
	unguarded set[ident.Switch]
	// porous has those with a gate that the plan does not allow.
	porous     set[ident.Switch]
	wires      wires
	statements []statement
	bypasses   bypass.Planner
	unsteady   set[uint32]
	weather    weather
	agenda     agenda
	summary    Summary
	// bypassFlows counts the bypasses' rules and guardFlows the guards, and slept says that versions have been passed over.
	bypassFlows, guardFlows int
	slept                   bool
	// pathless counts the operators' services that get no further than their first switch, and severed all that lack a rule.
	// Bypasses go by both, so they are counted before the services are filed.
	pathless, severed int

	// These wait for the end of an advance.
	touched  []*service
	doubted  []*wire
	refenced set[ident.Switch]
	notes    slab[note]
	// news is memory that each advance uses again.
	news []news
}

// holder is what the index knows of one switch.
type holder struct {
	// flows counts those under Cairn's cookies. The index holds them only while heeded is set.
	flows, wrongGates int
	heeded            bool
	// exempting counts the flows by which it says that it takes exemptions.
	exempting int
	// tableDate is that of the flow which its agent installs first in an empty table, or 0.
	tableDate int64
	// deaf says that it can be given no new rules.
	deaf bool
	// connected has an era in which it was on no island within each reach, and flood is the last search for one that met it.
	connected [afar + 1]uint64
	flood     uint64
	rule.Fence
	guarded
	edge
}

// advance moves to another version, at a cost that follows what differs. It leaves the services for settle to file.
func (x *index) advance(v *view.View) {
	var was merkle.Tree
	if recovery := v.Plan().Roster().LastRecovery; x.view == nil || recovery != x.recovery || v.Plan().NumSwitches() < len(x.switches) || x.slept && !x.workless(v) {
		*x = index{recovery: recovery, services: make(map[uint32]*service, v.NumServices()), unused: make([]service, v.NumServices()), wires: wires{byEnd: map[end]*wire{}}, weather: weather{}}
		a := &x.agenda
		a.dropping.order, a.written = byLast, map[ident.Application]*intake{}
		a.broken.order, a.ripe.order, a.ripeNew.order, a.severed.order = byBreak, byBreak, byBreak, byBreak
	} else {
		was = x.view.Tree()
	}
	before := x.view
	x.view = v
	if x.bypasses.Advance(v) {
		x.statements = make([]statement, v.Plan().NumLinks())
	}
	recheck := x.recatalogue(was)
	if before == nil {
		x.readAll()
	} else {
		x.readChanges(was)
	}
	x.followLinks(before)
	if before != nil && v.Time() < before.Time() {
		x.revive()
	}
	for _, sw := range recheck {
		x.take(sw, v.Tree(), nil)
	}
	for sw := range x.refenced {
		x.refence(sw)
	}
	x.refenced = nil
	x.followTouched()
	if x.dropUnused(); x.slept && !x.workless(v) {
		x.advance(v)
	}
}

// followTouched finds the paths of the touched services. It does on several cores the part that changes nothing but one service.
func (x *index) followTouched() {
	parts, paths, unknown := slices.Collect(slices.Chunk(x.touched, servicesPerPart)), make([][]hop, len(x.touched)), new(wire)
	spread(len(parts), 2, func(part int) {
		var scratch []hop
		for i, s := range parts[part] {
			if s.sort(); s.planned {
				if scratch = x.walk(scratch[:0], s, func(at end) *wire { return cmp.Or(x.wires.byEnd[at], unknown) }); !s.retrace(scratch) {
					paths[part*servicesPerPart+i] = slices.Clone(scratch)
				}
			}
		}
	})
	x.notes = slab[note]{}
	var restricted set[*wire]
	for i, s := range x.touched {
		if s.restricts {
			s.noteWires(&restricted)
		}
		switch path := paths[i]; {
		case !s.planned:
			x.guessEnds(s)
			if x.wires.move(s, x.walk(nil, s, x.wireAt)); len(s.rules)+len(s.ingresses)+len(s.exemptAt) == 0 {
				delete(x.services, s.ID)
			}
		case path == nil:
		case path[len(path)-1].wire == unknown:
			x.wires.move(s, slices.Clone(x.walk(path[:0], s, x.wireAt)))
		default:
			x.wires.move(s, path)
		}
		tally(&x.pathless, &s.inPathless, s.planned && s.Owner == 0 && s.limits == nil && (!s.entered() || s.drops()))
		tally(&x.severed, &s.inSevered, s.planned && s.severed())
		if s.restricts = s.limits != nil; s.restricts {
			s.noteWires(&restricted)
		}
	}
	for _, s := range x.touched {
		if s.limits != nil {
			s.limits.margin = x.marginOf(s)
		}
	}
	for w := range restricted {
		x.restrict(w)
	}
}

func tally(count *int, mark *bool, in bool) {
	if in && !*mark {
		*count++
	} else if *mark && !in {
		*count--
	}
	*mark = in
}

// settle files the services whose rules or links have changed.
func (x *index) settle() {
	for _, w := range x.doubted {
		x.restate(w)
	}
	for i, s := range x.touched {
		warm(x.touched[i:])
		s.touched = false
		x.file(s)
	}
	x.touched, x.doubted = nil, nil
}

// warm fetches what filing the next few services will read, a level at a time, so that the cache misses overlap.
func warm(next []*service) {
	const ahead = 2
	if len(next) <= 3*ahead {
		return
	}
	prefetch.Value(&next[3*ahead].path)
	prefetch.Value(&next[3*ahead].planned)
	for i := range next[2*ahead].path {
		prefetch.Value(&next[2*ahead].path[i])
	}
	for _, h := range next[ahead].path {
		if h.wire != nil {
			prefetch.Value(&h.wire.state)
		}
	}
}

// revive has the lapsed moves filed again that an earlier time puts under way.
func (x *index) revive() {
	for s := range x.agenda.lapsed {
		if s.spareLaid+window >= x.view.Time() {
			x.touch(s)
		}
	}
}

func (x *index) touch(s *service) {
	if !s.touched {
		s.touched, s.settled, x.touched = true, 0, append(x.touched, s)
		x.touchPartner(s)
	}
}

// readAll reads no more of a tree than it must. Most of it is other flows.
func (x *index) readAll() {
	for sw, held := range survey(x.view) {
		for _, at := range held.stated {
			x.weather.count(at, +1)
		}
		x.switches[sw].heeded = true
		x.take(sw, merkle.Tree{}, held.reports)
		for i := range held.reports { // With their wires there, all paths can be followed side by side.
			if e := &held.reports[i].rule; e.Next != 0 && !e.Filter && x.switches[sw].heeded {
				x.wireAt(end{sw, e.action().Port})
			}
		}
	}
}

func (x *index) readChanges(was merkle.Tree) {
	x.news = compare(x.news, was, x.view.Tree(), len(x.switches))
	for _, n := range x.news {
		for _, change := range n.ports {
			x.notePort(change.Key, change.Old, -1)
			x.notePort(change.Key, change.New, +1)
		}
		start := 0
		for _, c := range n.switches {
			x.take(c.sw, was, n.reports[start:c.end])
			start = c.end
		}
	}
	for change := range merkle.Diff(was, x.view.Tree(), merkle.Prefix(fact.AbsentPrefix())) {
		sw, _ := fact.AbsentSwitch(change.Key)
		x.listen(sw)
		x.touchUnheard(sw)
	}
}

func (x *index) notePort(key, value []byte, delta int) {
	if value == nil {
		return
	}
	port, _ := fact.DecodePort(key, value) // The view wrote it.
	x.weather.count(port.Time, delta)
	if link, planned := x.plan.LinkAt(port.Switch, port.Name); planned {
		if x.statements[link].known = false; x.view.Costs().At(link) == costs.Unusable {
			x.doubt(link)
		}
	}
}

// followLinks takes in the changes of links' costs. After a change of the wiring all have been doubted.
func (x *index) followLinks(before *view.View) {
	if before == nil || !x.plan.SameWiring(before.Plan()) {
		x.unsteady = nil
		for _, link := range x.view.Unsteady() {
			x.unsteady.put(link, x.view.IsUnsteady(link))
		}
		return
	}
	for _, d := range x.plan.Drains() {
		if d.Holds(before.Time()) != d.Holds(x.view.Time()) {
			x.refenced.put(d.Switch, true)
		}
	}
	for link := range x.view.UnsteadyChanges(before) {
		x.unsteady.put(link, x.view.IsUnsteady(link))
		x.era++
	}
	for link := range costs.Diff(before.Costs(), x.view.Costs()) {
		x.era++
		x.doubt(link)
		x.repriced(link)
		x.agenda.wakeAt()
		if l := x.plan.Link(link); before.Costs().At(link) == costs.Unusable {
			x.agenda.wakeAt(l.A, l.B)
		}
	}
}

func (x *index) limit() int { return view.OwnFlowLimit(x.servicesEver) }

func (x *index) crowded(sw ident.Switch) bool {
	return view.Crowded(x.switches[sw].flows, x.servicesEver)
}

// restored reports whether a switch has yet to be surveyed after a recovery or with a new key, so that its flows may be quite others.
func (x *index) restored(sw ident.Switch) bool {
	return x.view.Restored(sw) && !x.plan.Switch(sw).Revoked
}

// take takes in how a switch's flows differ from those in a tree. Those of some switches are ignored: a revoked one can carry
// nothing, one that is over its limit could fill every controller's memory, and a restored one may have quite others.
func (x *index) take(sw ident.Switch, was merkle.Tree, reports []report) {
	h := &x.switches[sw]
	for i := range reports {
		h.flows += reports[i].delta
	}
	trusted, overfull := !x.plan.Switch(sw).Revoked && !x.restored(sw), h.flows > x.limit()
	x.heavy.put(sw, view.Crowded(h.flows, 0))
	defer x.listen(sw)
	switch heed := trusted && !overfull; {
	case heed && !h.heeded:
		reports = ownFlows(x.view.Tree(), sw, +1)
	case !heed && h.heeded:
		reports = ownFlows(was, sw, -1)
	case !heed:
		return
	}
	if h.heeded != (trusted && !overfull) {
		h.heeded = !h.heeded
		x.refenced.put(sw, true)
	}
	for i := range reports {
		x.note(sw, &reports[i])
	}
}

// listen works out whether a switch is deaf.
func (x *index) listen(sw ident.Switch) {
	h := &x.switches[sw]
	if deaf := x.view.Absent(sw) || x.restored(sw) || h.ReportsOnly() || x.crowded(sw); deaf != h.deaf {
		h.deaf = deaf
		x.era++
		x.bypasses.Touch(sw)
	}
}

func (x *index) deaf(sw ident.Switch) bool { return x.switches[sw].deaf }

func (x *index) note(sw ident.Switch, r *report) {
	x.noteForGuards(sw, r)
	if trait, isTrait := rule.ParseTrait(r.flow); isTrait {
		x.noteTrait(sw, trait, r.delta)
	} else if r.flow.GetCookie() == rule.TrapCookie {
		x.touchEnding(sw)
	}
	switch cookie := r.flow.GetCookie(); {
	case r.flow == nil:
		x.noteRule(r)
	case cookie == rule.FenceCookie || cookie == rule.TrapCookie:
		x.switches[sw].Count(r.flow, r.delta)
		x.refenced.put(sw, true)
	case cookie == rule.NoPortCookie:
		x.noteMissing(end{sw, r.flow.Match.InPort}, r.delta)
	case cookie&rule.CookieMask == rule.BypassCookie || cookie == rule.FailoverCookie:
		if rule.FailsOver(r.flow) {
			x.switches[sw].tableDate = r.rule.date * int64(max(r.delta, 0))
		} else if cookie != rule.FailoverCookie {
			x.bypassFlows += r.delta
		}
		if e, exact := rule.ParseExemption(r.flow); exact {
			x.noteExemption(uint32(e), exemption{sw, decision.Fingerprint(r.flow), r.rule.date}, r.delta)
		} else if rule.Exempts(r.flow) {
			x.switches[sw].exempting += r.delta
			x.touchConstrainedAt(sw)
		}
		x.bypasses.Note(sw, r.flow, r.rule.date, r.delta)
	}
}

func (x *index) noteRule(r *report) {
	s := x.service(r.service)
	if s.unsorted = true; r.rule.label == 0 {
		s.ingresses = append(s.ingresses, r.rule)
	} else {
		s.notes = x.notes.add(note{r.rule.entry, s.notes})
	}
}

// service returns the one with a number, and touches it.
func (x *index) service(id uint32) *service {
	s := x.services[id]
	if s == nil {
		if len(x.unused) == 0 {
			x.unused = make([]service, 1)
		}
		s, x.unused = &x.unused[0], x.unused[1:]
		s.ID, s.state, x.services[id] = id, unplanned, s
	}
	x.touch(s)
	return s
}

// refence takes in that a switch's gates may have changed, or whether it is known to install rules.
func (x *index) refence(sw ident.Switch) {
	x.era++
	x.agenda.wakeAt()
	x.countGates(sw)
	for _, link := range x.plan.LinksOf(sw) {
		x.doubt(link)
		if w := x.wires.byEnd[x.farEnd(sw, link)]; w != nil {
			for _, u := range w.users {
				if !u.arrives {
					x.touch(u.service)
				}
			}
		}
	}
}
