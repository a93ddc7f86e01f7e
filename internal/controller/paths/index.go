package paths

import (
	"iter"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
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
	terrain
	crossings
	agenda
	tenants
	ledger

	services slab[serviceID, service]
	// byPhase has each service by its number.
	byPhase [allPeriods][]serviceID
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
	turns     []keyedTurn
	unbundled []segment.Adjacency
	// isolated says that no link carries packets, and unfiltering that its filter loses them.
	isolated, unfiltering, restored bool
	// nested is set if any of its claims has lain within another, and may be so otherwise.
	nested bool
	// protected is an era in which its backups needed nothing.
	protected  uint64
	wrongGates int
}

func newIndex(v *view.View) *index {
	x := &index{
		Fabric: fabric.Cautious(v), plan: v.Plan(), stations: make([]station, v.Plan().NumSwitches()),
		tenants: tenants{byTenant: make(map[[16]byte]serviceID, v.NumServices())}, unwanted: map[ident.Switch]map[string]reasons{},
	}
	var adding sync.WaitGroup
	var found [][]fabric.EntryChange
	adding.Go(func() { x.addServices(v) })
	x.Load(cores.Spread, func(some []fabric.EntryChange) { found = append(found, some) })
	adding.Wait()
	for i := range found {
		x.refile(found[i])
		found[i] = nil
	}
	x.resurvey()
	x.countGates(x.allSwitches())
	x.settle()
	return x
}

// addServices does not use the fabric.
func (x *index) addServices(v *view.View) {
	for s := range v.Services() {
		for _, way := range s.Directions() {
			x.addService(way)
		}
	}
	x.toJudge = x.toJudge[:0]
	for i := range x.stations { // Neighbours' paths share most of what is read for them.
		x.toJudge = append(x.toJudge, x.stations[i].claims...)
	}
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
		x.distrusted.put(switches[i], len(ports) > 0 || x.Revoked(switches[i]))
	}
}

// advance moves to a version that the fabric reaches.
func (x *index) advance(v *view.View) {
	old, first := x.View(), x.FirstSerial()
	news := x.Advance(v, cores.Spread)
	x.plan = v.Plan()
	if news.Reloaded {
		x.resurvey()
	} else {
		x.survey(news, slices.Collect(v.UnsteadyChanges(old)))
	}
	x.countGates(slices.Compact(append(news.Stated, news.Switches...)))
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
			claimed.put(strayOf(fabric.OriginOf(&s)), true)
		}
	}
	if len(claimed) > 0 || news.Enrolled {
		x.adopt(func(stray uint32) bool { return news.Enrolled || claimed.has(stray) })
	}
	x.refile(news.Entries)
	x.noteBackups(news.Entries)
	x.noteRights(old)
	if x.FirstSerial() != first {
		x.noteRenewal()
	}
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
			x.role[sw], recast = netfile.SetOf(is.Role), true
			x.touchRulesAt(sw)
		}
	}
	if recast {
		x.countGates(x.allSwitches())
	}
	for _, sw := range news.Rewired {
		for _, t := range x.stations[sw].turns {
			for _, id := range x.turns.at(t.id).users {
				x.touch(x.services.at(id))
			}
		}
	}
	// What a service's ends allow depends on every policy into its last region.
	var regions set[string]
	for _, both := range [...][2]*plan.Plan{{old, x.plan}, {x.plan, old}} {
		for _, policy := range both[0].Policies() {
			if both[1].Via(policy.FromRegion, policy.ToRegion) != policy.Via {
				regions.put(policy.ToRegion, true)
			}
		}
	}
	if !recast && len(regions) == 0 && slices.Equal(old.Grants(), x.plan.Grants()) {
		return
	}
	for s := range x.allServices() {
		plain := s.whole && !s.unfinished && !s.retired && len(s.condemned) == 0
		if !plain || regions.has(x.plan.Switch(s.To).Region) || old.Grant(s.Owner) != x.plan.Grant(s.Owner) ||
			news.Reloaded && (s.Constraints != "" || (lawful.Terms{Plan: x.plan, Service: &s.Service}).Ends() != lawful.None) {
			x.touch(s)
		}
	}
}

func (x *index) allServices() iter.Seq[*service] {
	return func(yield func(*service) bool) {
		for id := range x.services.last {
			if s := x.services.at(id + 1); s.id != 0 && !yield(s) {
				return
			}
		}
	}
}

func (x *index) addService(planned plan.Service) {
	if planned.ID == 0 {
		return
	}
	id := x.services.take()
	s, phase := x.services.at(id), &x.byPhase[planned.ID%uint32(allPeriods)]
	s.Service, s.id, s.paired, *phase = planned, id, planned.DiverseFrom() != "", append(*phase, id)
	x.claim(s, true)
	x.enrol(s, true)
	x.touch(s)
}

func (x *index) removeService(planned plan.Service) {
	if planned.ID == 0 {
		return
	}
	origin := fabric.OriginOf(&planned)
	s, phase := x.serviceAt(origin), &x.byPhase[planned.ID%uint32(allPeriods)]
	x.touch(s)
	i := slices.Index(*phase, s.id)
	*phase = slices.Delete(*phase, i, i+1)
	x.claim(s, false)
	x.enrol(s, false)
	for h := range s.held.all() {
		x.setStray(h.Place, strayOf(origin))
	}
	s.held, s.removed = "", true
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
		return x.serviceAt(fabric.OriginOf(&other))
	}
	return nil
}
