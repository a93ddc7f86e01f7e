package bypass

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Linger is how long an unneeded protection stays after its port last changed: the services may be about to come back.
const Linger = int64(30 * time.Second / time.Microsecond)

// sweepRings removes the transit rules that no protection leads to.
func (r *round) sweepRings() {
	unused := func(id transitID) bool { return r.transits[id].users == 0 }
	for label := range r.takeFrom(r.sweepShare(), &r.spareRings, int(rule.MaxRing)+1, MaySweep(r.plan, r.storm, r.present-r.used, r.used), true) {
		ring, removed := r.rings[rule.Ring(label)], 0
		if !slices.ContainsFunc(ring.rules, unused) {
			r.spareRings.remove(label)
			continue
		}
		if r.maySweepRing(ring) {
			for _, id := range ring.rules {
				if t := &r.transits[id]; r.spare(id) {
					r.remove(t.sw, t.Flow())
					removed++
				}
			}
		}
		r.spend(removed)
	}
}

// remove leaves out the flow's actions, which may be wrong.
func (r *round) remove(sw ident.Switch, f *pb.Flow) {
	f.Actions = nil
	r.out.Remove(sw, f)
}

// past returns a date, or 0 for one that is ahead because block time has been set back.
func (r *round) past(date int64) int64 {
	if date > r.view.Time()+youth {
		return 0
	}
	return date
}

func (r *round) spare(id transitID) bool {
	t := &r.transits[id]
	return t.users == 0 && r.past(t.date)+youth <= r.since
}

// maySweepRing reports whether a ring has spare rules, and nothing that is on its way can put them to use. A protection that
// lacks a rule hides which others it needs.
func (r *round) maySweepRing(ring *ring) bool {
	if !slices.ContainsFunc(ring.rules, r.spare) || slices.ContainsFunc(ring.users, func(a arc) bool { return !r.guards[a].ends }) {
		return false
	}
	awaited := 0
	for _, id := range ring.rules {
		t := &r.transits[id]
		if here, head := r.caughtUp(t.sw), r.caughtUp(t.Head); !here || !head {
			awaited++
		}
	}
	r.spend(awaited)
	return awaited == 0
}

// caughtUp is acknowledged, but does not wait for a switch that has gone.
func (r *round) caughtUp(sw ident.Switch) bool {
	planned := r.plan.Switch(sw)
	return planned == nil || planned.Revoked || r.view.Absent(sw) && !r.view.Restored(sw) || r.acknowledged(sw)
}

// sweepProtections removes those that no service needs.
func (r *round) sweepProtections() {
	for id := range r.take(&r.spareHolders, r.plan.NumSwitches(), r.mayLay/8, true) {
		sw, some := ident.Switch(id), false
		for _, protection := range r.holders[sw].protections {
			port, removed := protection.Port, 0
			if link, planned := r.plan.LinkAt(sw, port); planned && !r.unneeded(&r.guards[r.arcFrom(sw, link)]) {
				continue
			}
			if max(r.past(protection.date), r.past(r.view.Port(sw, port).Time))+Linger <= r.view.Time() && !r.env.Deaf(sw) {
				r.remove(sw, protection.Flow())
				removed++
			}
			r.spend(removed)
			some = true
		}
		if !some {
			r.spareHolders.remove(id)
		}
	}
}
