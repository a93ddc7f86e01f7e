package routers

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Answerer puts names to one version's routes.
type Answerer struct {
	plan   *plan.Plan
	router *route.Router

	last      pb.RouteAnswer
	lastRoute pb.RouteInfo
}

// Answerer returns an Answerer of a version, for one goroutine.
func (c *Cache) Answerer(v *view.View) *Answerer { return &Answerer{plan: v.Plan(), router: c.At(v)} }

// Answer returns the answer to a question, which the next one overwrites.
func (a *Answerer) Answer(q *pb.RouteQuestion) *pb.RouteAnswer {
	a.last = pb.RouteAnswer{Question: q}
	answer := &a.last
	src, router := a.id(q.Src), a.avoiding(q.Avoid)
	dst, at := src, src
	if !q.Table {
		dst, at = a.id(q.Dst), a.id(cmp.Or(q.At, q.Src))
	}
	switch {
	case answer.Unknown != nil || answer.UnknownLink != nil:
	case q.Table:
		answer.Table = a.table(src, router.Table(src))
	case q.At == "":
		if r, ok := router.Route(src, dst); ok {
			answer.Route = a.route(r)
		}
	default:
		answer.Hop = a.nextHop(router, q, src, dst, at)
	}
	return answer
}

func (a *Answerer) nextHop(router *route.Router, q *pb.RouteQuestion, src, dst, at uint32) *pb.HopInfo {
	roles, passed := router.Roles(src, dst), int(min(max(q.Segment, 1)-1, route.AllPassed))
	if q.PastWaypoint {
		passed = route.AllPassed
	} else if roles > 1 && q.Segment == 0 && at != src {
		return nil // An asker that counts no segments would be sent back to the first waypoint for ever.
	}
	hop, ok := router.NextHop(src, dst, at, passed)
	if !ok {
		return nil
	}
	info := a.hop(at, hop)
	if roles > 1 {
		info.Segment = uint32(hop.Passed + 1)
	}
	if q.EqualCost {
		for _, step := range router.EqualSteps(at, hop.Target) {
			info.EqualCost = append(info.EqualCost, a.step(at, step))
		}
	}
	return info
}

// id notes in the answer the first name that the plan lacks.
func (a *Answerer) id(name string) uint32 {
	id, ok := a.plan.Named(name)
	if !ok && a.last.Unknown == nil {
		a.last.Unknown = new(name)
	}
	return uint32(id)
}

func (a *Answerer) avoiding(avoid *pb.Avoid) *route.Router {
	if avoid == nil {
		return a.router
	}
	var switches, links []uint32
	for _, name := range avoid.Switches {
		switches = append(switches, a.id(name))
	}
	for _, port := range avoid.Links {
		sw := a.id(port.Switch)
		if a.last.Unknown != nil {
			break
		}
		link, ok := a.plan.LinkAt(ident.Switch(sw), port.Port)
		if !ok {
			a.last.UnknownLink = port
			return nil
		}
		links = append(links, link)
	}
	if a.last.Unknown != nil {
		return nil
	}
	return a.router.Avoiding(switches, links)
}

func (a *Answerer) name(sw uint32) string { return a.plan.Switch(ident.Switch(sw)).Name }

func (a *Answerer) port(sw, link uint32) string { return a.plan.Link(link).From(ident.Switch(sw)).Port }

func (a *Answerer) route(r route.Route) *pb.RouteInfo {
	info := &a.lastRoute
	*info = pb.RouteInfo{Cost: r.Cost, Unvouched: r.Unvouched, Path: slices.Grow(info.Path[:0], len(r.Switches)), Ports: slices.Grow(info.Ports[:0], len(r.Links))}
	for _, sw := range r.Switches {
		info.Path = append(info.Path, a.name(sw))
	}
	for i, link := range r.Links {
		info.Ports = append(info.Ports, a.port(r.Switches[i], link))
	}
	if r.Waypoint != route.NoWaypoint {
		info.Waypoint = new(uint32(r.Waypoint))
	}
	for _, i := range r.Further {
		info.FurtherWaypoints = append(info.FurtherWaypoints, uint32(i))
	}
	return info
}

func (a *Answerer) hop(at uint32, hop route.Hop) *pb.HopInfo {
	info := &pb.HopInfo{Target: a.name(hop.Target), PastWaypoint: hop.PastWaypoint, Unvouched: hop.Unvouched}
	if !hop.Arrived {
		info.Port, info.Next = a.port(at, hop.Link), a.name(hop.Next)
	}
	return info
}

func (a *Answerer) step(at uint32, step route.Step) *pb.Step {
	return &pb.Step{Port: a.port(at, step.Link), Next: a.name(step.Next)}
}

func (a *Answerer) table(sw uint32, entries []route.Entry) (table []*pb.TableEntry) {
	for dst, e := range entries {
		if !e.Reachable {
			continue
		}
		entry := &pb.TableEntry{Dst: a.name(uint32(dst)), Cost: e.Cost}
		for _, waypoint := range e.Waypoints {
			entry.Waypoints = append(entry.Waypoints, a.name(waypoint))
		}
		if e.Found && e.Waypoints == nil { // A reader that knows only the hop would go from its target straight to dst.
			entry.Hop = a.hop(sw, e.Hop)
		}
		if uint32(dst) != sw {
			entry.Transit = a.step(sw, e.Transit)
		}
		table = append(table, entry)
	}
	return table
}
