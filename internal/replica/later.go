package replica

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A certificate of a later epoch cannot be verified without the changes that lead there, and if all disks have gone back, no
// peer has those. But the votes of present members in it can. The controller's own shows that its disk is old, and enough
// of anyone's show that its epoch is over, so that whatever it certified now would be a fork.

// departed reports whether the controller knows that its epoch has ended, and not yet how.
func (w *witnesses) departed() bool { return w.later != nil && w.lineage.Later(&w.later.header) }

// witnessedLater takes an unverified commit certificate of an epoch that the lineage has not reached.
func (w *witnesses) witnessedLater(c *certified) {
	if w.halted() || w.departed() && (w.restart.lost != "" || !slices.ContainsFunc(c.Votes, w.restart.pastCounter)) {
		return
	}
	lineage, roster := w.lineage, w.roster()
	var votes []*pb.Vote
	for _, v := range cert.Votes(c.Certificate, &c.header) {
		if roster.Member(ident.Member(v.Member)) != nil && (votes == nil || v.Member > votes[len(votes)-1].Member) {
			votes = append(votes, v)
		}
	}
	w.start(Normal, func() finished {
		// A later roster may give a member another key.
		votes = slices.DeleteFunc(votes, func(v *pb.Vote) bool {
			return cert.VerifyVote(roster.Cluster, roster.Key(ident.Member(v.Member)), v) != nil
		})
		return func(r *Replica) {
			if r.lineage != lineage {
				return
			}
			r.restart.findForgotten("a switch or a reader", votes)
			if len(votes) >= lineage.Departed(&c.header) {
				r.witnesses.later = &certified{cert.Bare(cert.Certify(c.Header, votes)), c.header}
				r.core.Suspend()
			}
		}
	})
}

// onLater takes what a peer passes on. It is no whole certificate, so a controller that has reached its epoch has no use for it.
func (w *witnesses) onLater(p *peer, shown *pb.Certificate) {
	if c := readCommit(shown); c != nil && w.lineage.Later(&c.header) {
		w.peers.chargeFor(p, c)
		w.witnessedLater(c)
	}
}

// showLater passes the proof on, as a witness may reach only one controller.
func (w *witnesses) showLater() {
	if w.departed() {
		w.send(w.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Later{Later: w.later.Certificate}})
	}
}
