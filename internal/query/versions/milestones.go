package versions

import (
	"slices"
	"time"
)

// A milestone is the last version of each milestoneEvery of block time, so all servers have the same ones. Under load they
// outlive the versions between them, for as long as a reader waits for one answer. However the leader dates its blocks, there
// are at most maxMilestones of those.
const (
	milestoneEvery = 500 * time.Millisecond
	milestoneAge   = 3 * time.Second
	maxMilestones  = int(milestoneAge / milestoneEvery)
)

// milestone is one that has left the ring, and when it ceased to be the latest.
type milestone struct {
	*Version
	replaced time.Time
}

func isMilestone(s, next *slot) bool {
	every := milestoneEvery.Microseconds()
	return next.number == s.number+1 && next.Header.Time/every != s.Header.Time/every
}

// dropMilestones needs the lock.
func (r *Ring) dropMilestones(now time.Time) {
	r.milestones = slices.Delete(r.milestones, 0, max(0, len(r.milestones)-maxMilestones))
	r.milestones = slices.DeleteFunc(r.milestones, func(m milestone) bool {
		return now.Sub(m.replaced) > milestoneAge || m.Header.Version() >= r.slots[0].number // A recovery uses numbers again.
	})
}

// StandIn returns the first milestone from a version on, if the ring has let that version go. Otherwise, or if there is none, it is nil.
// Servers that are asked at different moments thus answer from the version, or from one and the same other.
func (r *Ring) StandIn(version uint64) *Version {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.slots) == 0 || version >= r.slots[0].number {
		return nil
	}
	var found *Version
	if i := slices.IndexFunc(r.milestones, func(m milestone) bool { return m.Header.Version() >= version }); i >= 0 {
		found = r.milestones[i].Version
	}
	for i := 0; found == nil && i+1 < len(r.slots); i++ {
		if isMilestone(&r.slots[i], &r.slots[i+1]) {
			found = r.slots[i].Version
		}
	}
	if found == nil || r.Lineage().GivenUp(found.Header) {
		return nil
	}
	return found
}
