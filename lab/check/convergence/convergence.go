// Package convergence measures how long a drill's services were out. It plays the schedule and the
// switches' own reports of their rules side by side, and after each step follows a packet of every
// service that the step touched, over the fibres as they really were.
//
// A rule counts from when its switch signed the report of it, which is a little after it was installed.
package convergence

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Report is what a switch signed, at a time of the schedule. Switch is its place in the network.
type Report struct {
	At           time.Duration
	Switch       int
	Boot         bool
	Observations []*pb.Observation
}

// Record is what became of the services from time 0 on.
type Record struct {
	// Mended has the wait from each cut that broke a working path until a new path worked. Repaired has
	// those that ended with the link's return instead.
	Mended, Repaired []time.Duration
	// Restarted has the waits in which the service's own first or last switch was down.
	Restarted []time.Duration
	// Unprovoked has the waits that began with a change of rules, and no cut.
	Unprovoked []time.Duration
	// Out counts the services that do not work at the end, and Changes the rules set or removed.
	Out, Changes int
	// Violations names each service that ever looped, or was delivered past its waypoint.
	Violations []string
}

type service struct {
	netfile.Service
	from, to int
	via      netfile.Role
	// met holds the rules that a packet last looked for, found or not, and links those it was sent over.
	met   []place
	links []int

	works, faulty         bool
	since                 time.Duration
	restarted, unprovoked bool
}

type place struct {
	sw int
	rule.Match
}

type replay struct {
	Record
	network *netfile.Network
	index   map[string]int
	truth   *workload.State
	rules   []map[rule.Match]rule.Action
	// powerCut holds the switches that have lost power since their agents last booted.
	powerCut map[int]bool
	// These find the services that a step touches.
	byPlace map[place][]*service
	byLink  map[int][]*service
	byEnd   map[int][]*service
}

// Measure sorts the reports by time, and plays them with the events.
func Measure(n *netfile.Network, events []workload.Event, reports []Report) Record {
	r := &replay{
		network: n, index: n.Index(), truth: workload.NewState(n), rules: make([]map[rule.Match]rule.Action, len(n.Switches)),
		byPlace: map[place][]*service{}, byLink: map[int][]*service{}, byEnd: map[int][]*service{}, powerCut: map[int]bool{},
	}
	services := make([]*service, len(n.Services))
	for i, planned := range n.Services {
		s := &service{Service: planned, from: r.index[planned.From], to: r.index[planned.To], since: -1}
		for _, p := range n.Policies {
			if p.FromRegion == n.Switches[s.from].Region && p.ToRegion == n.Switches[s.to].Region {
				s.via = p.Via
			}
		}
		services[i], r.byEnd[s.from] = s, append(r.byEnd[s.from], s)
		r.byEnd[s.to] = append(r.byEnd[s.to], s)
		r.follow(s)
	}
	slices.SortStableFunc(reports, func(a, b Report) int { return cmp.Compare(a.At, b.At) })
	for len(events)+len(reports) > 0 {
		if len(reports) == 0 || len(events) > 0 && events[0].At <= reports[0].At {
			r.play(events[0])
			events = events[1:]
		} else {
			r.hear(reports[0])
			reports = reports[1:]
		}
	}
	for _, s := range services {
		if !s.works {
			r.Out++
		}
	}
	return r.Record
}

func (r *replay) play(e workload.Event) {
	if e.Kind.IsFlow() {
		return
	}
	r.truth.Apply(e)
	sw := r.index[e.Switch]
	if link, ok := r.truth.LinkAt(e.Switch, e.Port); ok {
		r.review(slices.Clone(r.byLink[link]), e.At, true)
		return
	}
	r.powerCut[sw] = true
	touched := r.wipe(sw)
	for _, link := range r.truth.LinksOf(sw) {
		touched = append(touched, r.byLink[link]...)
	}
	r.review(touched, e.At, true)
	for _, s := range r.byEnd[sw] {
		s.restarted = true
	}
}

// wipe empties a switch's table, and returns the services that used it.
func (r *replay) wipe(sw int) (touched []*service) {
	for match := range r.rules[sw] {
		touched = append(touched, r.byPlace[place{sw, match}]...)
	}
	r.rules[sw] = nil
	return touched
}

func (r *replay) hear(report Report) {
	var touched []*service
	sw := report.Switch
	// An agent may sign a little after its switch has lost power. It also boots after a recovery, with its table whole.
	if report.Boot && r.powerCut[sw] {
		touched, r.powerCut[sw] = r.wipe(sw), false
	}
	for _, o := range report.Observations {
		set, isRule := rule.Parse(o.GetFlowSet())
		if isRule {
			if r.rules[sw] == nil {
				r.rules[sw] = map[rule.Match]rule.Action{}
			}
			r.rules[sw][set.Match] = set.Action
		} else if set.Match, isRule = rule.MatchOf(o.GetFlowDelete()); isRule {
			delete(r.rules[sw], set.Match)
		}
		if isRule && report.At >= 0 {
			r.Changes++
		}
		touched = append(touched, r.byPlace[place{sw, set.Match}]...)
	}
	r.review(touched, report.At, false)
}

// review notes which of the services have stopped working, or started to.
func (r *replay) review(services []*service, at time.Duration, event bool) {
	for _, s := range services {
		worked := s.works
		switch r.follow(s); {
		case worked && !s.works:
			s.since, s.restarted, s.unprovoked = at, false, !event && r.lit(s)
		case worked || !s.works || s.since < 0:
		case s.restarted:
			r.Restarted = append(r.Restarted, at-s.since)
		case s.unprovoked:
			r.Unprovoked = append(r.Unprovoked, at-s.since)
		case event:
			r.Repaired = append(r.Repaired, at-s.since)
		default:
			r.Mended = append(r.Mended, at-s.since)
		}
	}
}

// lit reports whether the links that a service's packet was last sent over are all up. A path can be
// moved onto a link whose cut is not known yet.
func (r *replay) lit(s *service) bool {
	return len(s.links) == 0 || r.truth.Up(s.links[len(s.links)-1])
}

// follow sends a packet, and files the service under all that it met.
func (r *replay) follow(s *service) {
	unfile(r.byPlace, s.met, s)
	unfile(r.byLink, s.links, s)
	s.met, s.links = s.met[:0], s.links[:0]
	works, fault := r.send(s)
	if s.works = works; fault != "" && !s.faulty {
		s.faulty, r.Violations = true, append(r.Violations, fmt.Sprintf("the rules of service %s %s", s.Name, fault))
	}
	file(r.byPlace, s.met, s)
	file(r.byLink, s.links, s)
}

func (r *replay) send(s *service) (works bool, fault string) {
	passed := s.via == ""
	for at := (place{s.from, rule.Match{Prefix: s.Prefix}}); !slices.Contains(s.met, at); {
		s.met = append(s.met, at)
		action := r.rules[at.sw][at.Match]
		if action.Filter {
			at.Match, passed = rule.Match{Label: action.Next}, passed || r.network.Switches[at.sw].Role == s.via
			continue
		}
		if action.Deliver && !passed {
			return false, "delivered packets that had passed no " + string(s.via)
		}
		link, wired := r.truth.LinkAt(r.network.Switches[at.sw].Name, action.Port)
		if !wired {
			return action.Deliver && at.sw == s.to && r.truth.Alive(at.sw), ""
		}
		if s.links = append(s.links, link); !r.truth.Up(link) {
			return false, ""
		}
		ends := r.truth.Ends(link)
		at = place{ends[0] + ends[1] - at.sw, rule.Match{Label: action.Next}}
	}
	return false, "formed a loop"
}

func file[K comparable](index map[K][]*service, keys []K, s *service) {
	for _, key := range keys {
		index[key] = append(index[key], s)
	}
}

func unfile[K comparable](index map[K][]*service, keys []K, s *service) {
	for _, key := range keys {
		if index[key] = slices.DeleteFunc(index[key], func(o *service) bool { return o == s }); len(index[key]) == 0 {
			delete(index, key)
		}
	}
}
