package change

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

const (
	// sampleSize is how many random pairs stand for a network with more pairs than that.
	sampleSize = 2000
	// maxNearby bounds the pairs taken from the ends of links that change.
	maxNearby = 200
)

// Effect is what a change does to routes.
type Effect struct {
	// Version is the one whose links the change was judged on. Nil means that every planned link was taken to be up.
	Version *uint64 `json:"version"`
	// Pairs is over all ordered pairs of switches if Complete, and otherwise a random sample.
	Pairs    Tally `json:"pairs"`
	Complete bool  `json:"complete"`
	// Services is over every service of the later plan and of the applications, from the ends that it had to those that it has. One that
	// is new counts as lost if it has no route, and otherwise as gained.
	Services Tally `json:"services"`
	// Stopped names the services that are lost, and those that may be: both of a pair that is left no two paths, and
	// any that is left only ways through a switch which takes no new rules.
	Stopped []string `json:"stopped,omitempty"`
	// Loosened names those whose constraints no longer cover all that they had to avoid.
	Loosened []string `json:"loosened,omitempty"`
	// Displaced names the applications' services whose traffic one of the operators' would take.
	Displaced []string `json:"displaced,omitempty"`
	// Sharing names those that use a port and VLAN which the operators' services would start to use.
	Sharing []string `json:"sharing,omitempty"`
	// CutOff names every unrevoked switch that the change parts from the bulk of those that it could reach.
	CutOff []string `json:"cut_off"`
	// Stranded describes the policies under which switches stay connected, and lose their routes for want of a waypoint.
	Stranded []string `json:"stranded,omitempty"`
	// Quarantined names the links that the change takes out of use, as their own cost is below the new floor, or as they are unwired while up.
	Quarantined []string `json:"quarantined"`
	// NotUp names the links that the change adds or alters, and that carry no route until they are cabled.
	NotUp []string `json:"not_up"`
	Shortage
	// Waiting names the services that get no room for their new bandwidth, or none at all if they are new.
	Waiting []string `json:"waiting,omitempty"`
	// RoomUnknown says that there may be a shortage, as the change was drafted with no connection.
	RoomUnknown bool `json:"room_unknown,omitempty"`
	// Changes lists the routes seen to differ, lost ones first and then by their rise in cost.
	Changes []RouteChange `json:"changes"`
}

// harm is one thing that a change does, and all to which it does it.
type harm struct {
	does      string
	to        []string
	separator string
}

// harms lists all in the effect that needs consent, by kinds in a fixed order.
func (e *Effect) harms() []harm {
	var lost []string
	for _, c := range e.Changes {
		if c.After == nil && c.Service == "" {
			lost = append(lost, c.Src+" to "+c.Dst)
		}
	}
	return []harm{
		{"cut off", e.CutOff, " "},
		{"leave", e.Stranded, ", and "},
		{"leave no route from", lost, ", "},
		{"stop", e.Stopped, ", "},
		{"leave no room for", e.NoRoom, ", "},
		{"loosen the constraints of", e.Loosened, ", "},
		{"displace", e.Displaced, ", "},
		{"use the port and VLAN of", e.Sharing, ", "},
		{"quarantine", e.Quarantined, "; "},
	}
}

// Tally counts routes by what happens to them. One that keeps its links at another cost has not moved.
type Tally struct {
	Total  int `json:"total"`
	Moved  int `json:"moved"`
	Lost   int `json:"lost"`
	Gained int `json:"gained"`
}

// RouteChange is one route before and after. Nil means that there is none.
type RouteChange struct {
	// Service is set if this is a service's path, which its constraints may keep off the route between its ends.
	Service string `json:"service,omitempty"`
	Src     string `json:"src"`
	Dst     string `json:"dst"`
	Before  *Path  `json:"before"`
	After   *Path  `json:"after"`

	sameLinks bool
}

// Path is a route by its switches' names.
type Path struct {
	Cost     uint64   `json:"cost"`
	Switches []string `json:"path"`
}

func (p *Path) equal(other *Path) bool {
	return p == other || p != nil && other != nil && p.Cost == other.Cost && slices.Equal(p.Switches, other.Switches)
}

// EffectOf compares routes before and after a change, on its cabling and with the drains that held then, so that
// all signers see the same. If the cabling has no time, it takes the drains that hold at now. What the change stops
// or cuts off is judged again as each drain ends, since a drain hides that.
func EffectOf(p *Proposal, now time.Time) (*Effect, error) { return effectOf(p, now, false) }

// effectOf leaves out the routes and services that are sure to keep a way, if only the harms are wanted.
func effectOf(p *Proposal, now time.Time, onlyHarms bool) (*Effect, error) {
	if then := p.Cabling.encode().GetTime(); then != 0 {
		now = time.UnixMicro(then)
	}
	base, next, err := p.timelines(p.Cabling)
	if err != nil {
		return nil, err
	}
	before, after := base(now), next(now)
	c := comparison{before: before, after: after, changes: map[pair]RouteChange{}, paths: map[pair]RouteChange{}}
	e := &Effect{CutOff: []string{}, Quarantined: []string{}, NotUp: []string{}, Changes: []RouteChange{}}
	if p.Cabling != nil {
		e.Version = new(p.Cabling.wire.Version)
	}
	e.noteIdleLinks(p)
	var pairs []pair
	pairs, e.Complete = sample(p.Next.NumSwitches())
	were, services := p.Cabling.services(p.Base), p.Cabling.services(p.Next)
	nearby, judgedWere, judged := c.nearby(), were, services
	if onlyHarms {
		sure := reachOf(p.Next, after.open)
		pairs, nearby = slices.DeleteFunc(pairs, sure.joins), slices.DeleteFunc(nearby, sure.joins)
		judged = slices.DeleteFunc(slices.Clone(services), sure.assures)
		judgedWere = formerly(were, judged)
	}
	e.Pairs = c.tally(pairs)
	c.tally(nearby)
	fates, names := stopped(before, after, judgedWere, judged)
	e.Services, e.Stopped, e.Loosened = c.services(fates), names, p.loosened(were, services)
	for _, s := range services[len(p.Next.Services()):] {
		if displaces(p.Next, s) {
			e.Displaced = append(e.Displaced, s.Name)
		}
		if slices.ContainsFunc(s.Circuits(), func(c plan.Circuit) bool { return p.Next.Uses(c) && !p.Base.Uses(c) }) {
			e.Sharing = append(e.Sharing, s.Name)
		}
	}
	e.noteLostReach(before, after)
	e.Shortage, e.Waiting, e.RoomUnknown = p.shortage().without(e.Stopped), p.room.GetWaiting(), p.room == nil && p.bearsOnRoom()
	for _, end := range drainEnds(p.Base, now) {
		before, after = base(end), next(end)
		e.noteLostReach(before, after)
		doubtful := inDoubt(fates) // Links only return as time passes, so one that has a way keeps it.
		fates, names = stopped(before, after, formerly(were, doubtful), doubtful)
		e.Stopped = append(e.Stopped, Beyond(e.Stopped, names)...)
	}
	for _, change := range c.changes {
		e.Changes = append(e.Changes, change)
	}
	for ends, path := range c.paths {
		if route, seen := c.changes[ends]; !seen || !route.Before.equal(path.Before) || !route.After.equal(path.After) {
			e.Changes = append(e.Changes, path)
		}
	}
	slices.SortFunc(e.Changes, func(a, b RouteChange) int {
		return cmp.Or(cmp.Compare(b.rise(), a.rise()), cmp.Compare(a.Src, b.Src), cmp.Compare(a.Dst, b.Dst), cmp.Compare(a.Service, b.Service))
	})
	return e, nil
}

// noteLostReach adds the switches and policies that lose their routes at one moment.
func (e *Effect) noteLostReach(before, after *world) {
	was, is := reachOf(before.Plan, before.usable), reachOf(after.Plan, after.usable)
	e.CutOff = append(e.CutOff, Beyond(e.CutOff, cutOff(after.Plan, was.parts, is.parts))...)
	e.Stranded = append(e.Stranded, Beyond(e.Stranded, was.strandedIn(is))...)
}

// noteIdleLinks lists the links that the change wires or unwires, and that the cabling then disagrees with.
func (e *Effect) noteIdleLinks(p *Proposal) {
	for id := range uint32(p.Base.NumLinks()) {
		l := p.Base.Link(id)
		if is, ok := p.Next.LinkAt(l.A, l.APort); ok && unpriced(p.Next.Link(is)) == unpriced(l) {
			continue
		}
		if _, up := p.Cabling.cost(l); up && (!p.Next.Switch(l.A).Revoked || !p.Next.Switch(l.B).Revoked) {
			e.Quarantined = append(e.Quarantined, p.Base.LinkText(l)+", until its cable is pulled")
		}
	}
	for id := range uint32(p.Next.NumLinks()) {
		l := p.Next.Link(id)
		if was, ok := p.Base.LinkAt(l.A, l.APort); ok && p.Base.Link(was) == l {
			continue
		}
		switch judged := p.Cabling.judge(p.Next, l); {
		case judged.Status() == fact.Down:
			e.NotUp = append(e.NotUp, p.Next.LinkText(l))
		case judged.Status() == fact.BelowFloor:
			e.Quarantined = append(e.Quarantined, fmt.Sprintf("%s, whose own cost %d is below the floor", p.Next.LinkText(l), judged.Cost()))
		}
	}
}

func (c RouteChange) rise() int64 {
	cost := func(p *Path) int64 {
		if p == nil {
			return 1 << 60
		}
		return int64(p.Cost)
	}
	if c.After == nil {
		return cost(nil)
	}
	return cost(c.After) - cost(c.Before)
}

// sample is the same on every run, so that all signers see the same figures.
func sample(n int) (pairs []pair, complete bool) {
	all, random := n*(n-1), rand.New(rand.NewPCG(1, 1))
	for i := range min(all, sampleSize) {
		if all > sampleSize {
			i = random.IntN(all)
		}
		src := i / (n - 1)
		pairs = append(pairs, pair{ident.Switch(src), ident.Switch((src + 1 + i%(n-1)) % n)})
	}
	return pairs, all <= sampleSize
}

type comparison struct {
	before, after *world
	// changes has the routes that differ, and paths the worst of the services' between each two ends.
	changes, paths map[pair]RouteChange
}

// nearby returns the ends of links whose cost changes, which a sample of a large network would miss.
func (c *comparison) nearby() (pairs []pair) {
	for _, worlds := range [][2]*world{{c.before, c.after}, {c.after, c.before}} {
		this, other := worlds[0], worlds[1]
		for id := uint32(0); int(id) < this.Plan.NumLinks() && len(pairs) < maxNearby; id++ {
			l := this.Plan.Link(id)
			if there, ok := other.Plan.LinkAt(l.A, l.APort); !ok || other.Plan.Link(there) != l || other.costs.Weight(there) != this.costs.Weight(id) {
				pairs = append(pairs, pair{l.A, l.B})
			}
		}
	}
	return pairs
}

func (c *comparison) services(fates []fate) Tally {
	t := Tally{Total: len(fates)}
	for _, f := range fates {
		if f.is.Unpaired && !f.was.Unpaired && ownName(f.Service) > f.DiverseFrom() { // One of the two is lost.
			f.is.Found = false
		}
		c.compare(&t, f.Name, pair{f.From, f.To}, f.was, f.is, f.new)
	}
	return t
}

func (c *comparison) tally(pairs []pair) Tally {
	ways := make([][2]lawful.Way, len(pairs))
	cores.Fill(len(pairs), func(i int) { ways[i] = [2]lawful.Way{c.before.between(pairs[i]), c.after.between(pairs[i])} })
	t := Tally{Total: len(pairs)}
	for i, ends := range pairs {
		c.compare(&t, "", ends, ways[i][0], ways[i][1], false)
	}
	return t
}

// compare counts a route if it differs or is newly wanted, and keeps the worst change that was seen between its ends.
func (c *comparison) compare(t *Tally, service string, ends pair, was, is lawful.Way, wanted bool) {
	same := !wanted && was.Found == is.Found && (!is.Found || slices.Equal(was.Switches, is.Switches) && slices.Equal(c.before.links(was.Route), c.after.links(is.Route)))
	if same && (!is.Found || was.Cost == is.Cost) {
		return
	}
	name := func(sw ident.Switch) string { return c.after.Plan.Switch(sw).Name }
	change, worst := RouteChange{service, name(ends[0]), name(ends[1]), c.before.path(was), c.after.path(is), same}, c.changes
	if service != "" {
		worst = c.paths
	}
	if other, seen := worst[ends]; !seen || change.rise() > other.rise() {
		worst[ends] = change
	}
	t.count(change)
}

func (t *Tally) count(c RouteChange) {
	switch {
	case c.After == nil:
		t.Lost++
	case c.Before == nil:
		t.Gained++
	case !c.sameLinks:
		t.Moved++
	}
}

// displaces reports whether one of a plan's services takes an application's traffic, or shares frames with it that a line must have to itself.
func displaces(p *plan.Plan, s plan.Service) bool {
	if !s.Line {
		for range p.Claims(s.From).Overlapping(s) {
			return true
		}
	}
	return slices.ContainsFunc(s.Circuits(), func(c plan.Circuit) bool { return p.Excluding(c, "") != "" })
}
