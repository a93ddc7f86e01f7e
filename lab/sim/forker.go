package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// runawayLength is more blocks than a voter keeps votes for.
const runawayLength = 530

// forker is a faulty leader that goes back a few blocks and builds a rival branch there, valid in all
// but its place. It does so as it opens its term, to undo what earlier terms locked, or in mid-term.
// Now and then it runs far ahead instead, or names a batch that its owner never sent.
type forker struct {
	replica.Machine
	node  *Node
	acted func(string)

	roster *cert.Roster
	// cuts are its replica's in this term.
	cuts []*lanes.Cut
	// tip is the newest cut of this term's branch, once there is one.
	tip *lanes.Cut
	out []replica.Envelope
}

// Step keeps the branch from the replica, which would prove the lie itself.
func (a *forker) Step(now time.Time, event replica.Event) {
	if r, _ := event.(replica.Received); a.tip == nil || KindOf(r.Message) != Cuts || r.Message.GetLane().Term != a.tip.Wire.Term {
		a.Machine.Step(now, event)
	}
}

func (a *forker) Flush(now time.Time) replica.Effects {
	effects := a.Machine.Flush(now)
	if roster := effects.Status.Lineage.Roster(); roster != a.roster {
		a.roster, a.cuts, a.tip = roster, nil, nil
	}
	for _, e := range effects.Send {
		cut, err := lanes.ParseCut(a.roster, e.Message.GetLane().GetCut().GetCut())
		switch {
		case err != nil || a.roster.Leader(cut.Wire.Term) != a.node.Signer.ID:
			a.out = append(a.out, e)
		case len(a.cuts) == 0 || cutMark(cut.Wire).After(cutMark(a.cuts[len(a.cuts)-1].Wire)):
			a.propose(e, cut)
		case a.tip == nil:
			a.out = append(a.out, e)
		}
	}
	effects.Send, a.out = a.out, nil
	return effects
}

func (a *forker) propose(e replica.Envelope, cut *lanes.Cut) {
	w := a.node.world
	if cut.Opens() {
		a.cuts, a.tip = nil, nil
	}
	a.cuts = append(a.cuts, cut)
	switch {
	case a.tip != nil:
		a.extend(e.To, cut.Wire.Time)
	case cut.Opens() && w.oneIn(2):
		a.offer(e.To, a.spoil(proto.CloneOf(cut.Wire)))
		a.acted("fork at the opening")
	case w.oneIn(12):
		a.out, a.tip = append(a.out, e), cut
		a.ghostBatch(e.To, pick(w, a.roster.Members).ID)
	case w.oneIn(40):
		a.out = append(a.out, e)
		split := w.Rand.IntN(len(e.To))
		for i, to := range [][]ident.Member{e.To[:split], e.To[split:]} {
			for a.tip = cut; a.tip.Wire.Height < cut.Wire.Height+runawayLength; {
				a.extend(to, cut.Wire.Time+int64(i))
			}
		}
		a.acted("runaway")
	case w.oneIn(6):
		// Some get the true cut, and all get a branch that starts a little below it and ends above it.
		e.To = e.To[:w.Rand.IntN(len(e.To)+1)]
		a.out, a.tip = append(a.out, e), a.cuts[max(len(a.cuts)-2-w.Rand.IntN(3), 0)]
		for hidden := w.oneIn(2); a.tip.Wire.Height <= cut.Wire.Height; {
			if hidden && a.tip.Wire.Height < cut.Wire.Height {
				a.extend(nil, cut.Wire.Time+1)
			} else {
				a.extend(a.others(), cut.Wire.Time+1)
			}
		}
		a.acted("fork in mid-term")
	default:
		a.out = append(a.out, e)
	}
}

// ghostBatch names a malformed batch in a member's lane. It may enclose that, under a seal of its own.
func (a *forker) ghostBatch(to []ident.Member, owner ident.Member) {
	w, signer := a.node.world, a.node.Signer
	b := signer.SignBatch(&pb.Batch{Root: make([]byte, len(ident.Hash{})), Entries: [][]byte{{0}}}, nil)
	b.Member = uint32(owner)
	digest := lanes.Digest(b, lanes.MinLength)
	a.extend(to, 0, &pb.CutBatch{Owner: b.Member, Length: uint32(lanes.MinLength), Digest: digest[:]})
	if sent := a.out[len(a.out)-1].Message.GetLane(); !w.oneIn(3) {
		id := a.tip.Batches[0]
		sent.GetCut().Enclosed = []*pb.LaneBatch{{Id: id.Append(nil), Batch: b, Seal: lanes.Seal(signer, sent.Epoch, sent.Term, id)}}
	}
	a.acted("a batch that was never sent")
}

func (a *forker) others() (list []ident.Member) {
	for _, m := range a.roster.Members {
		if m.ID != a.node.Signer.ID {
			list = append(list, m.ID)
		}
	}
	return list
}

// extend adds a cut to the branch, and sends it.
func (a *forker) extend(to []ident.Member, time int64, batches ...*pb.CutBatch) {
	a.offer(to, childOf(a.tip, time, batches...))
}

func (a *forker) offer(to []ident.Member, c *pb.Cut) {
	m := signedCut(a.node.Signer, c)
	if cut, err := lanes.ParseCut(a.roster, m.GetLane().GetCut().Cut); err == nil {
		a.tip = cut
	}
	a.out = append(a.out, replica.Envelope{To: to, Message: m})
}

// spoil has an opening follow an older block. It leaves the lock and the
// handovers that show this, or drops or alters them.
func (a *forker) spoil(c *pb.Cut) *pb.Cut {
	w := a.node.world
	// A voter's newest final block is as far back as it can be led.
	head := pick(w, w.Nodes).Head
	if head.Certificate == nil || head.Header.Epoch != c.Epoch {
		return c
	}
	older, h := head.Certificate, head.Header
	hash := h.Hash()
	if c.Height, c.Parent = h.Height+1, hash[:]; w.oneIn(2) {
		c.Lock = older
	}
	switch w.Rand.IntN(4) {
	case 0:
		c.Handovers = append(c.Handovers[:1], slices.DeleteFunc(c.Handovers[1:], func(v *pb.Vote) bool { return v.Height > h.Height })...)
	case 1:
		for _, v := range c.Handovers {
			v.LockTerm, v.Height, v.Block = h.Term, h.Height, hash[:]
		}
	}
	return c
}
