package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// The ledger follows the services' rules. This is the room that is taken though none of those shows it.

// rebooting is how long a service keeps its room after a switch has booted, and lost its hops.
const rebooting = int64(10 * time.Second / time.Microsecond)

func (w *work) justBooted(sw ident.Switch) bool { return w.age(w.ForwardsSince(sw)) < rebooting }

// rebooted reports whether a service that had room has just lost a rule to a boot.
func (w *work) rebooted(s *service) bool {
	older := func(sw ident.Switch) bool {
		for h := range s.held.all() {
			if h.date < w.ForwardsSince(sw) {
				return true
			}
		}
		return false
	}
	switch {
	case s.state == room.Returning:
		right, _ := w.View.Right(s.ID)
		return right.Path != "" && w.justBooted(s.From) && max(right.Admitted, right.Moved) < w.ForwardsSince(s.From)
	case s.state == room.Starting:
		return w.justBooted(s.From) && older(s.From)
	case !s.state.Entered() || s.whole:
		return false
	}
	c := w.book(s).current
	for i, stop := range c.Stops {
		if c.Rules[i] == nil && w.justBooted(stop.Switch) && older(stop.Switch) {
			return true
		}
	}
	return false
}

// firstLeg returns what a service takes by the first leg of a path, at a rate.
func (x *index) firstLeg(s *service, p fact.Path, rate int64) []claim {
	return slices.Collect(s.claims(x.AppendHopShares(nil, s.From, p.Hops(), false), rate))
}

func crosses(claims []claim, lane fabric.Lane) bool {
	return slices.ContainsFunc(claims, func(c claim) bool { return c.lane == lane })
}

// formerLanes returns the test for those in which a returning service had room, or nil if it overbooked or has another first switch. Past a waypoint they may be any.
func (x *index) formerLanes(s *service) func(fabric.Lane) bool {
	right, _ := x.View().Right(s.ID)
	if right.Overbooks || right.Path == "" {
		return nil
	}
	first := x.firstLeg(s, right.Path, s.granted)
	return func(lane fabric.Lane) bool { return s.roles != 0 || crosses(first, lane) }
}

// overbookedRoom returns what the services that overbook have of each lane.
func (x *index) overbookedRoom() map[fabric.Lane]int64 {
	taken := map[fabric.Lane]int64{}
	for s := range x.overbooking {
		for _, c := range x.holdingsAt(s, s.rate) {
			if !c.detour {
				taken[c.lane] += c.rate
			}
		}
	}
	return taken
}

// lostRoom returns what a rebooted service has had of the legs whose hops are lost. The view remembers the first, and the others are guessed.
func (w *work) lostRoom(s *service) (lost []claim) {
	b, d := w.book(s), &demand{Demand: room.Demand{Rate: cmp.Or(s.rate, s.granted, int64(s.Bandwidth))}, service: s}
	right, _ := w.View.Right(s.ID)
	c := b.current
	if c == nil && len(b.others) > 0 {
		c = b.others[0]
	} else if c == nil {
		passed := append([]ident.Switch{s.From}, w.Switches(s.From, right.Path.Hops())...)
		c = fabric.NewChain(s.ID, segment.Chain{Stops: []segment.Stop{{Switch: s.From}, {Switch: passed[len(passed)-1]}, {Switch: s.To}}})
	}
	for i, end := range c.Stops[1:] {
		switch from := c.Stops[i].Switch; {
		case c == b.current && c.Rules[i] != nil || from == end.Switch:
		case i == 0 && s.state == room.Returning:
			lost = w.firstLeg(s, right.Path, d.Rate)
		default:
			lost = append(lost, w.likelyClaims(d, from, end.Switch)...)
		}
	}
	return lost
}

// likelyClaims returns those of the cheapest ways between two switches, by the first few neighbours of either that has no link up.
func (w *work) likelyClaims(d *demand, from, to ident.Switch) (all []claim) {
	const neighbours = 4
	add := func(claims []claim) {
		all = append(all, slices.DeleteFunc(claims, func(c claim) bool { return sumAt(all, c.lane).paths > 0 })...)
	}
	ends := [2][]ident.Switch{{from}, {to}}
	for i, sw := range [...]ident.Switch{from, to} {
		links := w.plan.LinksOf(sw)
		for k := 0; (w.stations[sw].isolated || w.justBooted(sw)) && k < min(len(links), neighbours); k++ {
			ends[i] = append(ends[i], w.across(links[k], sw))
			add(slices.Collect(d.service.claims([]fabric.Share{{Lane: w.Lane(sw, links[k]) ^ fabric.Lane(i), Parts: 1}}, d.Rate)))
		}
	}
	for _, a := range ends[0] {
		for _, b := range ends[1] {
			if w.sameIsland(a, b) {
				r, _ := w.open().Segment(uint32(a), uint32(b))
				add(w.claimsOf(d, r))
			}
		}
	}
	return all
}

// countRemnants counts the first legs of the ingress rules that are to be removed, at switches that forward with no agent to do that.
func (w *work) countRemnants() {
	for sw, keys := range w.unwanted {
		if w.Revoked(sw) || !slices.ContainsFunc(w.plan.LinksOf(sw), func(id uint32) bool {
			peer := w.across(id, sw)
			return w.Has(peer, segment.NoAgent, w.plan.Link(id).From(peer).Port)
		}) {
			continue
		}
		w.Entries(sw, segment.KindIngress, func(e segment.Entry, _ int64) bool {
			if keys[e.Key] == (reasons{}) {
				return true
			}
			item, _ := e.Item()
			if r, _ := item.(segment.Rule); r.Send != nil {
				for _, share := range w.AppendHopShares(nil, sw, r.Send.Hops, false) {
					w.placed[share.Lane] += int64(min(r.Rate, uint64(netfile.MaxRate))) / int64(share.Parts)
				}
			}
			return true
		})
	}
}
