package paths

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/room"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

// booking is how a service stands with its bandwidth. It is zero unless the plan has capacities.
type booking struct {
	state room.State
	// outdated says that its chain has to be made again, and spread that it takes a bundle with a capacity.
	outdated, spread bool
	rank             uint64
	// granted is the rate that it has a right to, rate what its rules reserve, and excess what they let in beyond that.
	granted, rate, excess int64
	// refused is set if it is waiting or capped.
	refused segment.Refusal
}

// queues has the services with a bandwidth, by their states.
type queues struct {
	// admitted has those that are starting or returning, queued those that have had no answer, and waiting those that were refused.
	admitted, queued, waiting, overbooking set[*service]
	// torn has those that hold room, and lack a rule.
	torn set[*service]
	// riders has those that hold room, and are on a backup.
	riders set[*service]
}

func (q *queues) enqueue(s *service) {
	q.admitted.put(s, s.state == room.Starting || s.state == room.Returning)
	q.queued.put(s, s.state == room.Asking || s.state == room.Raising)
	q.waiting.put(s, s.state == room.Waiting || s.state == room.Capped)
	q.overbooking.put(s, s.state == room.Overbooking)
	q.torn.put(s, s.rate != 0 && !s.whole)
	q.riders.put(s, s.rate != 0 && s.works && s.onBackup)
}

// judgeBooking has a line's way back follow its twin, which alone is admitted.
func (x *index) judgeBooking(b *book, v *verdict) {
	s := b.service
	if s.Back {
		there := x.book(x.twin(s))
		if b.current != nil && there.current == nil && there.ingress != nil && there.ingress.Parked() && there.ingress.Refused.Rate != 0 {
			b.condemn(b.current)
			b.current, v.condemned = nil, b.condemned
		}
		v.barred = v.barred || b.current == nil && there.current == nil
	}
	if b.current != nil {
		v.rate, v.excess = fabric.Reserved(&s.Service, b.ingress.Rate), fabric.Excess(&s.Service, b.ingress.Rate)
	}
	if s.Back || v.barred {
		return
	}
	right, known := x.View().Right(s.ID)
	if !known { // The upgrade is not finalized.
		right.Rank = x.plan.Head().Order(s.ID)
	}
	v.state = room.StateOf(&s.Service, right, room.Rules{Ingress: b.ingress, Entered: b.current != nil, Staged: len(b.staged()) > 0})
	v.rank, v.granted, v.outdated = right.Rank, fabric.Reserved(&s.Service, right.Granted), b.current != nil && !b.fits(b.current)
	if right.Former != "" { // A boot of all its stops may have left no other trace of a move.
		v.rerouted = right.Moved
	}
	if v.state == room.Waiting || v.state == room.Capped {
		v.refused = b.ingress.Refused
	}
}

// noteRights touches the services whose rights have changed since a version.
func (x *index) noteRights(old *view.View) {
	if !x.limited {
		return
	}
	for number := range x.View().RightChanges(old.Tree()) {
		for _, id := range x.byPhase[number%uint32(allPeriods)] {
			if s := x.services.at(id); s.ID == number {
				x.touch(s)
			}
		}
	}
}

func byRank(a, b *service) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.ID, b.ID)) }

// ranked puts the services that a round has taken in the order in which they get room. Which round it is must have no say in that.
func (x *index) ranked(services []*service) []*service {
	if x.limited {
		slices.SortFunc(services, byRank)
	}
	return services
}

// earliest returns up to so many services with the best ranks, in order.
func earliest(services []*service, limit int) (kept []*service) {
	var beaten *service
	trim := func() {
		if slices.SortFunc(kept, byRank); len(kept) > limit {
			beaten, kept = kept[limit], kept[:limit]
		}
	}
	for _, s := range services {
		if beaten == nil || byRank(s, beaten) < 0 {
			if kept = append(kept, s); len(kept) > 2*limit {
				trim()
			}
		}
	}
	trim()
	return kept
}
