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
			d = &duplex{members: members}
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
// Failing both, it returns the service's own.
func (w *work) following(b *book, ban diverse.Ban) (route.Route, bool) {
	s, d := b.service, b.service.duplex
	if r := w.mirrored(s, ban); r != nil {
		return *r, true
	}
	if d != nil && d.leader == s {
		return w.leading(d, b.Terms, ban)
	}
	if d != nil && len(b.Roles) > 0 {
		if d.leader.works {
			if r, ok := w.by(s, b.Terms, d.leader.waypoints, ban); ok {
				return r, true
			}
		}
		if led, ok := w.leading(d, w.Terms(&d.leader.Service), ban); ok {
			if r, ok := w.by(s, b.Terms, lawful.WaypointsOf(led), ban); ok {
				return r, true
			}
		}
	}
	return w.find(b.Terms, b.Unconstrained, ban)
}

// leading returns the route of a leader, which has those terms.
func (w *work) leading(d *duplex, t *fabric.Terms, ban diverse.Ban) (route.Route, bool) {
	first, ok := w.find(t, t.Unconstrained, ban)
	if d.second == nil {
		return first, ok
	}
	second := w.Terms(&d.second.Service)
	for r, found, tries := first, ok, 0; found && tries < maxRivals; tries++ {
		waypoints := lawful.WaypointsOf(r)
		if _, suits := w.by(d.second, second, waypoints, diverse.Ban{}); suits {
			return r, true
		}
		i := slices.IndexFunc(waypoints, func(sw ident.Switch) bool {
			_, reached := w.find(second, through(d.second.From, []ident.Switch{sw}, d.second.To), diverse.Ban{})
			return !reached
		})
		if i < 0 {
			break
		}
		ban.Switches = append(slices.Clip(ban.Switches), uint32(waypoints[i]))
		r, found = w.find(t, t.Unconstrained, ban)
	}
	return first, ok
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
