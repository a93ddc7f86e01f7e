package consensus

import (
	"errors"

	"github.com/cairn-sdn/cairn/internal/replica/lag"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// horizon is how far above the base, or a checked lock, votes are kept: about two seconds of blocks under load.
const horizon = 512

// State is the host's state after a block.
type State interface {
	// Incarnation returns the one of a member whose votes on the next block count.
	Incarnation(ident.Member) uint64
}

// Memory is what a controller has promised in this epoch.
type Memory struct {
	Incarnation, Counter uint64
	TermEnd              *pb.TermEnd
	Lock                 *pb.Certificate
	// Prepared is the controller's newest prepare vote.
	Prepared *pb.Vote
	// Blocks are the stored blocks above the base, and those of earlier epochs while the base has no state.
	Blocks []*pb.Block
}

// Message is a message and its receivers.
type Message struct {
	To   []ident.Member
	Body *pb.PeerMessage
}

// Output is what the host must do.
type Output[S State] struct {
	// Store is appended to the log.
	Store []*pb.Record
	// Send may go at once.
	Send []Message
	// Promises go only after all that has been stored is durable. Those addressed to the
	// controller itself come back through Receive.
	Promises []Message
	// Final lists the blocks that became final, oldest first. The last has a certificate.
	Final []*Node[S]
	// DoubleVotes are signed pairs that contradict each other.
	DoubleVotes [][2]*pb.Vote
	// Offences is bad input that came to light after Receive had returned.
	Offences []Offence
}

// Offence is something that no honest member does.
type Offence struct {
	Member ident.Member
	Err    error
}

// Core is one controller's part in ordering the blocks of one epoch.
type Core[S State] struct {
	signer      cert.Signer
	roster      *cert.Roster
	all, others []ident.Member

	// What must survive a crash.
	incarnation, counter uint64
	term                 uint64
	termEnd              *pb.TermEnd
	lock                 proven
	prepared             *pb.Vote

	voting bool
	// target is the highest known certificate. It is above the base while blocks are missing.
	target proven
	// stage is an earlier target. It stays until it is reached, so that the base moves while the target does.
	stage    proven
	tree     tree[S]
	tallies  map[round]tally
	fetcher  fetcher
	turnover turnover
	office   office
	// committed is the newest commit vote, kept to be sent again.
	committed *pb.Vote
	// opened is the lock that the present term's first cut follows, once that is known.
	opened proven
	// adopted is the lock that was held when the controller began to vote. An old disk may have forgotten its own part in that.
	adopted proven
	// voided is the newest term whose first block was not justified.
	voided uint64
	// ripe is set when a checked block may have a quorum of votes that have not been counted.
	ripe bool
	// moved is set when the base moves, and cleared by Retry.
	moved bool
	out   Output[S]
}

// proven is a verified certificate of either kind, or an anchor, which has none.
type proven struct {
	cert *pb.Certificate
	mark cert.Mark
	hash ident.Hash
}

func provenBy(c *pb.Certificate, h *cert.Header) proven { return proven{c, h.Mark(), h.Hash()} }

// New returns a core that does not vote yet. The base is the epoch's anchor or a block with its
// certificate; the host gives the state after it through Rebase, when it has that state.
// The memory is trusted, since it comes from the controller's own disk.
func New[S State](signer cert.Signer, roster *cert.Roster, base cert.Header, certificate *pb.Certificate, memory Memory) *Core[S] {
	c := &Core[S]{
		signer: signer, roster: roster, incarnation: memory.Incarnation, counter: memory.Counter,
		termEnd: memory.TermEnd, prepared: memory.Prepared, target: provenBy(certificate, &base),
		tree: newTree[S](base, certificate), tallies: map[round]tally{}, fetcher: newFetcher(),
	}
	for _, m := range roster.Members {
		c.all = append(c.all, m.ID)
		if m.ID != signer.ID {
			c.others = append(c.others, m.ID)
		}
	}
	c.lock = c.target
	if h, err := cert.ParseHeader(memory.Lock.GetHeader()); err == nil && h.Mark().After(c.lock.mark) {
		c.lock = provenBy(memory.Lock, &h)
	}
	c.term = max(c.lock.mark.Term, memory.Prepared.GetTerm())
	if c.termEnd != nil {
		c.term = max(c.term, c.termEnd.Term+1)
	}
	c.turnover = newTurnover()
	c.office = office{barred: c.term}
	for _, b := range memory.Blocks {
		switch n, err := newNode[S](cert.Bare(b)); {
		case err != nil:
		case n.Header.Epoch < roster.Epoch:
			c.tree.stranded = append(c.tree.stranded, n.kept())
		case n.Header.Epoch == roster.Epoch && c.tree.lacks(n):
			n.stored, n.from = true, n.Header.Proposer
			c.tree.add(n)
		}
	}
	return c
}

// Receive takes a message that TLS shows to be from that member.
func (c *Core[S]) Receive(from ident.Member, m *pb.PeerMessage) error {
	if c.roster.Member(from) == nil {
		return nil
	}
	switch m := m.Kind.(type) {
	case *pb.PeerMessage_Block:
		return c.onBlock(from, m.Block)
	case *pb.PeerMessage_Vote:
		return c.onVote(from, m.Vote)
	case *pb.PeerMessage_Handover:
		return c.onHandover(from, m.Handover)
	case *pb.PeerMessage_Certificate:
		return c.Learn(m.Certificate)
	case *pb.PeerMessage_TermEnd:
		return c.EndTerm(m.TermEnd)
	}
	return errors.New("unknown kind of message")
}

// Take returns what the host must do as a result of all calls since the last Take.
func (c *Core[S]) Take() Output[S] {
	c.settle()
	out := c.out
	c.out = Output[S]{}
	return out
}

// Retry makes up for lost messages, and lets old complaints lapse. The host calls it at each heartbeat.
func (c *Core[S]) Retry(lags lag.Lags) {
	c.fetcher.retry(lags)
	c.turnover.age()
	c.tree.changed = true
	if !c.moved && c.voting {
		for _, v := range []*pb.Vote{c.prepared, c.committed} {
			if v != nil && v.Term == c.term && v.Height > c.tree.base.Header.Height {
				c.promise(c.all, voteMessage(v))
			}
		}
		c.handOver()
	}
	c.moved = false
}

// Enfranchise lets the controller vote, as that incarnation. Having perhaps proposed in the present
// term before it restarted, it will lead only later ones.
func (c *Core[S]) Enfranchise(incarnation uint64) {
	if incarnation != c.incarnation {
		c.incarnation, c.prepared, c.committed, c.turnover.own = incarnation, nil, nil, nil
	}
	c.voting, c.adopted, c.tree.changed = true, c.lock, true
	c.office = office{barred: c.term}
	c.handOver()
}

// Expected returns the controller's incarnation whose votes count after the lock, or 0 until that block is checked.
func (c *Core[S]) Expected() uint64 {
	if n := c.Checked(c.lock.hash); n != nil {
		return n.judge.Incarnation(c.signer.ID)
	}
	return 0
}

// Bound reports whether the controller's last prepare vote limits its next, by rule 1.
func (c *Core[S]) Bound() bool {
	return c.prepared != nil && c.prepared.Term == c.term && c.prepared.Height > c.tree.base.Header.Height
}

// Suspend stops the controller from voting, handing over and proposing.
func (c *Core[S]) Suspend() { c.voting = false }

// Voting reports whether the controller is enfranchised.
func (c *Core[S]) Voting() bool { return c.voting }

// Term returns the present term.
func (c *Core[S]) Term() uint64 { return c.term }

// Leader returns the present term's leader, or 0.
func (c *Core[S]) Leader() ident.Member { return c.roster.Leader(c.term) }

// Others returns the other members.
func (c *Core[S]) Others() []ident.Member { return c.others }

// Base returns the newest final block, or the anchor.
func (c *Core[S]) Base() *Node[S] { return c.tree.base }

// Lock returns the highest lock or certificate, which is nil for the anchor, and its place.
func (c *Core[S]) Lock() (*pb.Certificate, cert.Mark) { return c.lock.cert, c.lock.mark }

// Target returns the highest commit certificate, which is nil for the anchor, and its place.
func (c *Core[S]) Target() (*pb.Certificate, cert.Mark) { return c.target.cert, c.target.mark }

// TermEnd returns the complaints that ended the latest term known to have ended so, or nil.
func (c *Core[S]) TermEnd() *pb.TermEnd { return c.termEnd }

// Counter returns the counter of the controller's newest vote or handover.
func (c *Core[S]) Counter() uint64 { return c.counter }

// Memory returns what a checkpoint must keep.
func (c *Core[S]) Memory() Memory {
	m := Memory{Incarnation: c.incarnation, Counter: c.counter, TermEnd: c.termEnd, Lock: c.lock.cert, Prepared: c.prepared}
	for _, b := range c.tree.stranded {
		m.Blocks = append(m.Blocks, b.block)
	}
	for _, n := range c.tree.order {
		if n.stored {
			m.Blocks = append(m.Blocks, n.Block)
		}
	}
	return m
}

// settle draws every conclusion that the tree allows.
func (c *Core[S]) settle() {
	for c.tree.changed || c.ripe {
		if !c.tree.changed {
			c.countAll()
			continue
		}
		c.tree.changed = false
		c.trace()
		if n := c.tree.nodes[c.target.hash]; n != nil && n.checked {
			c.finalize(n, c.target.cert)
			continue
		}
		if n := c.tree.nodes[c.stage.hash]; n != nil && n.checked {
			c.finalize(n, c.stage.cert)
			continue
		}
		if c.countAll(); c.ripe {
			continue
		}
		for _, n := range c.tree.order {
			if n.checked {
				c.prepare(n)
				c.commit(n)
			}
		}
	}
	c.fetch()
}

func (c *Core[S]) store(r *pb.Record) { c.out.Store = append(c.out.Store, r) }

func (c *Core[S]) send(to []ident.Member, m *pb.PeerMessage) {
	c.out.Send = append(c.out.Send, Message{to, m})
}

func (c *Core[S]) promise(to []ident.Member, m *pb.PeerMessage) {
	c.out.Promises = append(c.out.Promises, Message{to, m})
}

func (c *Core[S]) blame(member ident.Member, err error) {
	c.out.Offences = append(c.out.Offences, Offence{member, err})
}

func voteMessage(v *pb.Vote) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Vote{Vote: v}}
}

func blockMessage(b *pb.Block) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Block{Block: b}}
}

func certificateMessage(c *pb.Certificate) *pb.PeerMessage {
	return &pb.PeerMessage{Kind: &pb.PeerMessage_Certificate{Certificate: c}}
}
