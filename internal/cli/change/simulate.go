package change

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// Simulation is what each single failure would cost.
type Simulation struct {
	// Services counts the plan's and the applications', and Unrouted names those that have no route already.
	Services int      `json:"services"`
	Unrouted []string `json:"unrouted"`
	// Waiting names those that have a route, and no room on any for their whole bandwidth.
	Waiting []string `json:"waiting,omitempty"`
	// Deaf names the switches that take no new rules. Routes through them count, though the controllers may be unable to lay those.
	Deaf []string `json:"taking_no_rules"`
	// Tried counts the failures, and Failures has those that stop a service, worst first.
	Tried    int       `json:"tried"`
	Failures []Failure `json:"failures"`
}

// simulator finds the services that a failure disconnects from the pieces that it leaves, with no search. Only a service with
// constraints can be lost otherwise, and only to a failure on its route. Package lawful is asked about those.
type simulator struct {
	*world
	services []plan.Service
	failures []Failure
	// ends has those of each link. One that no service can take joins a switch to itself.
	ends []pair
	// routed says which services have a route now, and severing lists for each the failures that disconnect it, in order.
	routed   []bool
	severing [][]int

	mu sync.Mutex // Guards what the failures lose.
}

// Simulate tries each failure of some kinds by itself, on a cabling and with the drains that hold at a block time.
// If bandwidth is Sold, it needs the tables of the same version.
func Simulate(ctx context.Context, p *plan.Plan, cabling *Cabling, tables *view.View, now time.Time, kinds []FailureKind) (*Simulation, error) {
	ground, err := groundOf(p, cabling)
	if err != nil {
		return nil, err
	}
	s := simulator{world: ground.timeline(p)(now), services: cabling.services(p), failures: failuresOf(p, kinds), ends: make([]pair, p.NumLinks())}
	for id := range uint32(p.NumLinks()) {
		if l := p.Link(id); s.carries(id) {
			s.ends[id] = pair{l.A, l.B}
		}
	}
	s.sever()
	s.constrain(ctx)
	r := s.tally()
	if tables != nil {
		if r.Waiting, err = s.crowd(ctx, tables); err != nil {
			return nil, err
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	r.Failures = s.worst()
	return r, nil
}

// sever fills in routed and severing, as if no service had constraints.
func (s *simulator) sever() {
	whole, left := newPieces(s.Plan), newPieces(s.Plan)
	for _, ends := range s.ends {
		whole.join(ends)
	}
	s.routed, s.severing = make([]bool, len(s.services)), make([][]int, len(s.services))
	via, ending := make([]netfile.RoleSet, len(s.services)), make([][]int, s.Plan.NumSwitches())
	for i, service := range s.services {
		via[i] = netfile.SetOf(lawful.Policy(s.Plan, &service).List()...)
		if whole.connects(pair{service.From, service.To}, via[i]) && !s.Plan.Switch(service.From).Revoked && lawful.TermsOf(s.Plan, service).Ends() == lawful.None {
			s.routed[i], ending[service.From], ending[service.To] = true, append(ending[service.From], i), append(ending[service.To], i)
		}
	}
	left.withoutEach(s.ends, s.failures, func(f int) {
		dead := s.failures[f].dead
		for _, root := range s.suspects(whole, left, &s.failures[f]) {
			for sw, more := root, true; more; sw, more = left.of[sw].next, left.of[sw].next != root {
				for _, i := range ending[sw] {
					noted := len(s.severing[i]) > 0 && s.severing[i][len(s.severing[i])-1] == f
					if !noted && (slices.Contains(dead, sw) || !left.connects(pair{s.services[i].From, s.services[i].To}, via[i])) {
						s.severing[i] = append(s.severing[i], f)
					}
				}
			}
		}
	})
}

// suspects returns the roots of the pieces that hold an end of every service which a failure disconnects. Of the pieces of
// each part, that leaves out the largest, unless it has lost a role.
func (s *simulator) suspects(whole, left *pieces, f *Failure) []ident.Switch {
	var roots []ident.Switch
	for _, link := range f.links {
		roots = append(roots, left.root(s.ends[link][0]), left.root(s.ends[link][1]))
	}
	slices.SortFunc(roots, func(a, b ident.Switch) int {
		return cmp.Or(cmp.Compare(whole.root(a), whole.root(b)), cmp.Compare(left.of[b].size, left.of[a].size), cmp.Compare(a, b))
	})
	roots = slices.Compact(roots)
	suspects := slices.Clone(f.dead)
	for i, root := range roots {
		if part := whole.root(root); i > 0 && whole.root(roots[i-1]) == part || left.of[root].roles != whole.of[part].roles {
			suspects = append(suspects, root)
		}
	}
	return suspects
}

// constrain judges the services that have constraints, on all cores.
func (s *simulator) constrain(ctx context.Context) {
	var groups [][]int
	for i, partner := range partnersOf(s.services) {
		switch {
		case s.services[i].Constraints == "" || !s.routed[i]:
		case partner == alone || !s.routed[partner]:
			groups = append(groups, []int{i})
		case i < partner:
			groups = append(groups, []int{i, partner})
		}
	}
	if len(groups) == 0 {
		return
	}
	taking := make([][]int, len(s.ends))
	for f := range s.failures {
		for _, link := range s.failures[f].links {
			taking[link] = append(taking[link], f)
		}
	}
	cores.Each(len(groups), func(i int) {
		if ctx.Err() == nil {
			s.search(groups[i], taking)
		}
	})
}

// search judges one service or a diverse pair, given the failures that take each link.
func (s *simulator) search(group []int, taking [][]int) {
	var services []plan.Service
	for _, i := range group {
		services = append(services, s.services[i])
		services[len(services)-1].Name = ownName(s.services[i])
	}
	were := s.Routes(services)
	var open []int
	for k, way := range were {
		if s.routed[group[k]] = way.Found; way.Found {
			open = append(open, s.severing[group[k]]...)
			for _, link := range way.Links {
				open = append(open, taking[link]...)
			}
		}
	}
	slices.Sort(open)
	open = slices.DeleteFunc(slices.Compact(open), func(f int) bool {
		return !slices.ContainsFunc(group, func(i int) bool { return !s.severs(f, i) })
	})
	atOnce := len(open)
	if len(group) == 2 && were[0].Found && were[1].Found { // The search for a pair is dear, and one half can mostly stay.
		for k := range group {
			open = s.moveHalf(k, open, group, services, were)
		}
		atOnce = 1
	}
	s.sift(open, atOnce, group, func(failures []int) ([]lawful.Way, bool) {
		are, kept := s.routesWithout(failures, group, services), true
		for k, way := range are {
			kept = kept && (!were[k].Found || sure(way))
		}
		if !kept && len(failures) == 1 {
			s.note(failures[0], group, were, are)
		}
		return are, kept
	})
}

// sure reports whether a way shows that there is one after fewer failures too. A link that nobody vouches for is
// a last resort, so a way with none could then come first, and cost too much.
func sure(way lawful.Way) bool { return way.Found && len(way.Unvouched) == 0 }

// sift returns the failures for which try finds no ways. It tries many at once, and halves their number until there are ways.
// Those clear every failure that spares them.
func (s *simulator) sift(open []int, atOnce int, group []int, try func(failures []int) ([]lawful.Way, bool)) (left []int) {
	for len(open) > 0 {
		atOnce = min(atOnce, len(open))
		switch ways, found := try(open[:atOnce]); {
		case found:
			spares := func(f int) bool { return !s.failures[f].touches(ways) && !s.seversAny(f, group) }
			open, left = slices.DeleteFunc(open[atOnce:], spares), slices.DeleteFunc(left, spares)
		case atOnce > 1:
			atOnce /= 2
		default:
			open, left = open[1:], append(left, open[0])
		}
	}
	return left
}

// moveHalf returns the failures that are left once one half of a pair has sought other ways, while the other half stays.
func (s *simulator) moveHalf(k int, open, group []int, services []plan.Service, were []lawful.Way) (left []int) {
	var own []int
	for _, f := range open {
		if s.failures[f].touches(were[1-k:][:1]) || s.seversAny(f, group) {
			left = append(left, f)
		} else {
			own = append(own, f)
		}
	}
	both, terms := lawful.PairOf(s.Plan, &services[0], &services[1], nil), lawful.TermsOf(s.Plan, services[k])
	beside := s.Avoiding(both.Beside(were[1-k].Route))
	return append(left, s.sift(own, len(own), group, func(failures []int) ([]lawful.Way, bool) {
		ways := slices.Clone(were)
		ways[k].Route, ways[k].Found = s.without(beside, failures).Route(terms)
		return ways, sure(ways[0]) && sure(ways[1]) && !both.Share([2]route.Route{ways[0].Route, ways[1].Route})
	})...)
}

// without returns what some failures leave of a network.
func (s *simulator) without(n lawful.Network, failures []int) lawful.Network {
	var links []uint32
	for _, f := range failures {
		links = append(links, s.failures[f].links...)
	}
	return n.Avoiding(diverse.Ban{Links: links})
}

func (s *simulator) seversAny(failure int, group []int) bool {
	return slices.ContainsFunc(group, func(i int) bool { return s.severs(failure, i) })
}

func (s *simulator) severs(failure, service int) bool {
	_, found := slices.BinarySearch(s.severing[service], failure)
	return found
}

// routesWithout returns the ways of a group's services after some failures.
func (s *simulator) routesWithout(failures, group []int, services []plan.Service) []lawful.Way {
	n := s.without(s.Network, failures)
	for k, i := range group { // The router knows of no dead switch, and finds a route within one.
		if slices.ContainsFunc(failures, func(f int) bool { return s.severs(f, i) }) {
			ways := make([]lawful.Way, len(group))
			if len(group) == 2 && !slices.ContainsFunc(failures, func(f int) bool { return s.severs(f, group[1-k]) }) {
				ways[1-k] = n.Routes(services[1-k:][:1])[0]
			}
			return ways
		}
	}
	return n.Routes(services)
}

// note records what one failure does to a group, but for the services that it disconnects.
func (s *simulator) note(failure int, group []int, were, are []lawful.Way) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := &s.failures[failure]
	for k, i := range group {
		if were[k].Found && !are[k].Found && !s.severs(failure, i) {
			f.Lost = append(f.Lost, s.services[i].Name)
		}
		if are[k].Unpaired && were[0].Found && were[1].Found {
			f.Unpaired = append(f.Unpaired, s.services[i].Name)
		}
	}
}

// tally completes what each failure loses, and returns the rest of the answer.
func (s *simulator) tally() *Simulation {
	r := &Simulation{Services: len(s.services), Unrouted: []string{}, Deaf: []string{}, Tried: len(s.failures)}
	for i, service := range s.services {
		if !s.routed[i] {
			r.Unrouted = append(r.Unrouted, service.Name)
			continue
		}
		for _, f := range s.severing[i] {
			s.failures[f].Lost = append(s.failures[f].Lost, service.Name)
		}
	}
	for sw := range s.deaf {
		if !s.Plan.Switch(sw).Revoked {
			r.Deaf = append(r.Deaf, s.Plan.Switch(sw).Name)
		}
	}
	for i := range s.failures {
		slices.Sort(s.failures[i].Lost)
		slices.Sort(s.failures[i].Unpaired)
	}
	slices.Sort(r.Unrouted)
	slices.Sort(r.Deaf)
	return r
}

// worst returns the failures that stop a service, by how many.
func (s *simulator) worst() []Failure {
	stops, worst := func(f *Failure) int { return len(f.Lost) + len(f.NoRoom) }, []Failure{}
	for _, f := range s.failures {
		if stops(&f) > 0 {
			worst = append(worst, Failure{Kind: f.Kind, Name: f.name(s.Plan), Lost: append([]string{}, f.Lost...), Unpaired: f.Unpaired, Shortage: f.Shortage})
		}
	}
	slices.SortFunc(worst, func(a, b Failure) int {
		return cmp.Or(cmp.Compare(stops(&b), stops(&a)), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
	})
	return worst
}
