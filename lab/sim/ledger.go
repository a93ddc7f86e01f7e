package sim

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// ledger is the oracle's account of what one node must remember.
type ledger struct {
	// written and synced are the highest counters that the process has stored, and made durable.
	written, synced uint64
	// heard holds the newest stamp that the process has had from each peer.
	heard map[ident.Member]*pb.Stamp
	// sent is the stamp of the node's newest vote or handover, and proposed its newest term as leader.
	sent     *pb.Stamp
	proposed cert.Mark
	// spokeSinceBoot is set if sent is from after the machine last started.
	spokeSinceBoot bool
	// batch is the newest that the process has put in its lane.
	batch *sentBatch
	// shown is the newest version that the node has given readers from its present disk.
	shown cert.Header
	// claims has the highest place that each member, the node included, has told the process is on its disk.
	claims map[ident.Member]durable.Place
	// relapse is set if the process started from an old disk that does not show it.
	relapse *relapse
}

type relapse struct {
	incarnation uint64
	// plain is set if the machine has been up since a lost vote, and so needs no witness.
	plain bool
	// witnesses are the honest peers' processes that had heard a lost vote when this one started.
	witnesses map[*Node]*process
}

func (o *Oracle) ledger(n *Node) *ledger {
	if o.ledgers[n] == nil {
		o.ledgers[n] = new(ledger)
	}
	return o.ledgers[n]
}

// started checks that a disk which nobody has tampered with remembers all that its node has said.
func (o *Oracle) started(n *Node, state *durable.State) {
	l, memory := o.ledger(n), state.Memory
	l.written, l.synced, l.heard, l.relapse = memory.GetCounter(), memory.GetCounter(), map[ident.Member]*pb.Stamp{}, nil
	if l.batch, l.claims = nil, map[ident.Member]durable.Place{}; n.Faulty {
		return
	}
	if n.Forgetful {
		l.shown = cert.Header{}
	}
	if state.Head.Certificate != nil {
		o.agree(n, &state.Head.Header)
	}
	old := l.sent != nil && (l.sent.Incarnation != memory.GetIncarnation() && l.sent.Incarnation != memory.GetAlias() || l.sent.Counter > l.synced) || l.proposed.After(termOf(state))
	switch lost := memory.GetLost(); {
	case (old || lost != "") && !n.Forgetful:
		o.world.Fail("%v's sound disk has lost what it promised %s", n, lost)
	case old && lost == "" && o.ballots.spoken(n.Signer.ID, memory.GetIncarnation()):
		l.relapse = &relapse{memory.GetIncarnation(), l.spokeSinceBoot && l.sent.Incarnation == memory.GetIncarnation(), map[*Node]*process{}}
		for _, peer := range o.world.Nodes {
			if s := o.ledger(peer).heard[n.Signer.ID]; !peer.Faulty && peer.Running() && s.GetIncarnation() == memory.GetIncarnation() && s.GetCounter() > l.synced {
				l.relapse.witnesses[peer] = peer.process
			}
		}
	}
}

// termOf returns the epoch and term that a disk is in.
func termOf(state *durable.State) cert.Mark {
	at := cert.Mark{Epoch: state.Lineage.Roster().Epoch, Term: state.Prepared.GetTerm()}
	if lock, err := cert.ParseHeader(state.Lock.GetHeader()); err == nil {
		at.Term = max(at.Term, lock.Term)
	}
	if state.TermEnd != nil {
		at.Term = max(at.Term, state.TermEnd.Term+1)
	}
	return at
}

func (o *Oracle) stored(n *Node, records []*pb.Record) {
	l := o.ledger(n)
	for _, r := range records {
		l.written = max(l.written, r.GetVote().GetStamp().GetCounter())
		if b := r.GetBlock(); b != nil {
			o.ballots.add(b)
		}
		if m := r.GetMemory(); m.GetAlias() != 0 { // The two are held to each other's promises.
			o.ballots.promises[speaker{n.Signer.ID, m.Incarnation}] = o.ballots.promisesOf(speaker{n.Signer.ID, m.Alias})
		}
	}
}

// checkWatermark checks that a kill just after the sync would not make a sound disk look old.
func (o *Oracle) checkWatermark(n *Node, w *durable.Watermark) {
	if written := o.ledger(n).written; w != nil && !n.Forgetful && w.Synced > written {
		o.world.Fail("%v's watermark is at vote %d, and its disk has been given only %d", n, w.Synced, written)
	}
}

// checkpointed checks that a checkpoint, which replaces the log, keeps the newest block that the node
// voted to commit, if that may have been certified. Its voters may be all who hold it.
func (o *Oracle) checkpointed(n *Node, state *durable.State) {
	p := o.ballots.promises[speaker{n.Signer.ID, state.Memory.GetIncarnation()}]
	if p == nil || n.Forgetful || p.committedBlock.IsZero() || !o.couldCarry(motion{cert.Commit, p.committedBlock}) {
		return
	}
	h := o.ballots.blocks[p.committedBlock]
	kept := slices.ContainsFunc(state.Blocks, func(b *pb.Block) bool { return ident.Sum(b.Header) == p.committedBlock })
	if !kept && durable.Compare(h, &state.Head.Header) > 0 {
		o.world.Fail("%v's checkpoint drops block %d of epoch %d, which may be certified", n, h.Height, h.Epoch)
	}
}

// passesOn checks that what an honest node stores or sends has no part that the schema lacks. Nobody has signed that.
func (o *Oracle) passesOn(n *Node, m proto.Message) {
	eachPart(m, func(part protoreflect.Message) {
		if len(part.GetUnknown()) > 0 {
			o.world.Fail("%v passes on a padded %s", n, part.Descriptor().Name())
		}
	})
}

func (o *Oracle) synced(n *Node) { o.ledger(n).synced = o.ledger(n).written }

func (o *Oracle) delivered(n *Node, event replica.Event) {
	r, _ := event.(replica.Received)
	o.ledger(n).claim(r.From, r.Message.GetStored())
	stamp := stamped(r.Message).GetStamp()
	if stamp == nil || n.Status.Lineage.Roster().Member(r.From) == nil {
		return
	}
	heard := o.ledger(n).heard
	if old := heard[r.From]; old.GetIncarnation() != stamp.Incarnation || old.GetCounter() < stamp.Counter {
		heard[r.From] = stamp
	}
}

func (l *ledger) claim(from ident.Member, s *pb.Stored) {
	if at := (durable.Place{Epoch: s.GetEpoch(), Height: s.GetHeight()}); s != nil && at.Compare(l.claims[from]) >= 0 {
		l.claims[from] = at
	}
}

// checkBacked checks that a node and enough others to make a quorum have said that a version is on their disks.
func (o *Oracle) checkBacked(n *Node, does string, head *durable.Head, lineage *cert.Lineage) {
	l, at, disks := o.ledger(n), head.Place(), 0
	for _, claim := range l.claims {
		if claim.Compare(at) >= 0 {
			disks++
		}
	}
	if disks < min(quorumOf(lineage.Roster()), quorumOf(head.View.Plan().Roster())) || l.claims[n.Signer.ID].Compare(at) < 0 {
		o.world.Fail("%v %s at version %d, and knows of only %d disks that have it", n, does, head.Header.Version(), disks)
	}
}

// answersAfterReboot is the fewest peers that always include one of a quorum's other members, though f of those are bad.
func answersAfterReboot(roster *cert.Roster) int {
	sound := quorumOf(roster) - 1 - (roster.N()-1)/3
	return max(quorumOf(roster)-1, roster.N()-sound)
}

// checkStart checks that a mere restart needs nobody's word, and that nothing halts a node while the faults are few enough.
func (o *Oracle) checkStart(n *Node, s *replica.Status) {
	switch {
	case n.Faulty:
	case s.Unvouched && o.ledger(n).spokeSinceBoot && !n.Forgetful:
		o.world.Fail("%v waits as after a reboot, and has had none: %s", n, s.Why)
	case s.Phase == replica.Halted && n.Rules != 0 && n.Rules < o.world.Operators.rules:
	case s.Phase == replica.Halted && s.Lineage.Roster().Epoch != o.voided:
		o.world.Fail("%v halts: %s", n, s.Why)
	}
}

// relapsed reports whether a node speaks as an incarnation whose promises it has forgotten. That is
// excused, and makes the node faulty, only if its machine has started since, and its probe could be answered without asking a witness.
func (o *Oracle) relapsed(n *Node, incarnation uint64) bool {
	r := o.ledger(n).relapse
	if r == nil || r.incarnation != incarnation {
		return false
	}
	roster, witnesses := n.Status.Lineage.Roster(), 0
	for peer, p := range r.witnesses {
		if peer.process == p && roster.Member(peer.Signer.ID) != nil {
			witnesses++
		}
	}
	if r.plain {
		o.world.Fail("%v votes from an old disk, though its machine has been up since its lost votes", n)
	}
	if witnesses > roster.N()-1-answersAfterReboot(roster) {
		o.world.Fail("%v votes from an old disk, though %d honest peers hold its lost votes", n, witnesses)
	}
	o.world.log("%v's rollback goes unseen", n)
	n.Faulty = true
	o.Unseen++
	return true
}

// hear checks what an honest node sends, given its newest final block.
func (o *Oracle) hear(n *Node, e replica.Envelope, base *cert.Header) {
	m := e.Message
	l, v := o.ledger(n), stamped(m)
	l.claim(n.Signer.ID, m.GetStored())
	if lane := m.GetLane(); lane != nil {
		o.hearLane(n, lane, len(e.To) > 1)
	}
	if v == nil || n.Faulty || o.relapsed(n, v.Stamp.Incarnation) {
		return
	}
	if v.Stamp.Counter > l.synced {
		o.world.Fail("%v sends %s before it is on disk", n, Describe(m))
	}
	if v.Kind != cert.Handover {
		o.once(n, utterance{speaker{n.Signer.ID, v.Stamp.Incarnation}, v.Kind, markOf(v)}, ident.Hash(v.Block))
		o.ballots.count(v)
	}
	if l.sent.GetIncarnation() == v.Stamp.Incarnation && l.sent.GetCounter() >= v.Stamp.Counter {
		return
	}
	if l.sent != nil && l.sent.Incarnation != v.Stamp.Incarnation {
		o.Rejoins++
	}
	// A handover does not show that the cluster takes the incarnation for the node's own.
	l.sent, n.Forgetful = v.Stamp, n.Forgetful && v.Kind == cert.Handover
	l.spokeSinceBoot = true
	o.checkVote(n, v, base)
}
