package replica

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
)

// describe brings the status up to date.
func (r *Replica) describe() Status {
	s := &r.status
	s.Phase, s.Why = r.phase()
	s.Lineage, s.VoidOrder, s.Term, s.Leader = r.lineage, r.catchingUp.void, r.core.Term(), r.core.Leader()
	s.Unvouched = s.Phase == Probing && !r.restart.unplaced() && r.restart.quorumAnswered() && len(r.restart.answered) < r.restart.answersNeeded()
	s.Newest, _ = r.core.Target()
	s.Lost, s.Round = r.forks.loss(), r.meetings.asked
	s.Deadline, s.Pending, s.PendingWrites, s.QuorumTrip = r.monitor.deadline(), r.home.Len(), r.home.Writes(), r.monitor.trip
	s.Absent = r.peers.takeAttendance()
	return *s
}

func (r *Replica) phase() (Phase, string) {
	s := &r.restart
	awaiting := func(what string) (Phase, string) {
		if r.restart.mustRejoin() == "" {
			return CatchingUp, what
		}
		return Rejoining, r.restart.mustRejoin() + "; " + what
	}
	switch {
	case !r.member():
		return Outside, fmt.Sprintf("it is no member of epoch %d", r.roster().Epoch)
	case r.halted():
		return Halted, r.halt.why
	case r.witnesses.departed():
		return awaiting(fmt.Sprintf("its members have voted in epoch %d, and nobody has shown it the way there", r.witnesses.later.header.Epoch))
	case r.catchingUp.behind():
		return awaiting(r.catchingUp.follower.Progress().String())
	case r.disk.unsaved:
		return awaiting("saving the view that it fetched")
	case r.restart.mustRejoin() != "":
		return awaiting("waiting for the others to commit its rejoin")
	case s.open && !r.restart.quorumAnswered():
		return Probing, fmt.Sprintf("%d of the %d peers needed have confirmed that its disk is current", len(s.remembering), r.restart.answersNeeded())
	case s.open && len(s.answered) < r.restart.answersNeeded():
		return Probing, fmt.Sprintf("%d of the %d peers needed after a reboot have confirmed that its disk is current", len(s.answered), r.restart.answersNeeded())
	case s.open:
		return Probing, "giving the last peers a moment to confirm that its disk is current"
	case r.awake < CanvassTime && r.unbegun():
		return Probing, "asking the old controllers whether the recovery order still holds"
	case r.recoveryOrder.undecided():
		return Probing, "waiting for the survivors' consent to the recovery order; run 'cairnctl recover apply'"
	case !r.core.Voting() && r.meetings.awaited():
		return Probing, "asking the other controllers whether its epoch has ended"
	case r.restart.belowShown():
		return CatchingUp, "fetching the blocks that its peers have certified"
	case r.head.Header.Time > r.chain.wall().Add(blocktime.MaxSkew).UnixMicro():
		return Voting, fmt.Sprintf("its clock is over %v behind the certified blocks, and it prepares none from that far ahead", blocktime.MaxSkew)
	case r.timeOfDay().Sub(r.chain.wall()) > blocktime.MaxSkew:
		return Voting, fmt.Sprintf("its clock has jumped over %v ahead, and the cluster's time follows no jump until the last drain has ended", blocktime.MaxSkew)
	case r.now.Before(r.status.FreshUntil) && r.head.Header.Time < r.chain.wall().Add(-blocktime.MaxSkew-r.limits.Promise).UnixMicro():
		return Voting, fmt.Sprintf("its clock is over %v ahead of the certified blocks", blocktime.MaxSkew)
	case r.monitor.trip > r.limits.RoundTrip*3/2:
		return Voting, fmt.Sprintf("a quorum answers it in %v, and the plan allows round trips of %v",
			r.monitor.trip.Round(time.Millisecond), r.limits.RoundTrip)
	}
	return Voting, ""
}
