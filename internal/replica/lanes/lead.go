package lanes

import (
	"cmp"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// leader is the state of the controller that leads the term.
type leader struct {
	// last is its newest cut, or nil, and at is when it signed that.
	last *Cut
	at   time.Duration
	// ripe is at least the length that has fallen due and can be named.
	ripe evidence.Work
	// resigned is set once it will sign no more.
	resigned bool
}

// Opening is what a term's first cut follows.
type Opening struct {
	Handovers []*pb.Vote
	// Lock is nil for the epoch's anchor. Block and Height name the locked block.
	Lock   *pb.Certificate
	Block  ident.Hash
	Height uint64
	// Time is the cut's own.
	Time int64
}

// Open signs the term's first cut. It is empty, so that nothing delays its certificate.
func (t *Term[P]) Open(now time.Duration, o Opening) {
	t.now = now
	t.sign(&pb.Cut{Handovers: o.Handovers, Lock: o.Lock, Height: o.Height + 1, Parent: o.Block[:], Time: o.Time}, make([]Position, len(t.lanes)), nil)
	t.lead.at -= t.limits.Interval
}

// Resign stops the controller from signing cuts in this term.
func (t *Term[P]) Resign() { t.lead.resigned = true }

// propose is the leader's whole duty: name what is due within an interval, or at once if it fills a block.
func (t *Term[P]) propose() {
	for l := &t.lead; l.last != nil && !l.resigned && l.last.Wire.Height < max(t.cuts.certified, t.cuts.opening.height())+t.limits.horizon; {
		idle := t.reached(l.at+t.limits.Pulse) && !t.awaitsQuorum()
		timely := l.ripe > 0 && t.reached(t.nextCut())
		if !idle && !timely && l.ripe <= BlockLength {
			return
		}
		d := t.pick()
		length, full := d.length, d.full
		if !full {
			if l.ripe = length; !idle && (!timely || length == 0) {
				continue
			}
			l.ripe = 0
		}
		last := l.last
		t.sign(&pb.Cut{Height: last.Wire.Height + 1, Parent: last.Hash[:], Time: t.config.Host.Date(last.Wire.Time), Batches: d.batches}, last.To, d.enclosed)
		if full {
			l.ripe = BlockLength + 1
		}
	}
}

// awaitsQuorum reports whether the last cut has no certificate, and too few vote to make one. Each empty cut
// after it would be one more block for the quorum to certify on its return, ahead of any report.
func (t *Term[P]) awaitsQuorum() bool {
	return t.lead.last.Wire.Height > t.cuts.certified && !t.config.Host.Quorate()
}

// draft is a cut in the making.
type draft struct {
	batches  []*pb.CutBatch
	enclosed []*pb.LaneBatch
	length   evidence.Work
	// full is set if the next due batch did not fit.
	full bool
	to   []Position
}

func (d *draft) add(lane int, id *ID, to Position) {
	d.batches = append(d.batches, &pb.CutBatch{Owner: uint32(id.Owner), Length: uint32(id.Length), Digest: id.Digest[:]})
	d.length, d.to[lane] = d.length+id.Length, to
}

// pick takes due batches, oldest first, until there is none or the next does not fit.
func (t *Term[P]) pick() *draft {
	d, next := &draft{to: slices.Clone(t.lead.last.To)}, make([]*batch[P], len(t.lanes))
	for i := range next {
		next[i] = t.lanes[i].next(&d.to[i])
	}
	for oldest := slices.MinFunc(next, byAge); oldest != nil; oldest = slices.MinFunc(next, byAge) {
		if d.full = d.length+oldest.Length > BlockLength; d.full {
			return d
		}
		i := slices.Index(next, oldest)
		d.add(i, &oldest.ID, oldest.to)
		next[i] = t.lanes[i].next(&oldest.to)
	}
	t.enclose(d)
	return d
}

func byAge[P any](a, b *batch[P]) int {
	due := func(b *batch[P]) time.Duration {
		if b == nil {
			return Never
		}
		return b.dueAt
	}
	return cmp.Compare(due(a), due(b))
}

// sign completes a cut, and sends it without waiting for a tick.
func (t *Term[P]) sign(wire *pb.Cut, from []Position, enclosed []*pb.LaneBatch) {
	wire.Epoch, wire.Term, wire.Stamp, wire.From = t.epoch(), t.config.Term, t.config.Host.Stamp(), WirePositions(from)
	signed := SignCut(t.config.Signer, wire)
	signed.Enclosed = enclosed
	cut, err := ParseCut(t.config.Roster, signed.Cut)
	if err != nil {
		panic("lanes: its own cut is invalid: " + err.Error())
	}
	c := &heldCut[P]{Cut: cut, signed: signed}
	t.lead.last, t.lead.at, t.acks.due = cut, t.now, t.now
	t.cuts.keep(c)
	t.admit(c)
}
