package census

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// index has every service's standing at one version. It is the same whether it was made for that version, or has moved to it.
//
// Reading a service's rules is dear, so that is done again only when they or its terms change. All else is found by passes over the
// crossings and the services, which cost little for each, and need no lists of who depends on what.
type index struct {
	*fabric.Fabric
	turns
	services []*service
	byKey    map[fabric.Place]*service
	counts   Counts
	// states has each link's, by which the turns were judged.
	states []fabric.LinkState
	// unread has the services whose rules are to be read again.
	unread []*service
	// obstacles is nil until it is needed.
	obstacles *fabric.Obstacles
}

type service struct {
	// turns has its course's crossings.
	turns  []turnID
	course fabric.Course
	plan.Service
	finding fabric.Finding
	// roles and ends are what the plan asked of it when its rules were read.
	roles []plan.Role
	ends  lawful.Breach
	// own is the grade of its direction, and grade that of the worse of a line's two. Only the first of those twins is counted.
	own, grade grade
	twin       *service
	// costed says that its constraints bound its cost.
	costed, delivered, unread bool
	// slot is its place among the index's services.
	slot int
}

// keyOf returns the place of a service's ingress rule. A displaced one has none, and gets a key that no entry has.
func keyOf(s *plan.Service) fabric.Place {
	if s.Displaced() {
		return fabric.Place{Key: string(binary.BigEndian.AppendUint32([]byte{0}, uint32(s.Owner))) + s.Name}
	}
	return fabric.IngressOf(s)
}

// newIndex returns one of some of a version's services, of which there are so many.
func newIndex(v *view.View, services iter.Seq[plan.Service], count int) *index {
	x := &index{Fabric: fabric.New(v), byKey: make(map[fabric.Place]*service, count)}
	likely := min(2*count, 2*v.Plan().NumLinks())
	x.turns = turns{all: make([]turn, 0, likely), ids: make(map[fabric.Crossing]turnID, likely)}
	x.Load(cores.Spread, nil)
	x.Listen(new(fabric.News))
	x.noteStates()
	for s := range services {
		x.add(s)
	}
	x.read()
	return x
}

func (x *index) reaches(v *view.View) bool { return v.Rules() == x.View().Rules() && x.Reaches(v) }

// advance moves to a version that the index reaches, given the changes of its services.
func (x *index) advance(v *view.View, changes iter.Seq2[plan.Service, plan.Service]) {
	old := x.View()
	news := x.Advance(v, cores.Spread)
	x.Listen(&news)
	var added []plan.Service
	for was, is := range changes {
		if was.Name != "" {
			x.remove(x.byKey[keyOf(&was)])
		}
		if is.Name != "" {
			added = append(added, is)
		}
	}
	for _, s := range added {
		x.add(s)
	}
	for _, change := range news.Entries {
		if segment.KindOf(change.Key) >= segment.KindIngress {
			x.doubtOwners(change)
		}
	}
	if news.Reloaded || old.Plan().Hash() != v.Plan().Hash() {
		x.replan(old.Plan(), news.Enrolled)
		x.noteStates()
		x.reassess(x.rejudge(x.Fabric, nil), x.marks(nil, true))
	} else if stirs := x.stirs(news); stirs != nil {
		if shifts := x.rejudge(x.Fabric, stirs); shifts != nil || len(news.Switches) > 0 {
			x.reassess(shifts, x.marks(news.Switches, false))
		}
	}
	x.read()
}

func (x *index) noteStates() {
	x.states, x.obstacles = make([]fabric.LinkState, x.View().Plan().NumLinks()), nil
	for id := range x.states {
		x.states[id] = x.LinkState(uint32(id))
	}
}

// stirs returns what the news of an unchanged plan does to each link, or nil if it bears on no link or switch.
func (x *index) stirs(news fabric.News) []stir {
	own := slices.Clip(news.Links)
	for _, change := range news.Entries {
		for _, record := range [...]fabric.Record{change.Old, change.New} {
			if segment.KindOf(change.Key) == segment.KindBackup && record.Has {
				if backup, is := itemOf(change.Key, record).(segment.Backup); is {
					own = append(own, x.Links(change.Switch, backup.Failed)...)
				}
			}
		}
	}
	if len(own)+len(news.Switches) == 0 {
		return nil
	}
	stirs := make([]stir, len(x.states))
	mark := func(link uint32, with stir) {
		for _, id := range x.StandIns(link) {
			stirs[id] = max(stirs[id], with)
		}
	}
	for _, id := range own {
		mark(id, forOwn)
	}
	for _, id := range news.Links {
		if state := x.LinkState(id); state != x.states[id] {
			if x.states[id] = state; x.obstacles != nil && !x.obstacles.Outlasts(id) {
				x.obstacles = nil
			}
			mark(id, forAll)
		}
	}
	for _, sw := range news.Switches {
		for _, id := range x.View().Plan().LinksOf(sw) {
			mark(id, forAll)
		}
	}
	return stirs
}

// itemOf returns nil for a malformed entry, which counts for nothing.
func itemOf(key string, r fabric.Record) segment.Item {
	item, _ := segment.Entry{Key: key, Value: r.Value}.Item()
	return item
}

// marks has a mark for each of some switches, or for all.
type marks []bool

func (x *index) marks(switches []ident.Switch, all bool) marks {
	m := slices.Repeat([]bool{all}, x.View().Plan().NumSwitches())
	for _, sw := range switches {
		m[sw] = true
	}
	return m
}

func (m marks) has(sw ident.Switch) bool { return int(sw) < len(m) && m[sw] } // A rule may name any switch.

func (x *index) add(planned plan.Service) {
	s := x.addDirection(planned)
	if x.counts.add(s.grade, +1); s.Line && !s.Displaced() {
		s.twin = x.addDirection(planned.Reversed())
		s.twin.twin = s
	}
}

func (x *index) addDirection(planned plan.Service) *service {
	s := &service{Service: planned, slot: len(x.services)}
	x.services, x.byKey[keyOf(&planned)] = append(x.services, s), s
	x.doubt(s)
	return s
}

func (x *index) remove(s *service) {
	x.counts.add(s.grade, -1)
	if x.removeDirection(s); s.twin != nil {
		x.removeDirection(s.twin)
	}
}

func (x *index) removeDirection(s *service) {
	last := x.services[len(x.services)-1]
	x.services[s.slot], last.slot = last, s.slot
	x.services = slices.Delete(x.services, len(x.services)-1, len(x.services))
	delete(x.byKey, keyOf(&s.Service))
	x.release(s.turns)
}

func (x *index) doubt(s *service) {
	if s != nil && !s.unread {
		s.unread, x.unread = true, append(x.unread, s)
	}
}

// doubtOwners doubts the services whose rule an entry may be, or may have been.
func (x *index) doubtOwners(change fabric.EntryChange) {
	if segment.KindOf(change.Key) == segment.KindIngress {
		x.doubt(x.byKey[change.Place])
		return
	}
	for _, record := range [...]fabric.Record{change.Old, change.New} {
		r, _ := itemOf(change.Key, record).(segment.Rule)
		if origin, ok := fabric.OriginIn(&r); ok {
			x.doubt(x.byKey[origin.Place()])
		}
	}
}

// replan doubts the services whose course a change of the plan may alter, other than by where a crossing leads.
func (x *index) replan(old *plan.Plan, enrolled bool) {
	now := x.View().Plan()
	altered := func(stop fabric.Stop) bool {
		was, is := old.Switch(stop.Switch), now.Switch(stop.Switch)
		return was.Role != is.Role || was.Revoked != is.Revoked
	}
	for _, s := range x.services {
		if s.Constraints != "" || (enrolled || len(s.course.Stops) > 0) && !s.course.InForce || slices.ContainsFunc(s.course.Stops, altered) {
			x.doubt(s)
		} else if t := x.Terms(&s.Service); t.Breach != s.ends || !slices.Equal(t.Roles, s.roles) {
			x.doubt(s)
		}
	}
}

// reassess follows a change of some turns, and of some switches' conditions.
func (x *index) reassess(shifts []shift, changed marks) {
	var due []*service
	for _, s := range x.services {
		var all shift
		for i := 0; shifts != nil && i < len(s.turns); i++ {
			all |= shifts[s.turns[i]]
		}
		switch {
		case s.unread:
		case all&rewired != 0 || all&repriced != 0 && s.costed:
			x.doubt(s)
		case all&rejudged != 0 || changed.has(s.From) || changed.has(s.To) ||
			(len(s.course.Stops) > 2 || !s.course.InForce) && slices.ContainsFunc(s.course.Stops, func(stop fabric.Stop) bool { return changed.has(stop.Switch) }):
			due = append(due, s)
		}
	}
	x.assess(due)
}

// read reads the rules of the doubted services.
func (x *index) read() {
	const atOnce = 8192 // That bounds the crossings that wait to be filed.
	for some := range slices.Chunk(x.unread, atOnce) {
		crossings, former := make([][]fabric.Crossing, len(some)), make([][]turnID, len(some))
		cores.Spread(len(some), func(i int) {
			s := some[i]
			t := x.Terms(&s.Service)
			s.roles, s.ends, s.costed = t.Roles, t.Breach, t.Limits != nil && t.Limits.MaxCost > 0
			s.course, crossings[i] = x.Course(&s.Service)
			former[i], s.turns, s.unread = s.turns, x.find(crossings[i]), false
		})
		for i, s := range some {
			x.hold(crossings[i], s.turns)
		}
		x.release(slices.Concat(former...))
		x.judgeFresh(x.Fabric)
		x.assess(some)
	}
	x.unread = nil
}

func (x *index) assess(services []*service) {
	cores.Spread(len(services), func(i int) {
		s := services[i]
		s.finding, s.delivered = x.Assess(&s.Service, &s.course, func(i int) *fabric.Outcome { return &x.all[s.turns[i]].Outcome })
		s.own = gradeOf(s.finding, s.course.Breach != lawful.None && s.delivered)
	})
	for _, s := range services {
		if s.Back {
			s = s.twin
		}
		x.counts.add(s.grade, -1)
		s.grade = s.worse().own
		x.counts.add(s.grade, +1)
	}
}

// worse returns the direction that speaks for a service.
func (s *service) worse() *service {
	if s.twin != nil && s.twin.own < s.own {
		return s.twin
	}
	return s
}

// explain returns a service's finding as readers are told it.
func (x *index) explain(s *service) fabric.Finding {
	if !s.finding.Why.Unlaid() {
		return s.finding
	}
	if x.obstacles == nil {
		x.obstacles = x.Obstacles()
	}
	return x.obstacles.Explain(&s.Service, s.finding)
}

// path returns the switches that a service's packets cross, or nil.
func (x *index) path(s *service) []ident.Switch {
	if !s.delivered || s.twin != nil && !s.twin.delivered {
		return nil
	}
	crossings := make([]fabric.Crossing, len(s.turns))
	for i, id := range s.turns {
		crossings[i] = x.all[id].Crossing
	}
	return x.Path(s.From, crossings)
}
