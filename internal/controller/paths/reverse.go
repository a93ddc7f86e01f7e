package paths

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/lawful/diverse"
	"github.com/cairn-sdn/cairn/internal/state/route"
)

// duplex is an owner's services between two ends, if there are some each way. A stateful filter must see both directions,
// so all take the waypoints of one of them wherever they can.
type duplex struct {
	members []*service
	// second, unless nil, has other constraints than the leader, which takes only waypoints that suit both if there are any.
	leader, second *service
	// sold says that some member has a bandwidth, and some link a capacity. The waypoints must then have room for all.
	sold bool
}

// tenants has the services by fabric.TenantOf.
type tenants struct {
	// byTenant has the first of each tenant's.
	byTenant map[[16]byte]serviceID
	// regrouped has the tenants that have gained or lost a service, and unled the duplexes whose members have been judged since their leaders were chosen.
	regrouped set[[16]byte]
	unled     set[*duplex]
	// parted has the services that deliver by other waypoints than their leaders'.
	parted set[*service]
}

func (x *index) enrol(s *service, has bool) {
	if s.Line {
		return
	}
	tenant := fabric.TenantOf(&s.Service)
	if has {
		s.nextOfTenant, x.byTenant[tenant] = x.byTenant[tenant], s.id
	} else {
		x.parted.put(s, false)
		s.duplex = nil
	}
	if !has || s.nextOfTenant != 0 {
		x.regrouped.put(tenant, true)
	}
}

// regroup must come before the services are judged.
func (x *index) regroup() {
	for tenant := range x.regrouped {
		var members []*service
		for id := x.byTenant[tenant]; id != 0; id = x.services.at(id).nextOfTenant {
			if s := x.services.at(id); !s.removed {
				members = append(members, s)
			}
		}
		delete(x.byTenant, tenant)
		for _, s := range members {
			s.nextOfTenant, x.byTenant[tenant] = x.byTenant[tenant], s.id
		}
		var d *duplex
		if slices.ContainsFunc(members, func(s *service) bool { return s.opposes(members[0]) }) {
			d = &duplex{members: members, sold: x.limited && slices.ContainsFunc(members, func(s *service) bool { return s.Bandwidth != 0 })}
			x.unled.put(d, true)
		}
		for _, s := range members {
			if (s.duplex == nil) != (d == nil) {
				x.parted.put(s, false)
				x.touch(s)
			}
			s.duplex = d
		}
	}
	x.regrouped = nil
}

func (s *service) opposes(o *service) bool { return s.From != o.From || s.In != o.In }

// lead chooses each leader that is in doubt: a service that delivers, and of those the one that is least free to follow.
func (x *index) lead() {
	rank := func(s *service) (rank int) {
		for _, is := range [...]bool{!s.barred, s.works} {
			if rank *= 2; is {
				rank++
			}
		}
		return (rank<<8+bits.OnesCount8(uint8(s.roles)))*2 + min(1, len(s.Constraints))
	}
	compare := func(a, b *service) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(b.From, a.From), cmp.Compare(b.Name, a.Name))
	}
	for d := range x.unled {
		d.leader, d.second = slices.MaxFunc(d.members, compare), nil
		for _, s := range d.members {
			if s.Constraints != "" && s.Constraints != d.leader.Constraints && s.roles != 0 && !s.paired && !s.barred && (d.second == nil || compare(s, d.second) > 0) {
				d.second = s
			}
			x.parted.put(s, s.works && !s.withheld && !s.joins(s.waypoints))
			if s.idle = (idleness{}); s.paired && x.partner(s) != nil {
				x.partner(s).idle = idleness{}
			}
		}
	}
	x.unled = nil
}

// leader returns the service whose waypoints another is to take, or nil.
func (s *service) leader() *service {
	if s.duplex == nil || s.duplex.leader == s {
		return nil
	}
	return s.duplex.leader
}

// following returns the cheapest route within a ban that has the leader's waypoints: those that it delivers by, or else those that it is about to get.
// If it could not have those whatever the loads, it returns the service's own.
func (w *work) following(b *book, ban diverse.Ban) (route.Route, bool) {
	s, d := b.service, b.service.duplex
	if r := w.mirrored(s, ban); r != nil {
		return *r, true
	}
	if d != nil && d.leader == s {
		return w.leading(d, b.Terms, ban)
	}
	if d == nil || len(b.Roles) == 0 {
		return w.find(b.Terms, b.Unconstrained, ban)
	}
	if d.leader.works {
		if r, ok := w.by(s, b.Terms, d.leader.waypoints, ban); ok {
			return r, true
		}
	}
	joined := d.leader.waypoints
	if led, ok := w.trying(d.leader, nil).leading(d, w.Terms(&d.leader.Service), ban); ok {
		if r, ok := w.by(s, b.Terms, lawful.WaypointsOf(led), ban); ok {
			return r, true
		} else if !d.leader.works {
			joined = lawful.WaypointsOf(led)
		}
	}
	if own := w.demandFor(b.Terms); own != nil && !own.Lenient {
		// Another waypoint would have room, and would drop the answers. So it waits, or stays where it is.
		if _, ok := w.trying(nil, nil).by(s, b.Terms, joined, ban); ok {
			return route.Route{}, false
		}
	}
	return w.find(b.Terms, b.Unconstrained, ban)
}

// leading returns the route of a leader, which has those terms. Its waypoints suit the followers, if any of the first few do.
func (w *work) leading(d *duplex, t *fabric.Terms, ban diverse.Ban) (route.Route, bool) {
	first, ok := w.find(t, t.Unconstrained, ban)
	if d.second == nil && !d.sold || len(t.Roles) == 0 {
		return first, ok
	}
	for r, found, tries, rest := first, ok, 0, ban; found && tries < maxRivals; tries++ {
		unsuited, is := w.unsuited(d, r)
		if !is {
			return r, true
		}
		rest.Switches = append(slices.Clip(rest.Switches), uint32(unsuited))
		r, found = w.find(t, t.Unconstrained, rest)
	}
	// It leaves no follower behind for want of room.
	led := d.leader.waypoints
	if ok && d.sold && d.leader.works && len(led) > 0 && slices.ContainsFunc(d.members, func(s *service) bool { return s != d.leader && s.works && len(s.waypoints) > 0 && s.joins(s.waypoints) }) {
		if _, stays := w.trying(nil, nil).by(d.leader, t, led, ban); stays {
			return w.by(d.leader, t, led, ban)
		}
	}
	return first, ok
}

// unsuited returns a waypoint of a leader's route, if its followers cannot all take those: for their constraints, or for want of room beside it.
func (w *work) unsuited(d *duplex, r route.Route) (_ ident.Switch, is bool) {
	waypoints := lawful.WaypointsOf(r)
	if len(waypoints) == 0 {
		return 0, false
	}
	taken := w.gains(w.trying(d.leader, nil).demands[0], r)
	for _, s := range d.followers() {
		t, trial := w.Terms(&s.Service), w.trying(s, taken)
		if own, suits := trial.by(s, t, waypoints, diverse.Ban{}); suits {
			taken = append(taken, w.gains(trial.demands[0], own)...)
			continue
		}
		for _, sw := range waypoints {
			if _, reached := trial.find(t, through(s.From, []ident.Switch{sw}, s.To), diverse.Ban{}); !reached {
				return sw, true
			}
		}
		if _, lawful := w.trying(nil, nil).by(s, t, waypoints, diverse.Ban{}); lawful {
			return waypoints[0], true
		}
	}
	return 0, false
}

// maxFollowers bounds those with a bandwidth for which a leader looks for room.
const maxFollowers = 8

// followers returns those that may not be able to take a leader's waypoints.
func (d *duplex) followers() (some []*service) {
	for _, s := range d.members {
		if s != d.leader && s != d.second && d.sold && s.Bandwidth != 0 && s.roles != 0 && !s.paired && !s.barred {
			some = append(some, s)
		}
	}
	if some = earliest(some, maxFollowers); d.second != nil {
		some = append(some, d.second)
	}
	return some
}

// by returns the cheapest route within a ban that takes its waypoints from some of the leader's, if those have all its roles.
func (w *work) by(s *service, t *fabric.Terms, led []ident.Switch, ban diverse.Ban) (route.Route, bool) {
	if led = slices.Clone(led); s.opposes(s.duplex.leader) {
		slices.Reverse(led)
	}
	var waypoints []ident.Switch
	for _, role := range t.Roles {
		i := slices.IndexFunc(led, func(sw ident.Switch) bool { return w.plan.Switch(sw).Role == role })
		if i < 0 {
			return route.Route{}, false
		}
		waypoints = append(waypoints, led[i])
		led = slices.Delete(led, i, i+1)
	}
	return w.find(t, through(s.From, waypoints, s.To), ban)
}

// through returns the search for a route with some waypoints, of which there is at least one.
func through(from ident.Switch, waypoints []ident.Switch, to ident.Switch) lawful.Searcher {
	return func(router *route.Router) (route.Route, bool) {
		return lawful.Legs(from, waypoints, to, router.Segment)
	}
}

// joins reports whether some waypoints are all the leader's. Any will do for a service with no leader.
func (s *service) joins(waypoints []ident.Switch) bool {
	return s.leader() == nil || !slices.ContainsFunc(waypoints, func(sw ident.Switch) bool { return !slices.Contains(s.leader().waypoints, sw) })
}
