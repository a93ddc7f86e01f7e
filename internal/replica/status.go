package replica

import (
	"fmt"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/blocktime"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// describe brings the status up to date.
func (r *Replica) describe() Status {
	s := &r.status
	s.Phase, s.Why = r.phase()
	s.Lineage, s.VoidOrder, s.Term, s.Leader = r.lineage, r.recovery.void, r.core.Term(), r.core.Leader()
	s.Unvouched = s.Phase == Probing && !r.unplaced() && r.quorumAnswered() && len(r.restart.answered) < r.answersNeeded()
	s.Newest, _ = r.core.Target()
	s.Lost, s.Round = r.loss(), r.meetings.asked
	s.Deadline, s.Pending, s.PendingWrites, s.QuorumTrip = r.deadline(), r.home.Len(), r.home.Writes(), r.monitor.trip
	s.Absent = r.takeAttendance()
	return *s
}

// takeAttendance notes the votes and commits of these effects, and reports whether the others commit without this controller.
func (r *Replica) takeAttendance() bool {
	a, own := &r.peers.attendance, &r.peers.own
	for _, e := range r.out.Send {
		r.attend(own, e.Message.GetVote())
	}
	if len(r.out.Commits) > 0 {
		a.Final(r.now, r.head.Header.Version(), r.limits.Promise)
	}
	if r.status.Phase != Voting {
		a.Excuse(own)
	}
	return a.Absent(own)
}

func (r *Replica) phase() (Phase, string) {
	s := &r.restart
	awaiting := func(what string) (Phase, string) {
		if r.mustRejoin() == "" {
			return CatchingUp, what
		}
		return Rejoining, r.mustRejoin() + "; " + what
	}
	switch {
	case !r.member():
		return Outside, fmt.Sprintf("the roster of epoch %d does not list it", r.roster().Epoch)
	case r.halted():
		return Halted, r.halt.why
	case r.departed():
		return awaiting(fmt.Sprintf("its members have voted in epoch %d, and nobody has shown it the way there", r.later.header.Epoch))
	case r.behind():
		return awaiting(r.recovery.follower.Progress().String())
	case r.disk.unsaved:
		return awaiting("saving the view that it fetched")
	case r.mustRejoin() != "":
		return awaiting("waiting for the others to commit its rejoin")
	case s.open && !r.quorumAnswered():
		return Probing, fmt.Sprintf("%d of the %d peers needed have confirmed that its disk is current", len(s.remembering), r.answersNeeded())
	case s.open && len(s.answered) < r.answersNeeded():
		return Probing, fmt.Sprintf("%d of the %d peers needed after a reboot have confirmed that its disk is current", len(s.answered), r.answersNeeded())
	case s.open:
		return Probing, "giving the last peers a moment to confirm that its disk is current"
	case r.awake < CanvassTime && r.unbegun():
		return Probing, "asking the old controllers whether the recovery order still holds"
	case r.undecided():
		return Probing, "waiting for the survivors' consent to the recovery order; run 'cairnctl recover apply'"
	case !r.core.Voting() && r.meeting():
		return Probing, "asking the other controllers whether its epoch has ended"
	case r.belowShown():
		return CatchingUp, "fetching the blocks that its peers have certified"
	case r.head.Header.Time > r.wall().Add(blocktime.MaxSkew).UnixMicro():
		return Voting, fmt.Sprintf("its clock is over %v behind the certified blocks, and it prepares none from that far ahead", blocktime.MaxSkew)
	case r.timeOfDay().Sub(r.wall()) > blocktime.MaxSkew:
		return Voting, fmt.Sprintf("its clock has jumped over %v ahead, and the cluster's time follows no jump until the last drain has ended", blocktime.MaxSkew)
	case r.now.Before(r.status.FreshUntil) && r.head.Header.Time < r.wall().Add(-blocktime.MaxSkew-r.limits.Promise).UnixMicro():
		return Voting, fmt.Sprintf("its clock is over %v ahead of the certified blocks", blocktime.MaxSkew)
	case r.monitor.trip > r.limits.RoundTrip*3/2:
		return Voting, fmt.Sprintf("a quorum answers it in %v, and the plan allows round trips of %v",
			r.monitor.trip.Round(time.Millisecond), r.limits.RoundTrip)
	}
	return Voting, ""
}

// unablePeers goes by a peer's own word that it is behind, with which a liar can only give its reports away. That must
// have lasted for longer than a burst, and counts for nothing while this controller is behind too.
func (r *Replica) unablePeers() (unable []ident.Member) {
	h := r.hearing()
	for _, id := range r.core.Others() {
		p := r.peer(id)
		if h.Silent(&p.Contact) || r.banned(p) || !p.voting || p.ackedAt-p.keptUpAt > r.limits.Promise/2 && !(laneHost{r}).Behind() {
			unable = append(unable, id)
		}
	}
	return unable
}

func (r *Replica) getsVotesOf(p *peer) bool {
	return p.voting && !r.peers.attendance.Absent(&p.Health) && r.now.Sub(p.heard) <= 2*r.limits.Promise
}

func (r *Replica) describePeers() []Peer {
	list := make([]Peer, len(r.core.Others()))
	for i, id := range r.core.Others() {
		p := r.peer(id)
		list[i] = Peer{ID: id, Heard: p.heard, RoundTrip: p.Trip, Voting: r.getsVotesOf(p), Missed: p.missed}
	}
	return list
}
