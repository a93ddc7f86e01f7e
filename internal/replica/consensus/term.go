package consensus

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// complaintLife is how many retries a complaint counts for after it was last sent. A standing one is repeated at
// each. With a longer life, complaints of unrelated hiccups add up and depose a good leader.
const complaintLife = 4

// complaintEcho is how many retries a complaint may age while its sender still repeats it.
const complaintEcho = 2

// turnover holds what it takes to end a term and start the next.
type turnover struct {
	// complaints are about the present term and the next n, and older ones until they lapse.
	complaints map[grievance]*complaint
	// abstaining is set while the controller casts no new vote.
	abstaining bool
	// own is the controller's handover for the present term.
	own *pb.Handover
	// shown is what Update has sent since the last retry.
	shown map[showing]bool
}

type grievance struct {
	member ident.Member
	term   uint64
}

type complaint struct {
	vote *pb.Vote
	age  int
}

func newTurnover() turnover {
	return turnover{complaints: map[grievance]*complaint{}, shown: map[showing]bool{}}
}

func (t *turnover) age() {
	clear(t.shown)
	maps.DeleteFunc(t.complaints, func(_ grievance, c *complaint) bool {
		c.age++
		return c.age > complaintLife
	})
}

// Complain tells everyone that the present term should end, and so many after it, fewer than n, whose leaders are
// not worth waiting for. The host calls it again at each heartbeat for as long as it thinks so.
func (c *Core[S]) Complain(skipped uint64) {
	if c.roster.Member(c.signer.ID) == nil {
		return
	}
	for ; skipped > 0; skipped-- { // The last goes first, or a receiver would enter each in turn.
		c.complainAbout(c.term + skipped)
	}
	c.complainAbout(c.term)
	c.countComplaints()
}

func (c *Core[S]) complainAbout(term uint64) {
	own := c.turnover.complaints[grievance{c.signer.ID, term}]
	if own == nil {
		own = &complaint{vote: c.signer.SignVote(&pb.Vote{Kind: cert.Complaint, Epoch: c.roster.Epoch, Roster: c.roster.Hash[:], Term: term})}
		c.turnover.complaints[grievance{c.signer.ID, term}] = own
	}
	own.age = 0
	c.send(c.others, voteMessage(own.vote))
}

// Resigned reports whether the leader has complained about its own term.
func (c *Core[S]) Resigned() bool {
	return c.turnover.complaints[grievance{c.Leader(), c.term}] != nil
}

// Complainers counts the other members that are complaining about the term just now.
func (c *Core[S]) Complainers() (count int) {
	for g, held := range c.turnover.complaints {
		if g.term == c.term && g.member != c.signer.ID && held.age <= complaintEcho {
			count++
		}
	}
	return count
}

func (c *Core[S]) onComplaint(from ident.Member, v *pb.Vote) error {
	if v.Term < c.term || v.Term-c.term >= uint64(len(c.all)) {
		return nil
	}
	if held := c.turnover.complaints[grievance{from, v.Term}]; held != nil {
		held.age = 0
		return nil
	}
	if err := c.roster.VerifyVote(v); err != nil {
		return fmt.Errorf("a timeout vote for term %d: %w", v.Term, err)
	}
	c.turnover.complaints[grievance{from, v.Term}] = &complaint{vote: v}
	c.countComplaints()
	return nil
}

// Abstain says whether to put off new votes in this term. Members that do so from their complaint on have all the same
// votes of each other once the complaints have arrived.
func (c *Core[S]) Abstain(on bool) {
	c.tree.changed = c.tree.changed || on != c.turnover.abstaining
	c.turnover.abstaining = on
}

func (c *Core[S]) countComplaints() {
	for ahead := uint64(len(c.all)); ahead > 0; ahead-- {
		term := c.term + ahead - 1
		var votes []*pb.Vote
		for _, m := range c.all {
			if held := c.turnover.complaints[grievance{m, term}]; held != nil {
				votes = append(votes, held.vote)
			}
		}
		if q := c.roster.Quorum(); len(votes) >= q {
			c.leave(&pb.TermEnd{Epoch: c.roster.Epoch, Roster: c.roster.Hash[:], Term: term, Votes: cert.Endorsements(votes[:q])})
			return
		}
	}
}

// EndTerm takes a quorum of complaints that anyone may have made up.
func (c *Core[S]) EndTerm(end *pb.TermEnd) error {
	if end.GetEpoch() != c.roster.Epoch || end.GetTerm() < c.term {
		return nil
	}
	if err := c.roster.VerifyTermEnd(end); err != nil {
		return fmt.Errorf("the end of term %d: %w", end.GetTerm(), err)
	}
	c.leave(end)
	return nil
}

// leave passes the complaints on before anything of the new term, so that nobody who hears of that
// term from this controller is still in an older one. The term's last certificate goes first, so that all resume from it.
func (c *Core[S]) leave(end *pb.TermEnd) {
	c.countAll() // Votes may have come together with the last complaint.
	c.termEnd = end
	c.store(&pb.Record{Kind: &pb.Record_TermEnd{TermEnd: end}})
	if c.target.cert != nil && c.target.mark.Term == c.term {
		c.send(c.others, certificateMessage(c.target.cert))
	}
	c.send(c.others, termEndMessage(end))
	c.enter(end.Term + 1)
}

func (c *Core[S]) enter(term uint64) {
	c.term, c.turnover.own, c.opened, c.tree.changed = term, nil, proven{}, true
	c.office, c.turnover.abstaining = office{barred: c.office.barred}, false
	c.dropTallies()
	c.handOver()
}

// handOver sends the leader this controller's highest lock, until the term is seen to be open.
func (c *Core[S]) handOver() {
	if !c.voting || c.lock.mark.Term == c.term || c.prepared.GetTerm() == c.term {
		return
	}
	if c.turnover.own == nil {
		lock := c.lock
		vote := c.sign(&pb.Vote{Kind: cert.Handover, Term: c.term, LockTerm: lock.mark.Term, Height: lock.mark.Height, Block: lock.hash[:]})
		c.turnover.own = &pb.Handover{Vote: vote, Lock: lock.cert}
	}
	c.promise([]ident.Member{c.Leader()}, &pb.PeerMessage{Kind: &pb.PeerMessage_Handover{Handover: c.turnover.own}})
}

// showing is a proof that a peer has been sent: a *pb.TermEnd or a *pb.Certificate.
type showing struct {
	peer  ident.Member
	proof any
}

// Update sends a peer the proof of the present term, if it is in an older one, and the newest certificate, if it asks
// for that. Each goes once between two retries, however many old pings and complaints ask for it.
func (c *Core[S]) Update(peer ident.Member, term uint64, certificate bool) {
	switch {
	case term >= c.term:
	case c.termEnd != nil && c.termEnd.Term+1 == c.term:
		c.show(peer, c.termEnd, termEndMessage(c.termEnd))
	case c.lock.cert != nil:
		c.show(peer, c.lock.cert, certificateMessage(c.lock.cert))
	}
	if certificate && c.target.cert != nil && slices.Contains(c.others, peer) {
		c.show(peer, c.target.cert, certificateMessage(c.target.cert))
	}
}

func (c *Core[S]) show(peer ident.Member, proof any, m *pb.PeerMessage) {
	if s := (showing{peer, proof}); !c.turnover.shown[s] {
		c.turnover.shown[s] = true
		c.send([]ident.Member{peer}, m)
	}
}

func termEndMessage(end *pb.TermEnd) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_TermEnd{TermEnd: end}}
}
