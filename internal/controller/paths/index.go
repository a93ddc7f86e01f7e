package paths

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// index is what needs doing at one version. It is the same whether it was made for that version, or has advanced to it.
type index struct {
	*fabric.Fabric
	plan *plan.Plan
	// era rises whenever a search may come to give another answer.
	era      uint64
	stations []station
	weather  weather
	terrain
	turns
	agenda
	tenants

	// services has each by the place of its ingress rule, and byPhase by its number.
	services map[fabric.Place]*service
	byPhase  [longPeriod]set[*service]
	// unwanted has the entries to remove at once, by switch and key.
	unwanted map[ident.Switch]map[string]reasons
	// unnested has the switches that lack a nested claim, and unbundled those with a bundle that loses packets for want of other members.
	unnested, unbundled set[ident.Switch]
	// reclaimed has those whose claims are to be looked at again.
	reclaimed set[ident.Switch]
	// wrongGates is the sum of the stations', and distrusted has the switches that have one, or are revoked.
	wrongGates int
	distrusted set[ident.Switch]
	// shut has the entries that shut a link.
	shut set[fabric.Place]
}

// station is what the index knows of one switch.
type station struct {
	// claims has the services that start here, in the order of compareClaims.
	claims []*service
	// lacking has the nested claims that it has not reported, and former the keys of those that no service has any more.
	lacking   []segment.Claim
	former    []string
	turns     []*turn
	unbundled []segment.Adjacency
	// isolated says that no link carries packets, and unfiltering that its filter loses them.
	isolated, unfiltering, restored bool
	// protected is an era in which its backups needed nothing.
	protected  uint64
	wrongGates int
}

func newIndex(v *view.View) *index {
	x := &index{
		Fabric: fabric.New(v), plan: v.Plan(), weather: weather{}, services: make(map[fabric.Place]*service, v.NumServices()),
		turns: turns{byCrossing: map[fabric.Crossing]*turn{}}, tenants: tenants{byTenant: map[[16]byte][]*service{}},
		unwanted: map[ident.Switch]map[string]reasons{},
	}
	x.Load(cores.Spread)
	x.resurvey()
	for s := range v.Services() {
		for _, way := range s.Directions() {
			x.addService(way)
		}
	}
	for some := range slices.Chunk(x.allSwitches(), 4096) {
		for _, read := range mapped(some, x.readSwitch) {
			for _, second := range read.seconds {
				x.weather.count(second, +1)
			}
			for _, f := range read.filings {
				x.file(f, true)
			}
		}
	}
	x.countGates(x.allSwitches())
	x.settle()
	return x
}

func (x *index) allSwitches() []ident.Switch {
	all := make([]ident.Switch, len(x.stations))
	for i := range all {
		all[i] = ident.Switch(i)
	}
	return all
}

func (x *index) countGates(switches []ident.Switch) {
	for i, ports := range mapped(switches, x.WrongGates) {
		st := &x.stations[switches[i]]
		x.wrongGates, st.wrongGates = x.wrongGates+len(ports)-st.wrongGates, len(ports)
		x.distrusted.put(switches[i], len(ports) > 0 || x.plan.Switch(switches[i]).Revoked)
	}
}

type switchRead struct {
	filings []filing
	seconds []int64
}

func (x *index) readSwitch(sw ident.Switch) (read switchRead) {
	for _, record := range x.View().Tree().Scan(merkle.Prefix(fact.AppendPortKey(nil, sw, ""))) {
		p, _ := fact.DecodePortOf(sw, "", record) // The view wrote it.
		read.seconds = append(read.seconds, second(p.Time))
	}
	x.Entries(sw, 0, func(e segment.Entry, _ int64) bool {
		if f := x.filing(sw, e); f.filed || f.shuts || segment.KindOf(e.Key) == segment.KindNested {
			read.filings = append(read.filings, f)
		}
		return true
	})
	return read
}

// advance moves to a version that the fabric reaches.
func (x *index) advance(v *view.View) {
	old := x.View()
	news := x.Advance(v, cores.Spread)
	x.plan = v.Plan()
	stated := slices.Clone(news.Switches)
	for _, change := range news.Ports {
		x.weather.note(change)
		sw, _, _ := fact.Owner(change.Key)
		stated = append(stated, sw)
	}
	if news.Reloaded {
		x.resurvey()
	} else {
		x.survey(news, slices.Collect(v.UnsteadyChanges(old)))
	}
	x.countGates(slices.Compact(stated))
	var added []plan.Service
	for was, is := range v.ServiceChanges(old.Tree()) {
		for _, way := range was.Directions() {
			x.removeService(way)
		}
		added = append(added, is.Directions()...)
	}
	var claimed set[uint32]
	for _, s := range added {
		if x.addService(s); s.ID != 0 {
			claimed.put(strayOf(fabric.IngressOf(&s)), true)
		}
	}
	x.adopt(claimed)
	for _, both := range mapped(news.Entries, x.refiling) {
		x.file(both[0], false)
		x.file(both[1], false)
		x.file(both[1], true)
	}
	x.noteBackups(news.Entries)
	if old.Plan().Hash() != x.plan.Hash() || news.Reloaded {
		x.replan(old.Plan(), news)
	}
	x.settle()
}

// replan has the services judged again on which a change of the plan may bear.
func (x *index) replan(old *plan.Plan, news fabric.News) {
	x.era++
	recast := news.Reloaded
	for sw := range ident.Switch(old.NumSwitches()) {
		if was, is := old.Switch(sw), x.plan.Switch(sw); was.Role != is.Role || was.Region != is.Region || was.Revoked != is.Revoked {
			x.role[sw], recast = rolesOf(is.Role), true
			x.touchRulesAt(sw)
		}
	}
	if recast {
		x.countGates(x.allSwitches())
	}
	for _, sw := range news.Rewired {
		for _, t := range x.stations[sw].turns {
			for _, s := range t.users {
				x.touch(s)
			}
		}
	}
	// What a service's ends allow depends on every policy into its last region.
	var regions set[string]
	for _, both := range [...][2]*plan.Plan{{old, x.plan}, {x.plan, old}} {
		for _, policy := range both[0].Policies() {
			if !slices.Contains(both[1].Policies(), policy) {
				regions.put(policy.ToRegion, true)
			}
		}
	}
	if !recast && len(regions) == 0 && slices.Equal(old.Grants(), x.plan.Grants()) {
		return
	}
	for _, s := range x.services {
		plain := s.whole && !s.unfinished && !s.retired && len(s.condemned) == 0
		if !plain || regions.has(x.plan.Switch(s.To).Region) || old.Grant(s.Owner) != x.plan.Grant(s.Owner) ||
			news.Reloaded && (s.Constraints != "" || (lawful.Terms{Plan: x.plan, Service: &s.Service}).Ends() != lawful.None) {
			x.touch(s)
		}
	}
}

func (x *index) addService(planned plan.Service) {
	if planned.ID == 0 {
		return
	}
	s, at := &service{Service: planned, paired: planned.DiverseFrom() != ""}, fabric.IngressOf(&planned)
	x.services[at] = s
	x.byPhase[s.ID%uint32(longPeriod)].put(s, true)
	x.claim(s, true)
	x.enrol(s, true)
	x.touch(s)
}

func (x *index) removeService(planned plan.Service) {
	if planned.ID == 0 {
		return
	}
	at := fabric.IngressOf(&planned)
	s := x.services[at]
	x.touch(s)
	delete(x.services, at)
	x.byPhase[s.ID%uint32(longPeriod)].put(s, false)
	x.claim(s, false)
	x.enrol(s, false)
	for _, place := range s.held {
		x.file(filing{Place: place, filed: true, ingress: at}, true)
	}
	s.held, s.removed = nil, true
}

// partner returns the other of a pair, or nil.
func (x *index) partner(s *service) *service {
	if !s.paired {
		return nil
	}
	if other, ok := x.View().Partner(s.Service); ok && other.ID != 0 {
		if s.Back {
			other = other.Reversed()
		}
		return x.services[fabric.IngressOf(&other)]
	}
	return nil
}

// filing says whose an entry is.
type filing struct {
	fabric.Place
	// filed says that it is a rule, or malformed. One of a service is genuine, and any other a stray.
	filed, genuine bool
	ingress        fabric.Place
	// shuts says that it leaves an adjacency no member.
	shuts bool
}

func (x *index) filing(sw ident.Switch, e segment.Entry) filing {
	f := filing{Place: fabric.Place{Switch: sw, Key: e.Key}}
	item, err := e.Item()
	if m, is := item.(segment.Members); is {
		f.shuts = len(m.Ports) == 0
	}
	r, isRule := item.(segment.Rule)
	if f.filed = isRule || err != nil && segment.KindOf(e.Key) != segment.KindCondition; isRule && len(r.Chain.Stops) > 0 {
		f.ingress = fabric.Place{Switch: r.Chain.Stops[0].Switch, Key: segment.IngressKey(segment.Claim{Circuit: r.Chain.From, Payload: r.Payload})}
		if s := x.services[f.ingress]; s != nil {
			_, f.genuine = x.Identity(&s.Service).Stop(sw, &r)
		}
	}
	return f
}

// refiling returns the filings of an entry before and after a change.
func (x *index) refiling(change fabric.EntryChange) (both [2]filing) {
	for i, value := range [...][]byte{change.Old, change.New} {
		if both[i].Place = change.Place; value != nil {
			both[i] = x.filing(change.Switch, segment.Entry{Key: change.Key, Value: string(value)})
		}
	}
	return both
}

// file takes in that a switch has an entry, or no longer has it. Either may be said again.
func (x *index) file(f filing, has bool) {
	if segment.KindOf(f.Key) == segment.KindNested {
		x.reclaimed.put(f.Switch, true)
	}
	if f.shuts {
		x.shut.put(f.Place, has)
	}
	if !f.filed || has && x.Restored(f.Switch) {
		return
	}
	if s := x.services[f.ingress]; s != nil && slices.Contains(s.held, f.Place) != has && (f.genuine || !has) {
		if x.touch(s); has {
			s.held = append(s.held, f.Place)
		} else {
			s.held = slices.DeleteFunc(s.held, func(p fabric.Place) bool { return p == f.Place })
		}
	}
	if has && f.genuine {
		return
	}
	var stray uint32
	if has {
		stray = strayOf(f.ingress)
	}
	x.setStray(f.Place, stray)
}
