package change

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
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
	// Displaced names the applications' services whose traffic one of the operators' would take.
	Displaced []string `json:"displaced,omitempty"`
	// Sharing names those that use a port and VLAN which the operators' services would start to use.
	Sharing []string `json:"sharing,omitempty"`
	// CutOff names every unrevoked switch that the change parts from the bulk of those that it could reach.
	CutOff []string `json:"cut_off"`
	// Quarantined names the links that the change takes out of use, as their own cost is below the new floor, or as they are unwired while up.
	Quarantined []string `json:"quarantined"`
	// NotUp names the links that the change adds or alters, and that carry no route until they are cabled.
	NotUp []string `json:"not_up"`
	// Changes lists the routes seen to differ, lost ones first and then by their rise in cost.
	Changes []RouteChange `json:"changes"`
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
	Src    string `json:"src"`
	Dst    string `json:"dst"`
	Before *Path  `json:"before"`
	After  *Path  `json:"after"`

	sameLinks bool
}

func (c RouteChange) lost() bool { return c.After == nil }

// Path is a route by its switches' names.
type Path struct {
	Cost     uint64   `json:"cost"`
	Switches []string `json:"path"`
}

func (p *Path) switches() []string {
	if p == nil {
		return nil
	}
	return p.Switches
}

// EffectOf compares routes before and after a change, on its cabling and with the drains that hold at now.
func EffectOf(p *Proposal, now time.Time) (*Effect, error) {
	before, after, err := p.worlds(p.Cabling, now)
	if err != nil {
		return nil, err
	}
	c := comparison{before: before, after: after, changes: map[[2]pair]RouteChange{}}
	e := &Effect{CutOff: []string{}, Quarantined: []string{}, NotUp: []string{}, Changes: []RouteChange{}}
	if p.Cabling != nil {
		e.Version = new(p.Cabling.wire.Version)
	}
	e.noteIdleLinks(p, now)
	var pairs []pair
	pairs, e.Complete = sample(p.Next.NumSwitches())
	e.Pairs = c.tally(pairs)
	c.tally(c.nearby())
	carried := comparison{before.ofServices(), after.ofServices(), c.changes} // Last, so that a service's loss is not overwritten.
	services := p.Cabling.services(p.Next)
	e.Services = carried.services(services)
	for _, s := range services[len(p.Next.Services()):] {
		for range p.Next.Claims(s.From).Overlapping(s) {
			e.Displaced = append(e.Displaced, s.Name)
			break
		}
		if slices.ContainsFunc(s.Circuits(), func(c plan.Circuit) bool { return p.Next.Uses(c) && !p.Base.Uses(c) }) {
			e.Sharing = append(e.Sharing, s.Name)
		}
	}
	e.CutOff = append(e.CutOff, cutOff(p.Next, before.parts(), after.parts())...)
	for _, change := range c.changes {
		e.Changes = append(e.Changes, change)
	}
	slices.SortFunc(e.Changes, func(a, b RouteChange) int {
		return cmp.Or(cmp.Compare(b.rise(), a.rise()), cmp.Compare(a.Src, b.Src), cmp.Compare(a.Dst, b.Dst), slices.Compare(a.Before.switches(), b.Before.switches()))
	})
	return e, nil
}

// noteIdleLinks lists the links that the change wires or unwires, and that the cabling then disagrees with.
func (e *Effect) noteIdleLinks(p *Proposal, now time.Time) {
	for id := range uint32(p.Base.NumLinks()) {
		l := p.Base.Link(id)
		if is, ok := p.Next.LinkAt(l.A, l.APort); p.Cabling == nil || ok && unpriced(p.Next.Link(is)) == unpriced(l) {
			continue
		}
		if _, up := p.Cabling.up[unpriced(l)]; up && (!p.Next.Switch(l.A).Revoked || !p.Next.Switch(l.B).Revoked) {
			e.Quarantined = append(e.Quarantined, p.Base.LinkText(l)+", until its cable is pulled")
		}
	}
	for id := range uint32(p.Next.NumLinks()) {
		l := p.Next.Link(id)
		if was, ok := p.Base.LinkAt(l.A, l.APort); ok && p.Base.Link(was) == l {
			continue
		}
		switch judged := p.Cabling.judge(p.Next, l, now); {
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
	changes       map[[2]pair]RouteChange
}

// nearby returns the ends of links whose cost changes, which a sample of a large network would miss.
func (c *comparison) nearby() (pairs []pair) {
	for _, worlds := range [][2]*world{{c.before, c.after}, {c.after, c.before}} {
		this, other := worlds[0], worlds[1]
		for id := uint32(0); int(id) < this.plan.NumLinks() && len(pairs) < maxNearby; id++ {
			l := this.plan.Link(id)
			if there, ok := other.plan.LinkAt(l.A, l.APort); !ok || other.plan.Link(there) != l || other.costs.Weight(there) != this.costs.Weight(id) {
				pairs = append(pairs, pair{l.A, l.B})
			}
		}
	}
	return pairs
}

// nowhere is the ends that a new service had.
var nowhere = pair{math.MaxUint32, math.MaxUint32}

func (c *comparison) services(services []plan.Service) Tally {
	return c.tallyMoving(len(services), func(i int) (was, is pair) {
		is = pair{services[i].From, services[i].To}
		if services[i].Owner != 0 {
			return is, is
		}
		if old, ok := c.before.plan.Service(services[i].Name); ok {
			return pair{old.From, old.To}, is
		}
		return nowhere, is
	})
}

func (c *comparison) tally(pairs []pair) Tally {
	return c.tallyMoving(len(pairs), func(i int) (was, is pair) { return pairs[i], pairs[i] })
}

// tallyMoving compares n routes, each of which may have other ends after the change.
func (c *comparison) tallyMoving(n int, ends func(i int) (was, is pair)) Tally {
	t, workers := Tally{Total: n}, cores.Count()
	var mu sync.Mutex
	var wg sync.WaitGroup
	for first := range workers {
		wg.Go(func() {
			for i := first; i < n; i += workers {
				was, is := ends(i)
				if change, differs := c.compare(was, is); differs {
					mu.Lock()
					t.count(change)
					c.changes[[2]pair{was, is}] = change
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	return t
}

func (c *comparison) compare(was, is pair) (RouteChange, bool) {
	before, oldLinks := c.before.route(was)
	after, newLinks := c.after.route(is)
	name := func(sw ident.Switch) string { return c.after.plan.Switch(sw).Name }
	same := was == is && (before == nil) == (after == nil) && slices.Equal(oldLinks, newLinks)
	return RouteChange{name(is[0]), name(is[1]), before, after, same}, !same || before != nil && before.Cost != after.Cost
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
