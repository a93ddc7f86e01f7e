package catchup

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// transfer is the state of catching up by pieces.
type transfer struct {
	head      durable.Head // without its view
	assembler *merkle.Assembler
	parts     []*part // taken from the assembler and not yet held, oldest first
	greeted   bool    // every peer has been asked for the first piece, which pins the view
	building  bool
	retry     time.Time // after building failed
}

// part is a piece that is being fetched.
type part struct {
	want    *merkle.Want
	request []byte
	open    int       // requests for it
	asked   time.Time // of the first
	held    bool
}

// hedgeAt returns when one more peer may be asked. It counts from the first
// request, or two liars could pass a piece back and forth for ever.
func (w *part) hedgeAt() time.Time { return w.asked.Add(time.Duration(w.open) * hedgeAfter) }

func newTransfer(target, have durable.Head) *transfer {
	var base merkle.Tree
	if have.View != nil {
		base = have.View.Tree()
	}
	return &transfer{head: target, assembler: merkle.NewAssembler(target.Header.Root, base)}
}

// take starts on one more piece, if any is known to be missing.
func (t *transfer) take(now time.Time) *part {
	w := t.assembler.Next()
	if w == nil {
		return nil
	}
	t.parts = append(t.parts, &part{want: w, request: w.Request(), asked: now})
	return t.parts[len(t.parts)-1]
}

// next chooses what to ask a peer for: a piece that nobody is working on, or else,
// if the peer was idle, one that another is slow with.
func (t *transfer) next(now time.Time, p *peer, idle bool) *part {
	if i := slices.IndexFunc(t.parts, func(w *part) bool { return w.open == 0 }); i >= 0 {
		return t.parts[i]
	}
	if w := t.take(now); w != nil || !idle {
		return w
	}
	for _, w := range t.parts {
		if !now.Before(w.hedgeAt().Add(p.slack)) && !slices.ContainsFunc(p.open, func(r *request) bool { return r.part == w }) {
			return w
		}
	}
	return nil
}

func (f *Follower) fetchPieces(now time.Time, have durable.Head) {
	t := f.transfer
	if len(t.parts) == 0 && t.take(now) == nil {
		f.build(now, have)
		return
	}
	for _, p := range f.peers {
		if !t.greeted && !p.shunned.After(now) {
			f.askPiece(now, p, t.parts[0])
		}
		if at := f.turnAt(p); at.After(now) {
			f.wakeAt(now, at)
			continue
		}
		idle := len(p.open) == 0
		for len(p.open) < p.window.pieces() && !p.readyAt(now).After(now) {
			w := t.next(now, p, idle)
			if w == nil {
				break
			}
			f.askPiece(now, p, w)
		}
	}
	t.greeted = true
	for _, w := range t.parts {
		f.wakeAt(now, w.hedgeAt())
	}
}

func (f *Follower) askPiece(now time.Time, p *peer, w *part) {
	h := &f.transfer.head.Header
	w.open++
	piece := &pb.PieceRequest{Root: h.Root[:], Part: w.request}
	f.ask(now, p, durable.Place{Epoch: h.Epoch, Height: h.Height}, &request{part: w}, &pb.CatchupRequest{Kind: &pb.CatchupRequest_Piece{Piece: piece}})
}

func (f *Follower) receivePiece(p *peer, r *request, piece []byte) {
	t, w := f.transfer, r.part
	if w.held {
		p.close(r)
		return
	}
	f.out.Jobs = append(f.out.Jobs, func() Result {
		lie := t.assembler.Add(w.want, piece)
		return Result{func(f *Follower, now time.Time) {
			p.close(r)
			if lie != nil {
				f.blame(now, p, lie)
				return
			}
			w.held = true
			t.parts = slices.DeleteFunc(t.parts, func(w *part) bool { return w.held })
			if f.transfer == t {
				f.gained, p.lacked = now, false
			}
		}}
	})
}

// build turns the finished tree into a view.
func (f *Follower) build(now time.Time, have durable.Head) {
	t := f.transfer
	if have.View == nil { // The caller's own view will spare it decoding the plan.
		f.gained = now
		return
	}
	if t.building || now.Before(t.retry) {
		f.wakeAt(now, t.retry)
		return
	}
	t.building = true
	head, derive := t.head, !f.SkipLinks
	f.out.Jobs = append(f.out.Jobs, func() Result {
		tree, _ := t.assembler.Tree() // Every want has been met.
		var err error
		if head.View, err = view.FromTree(tree, head.Header.Version(), head.Header.Time, have.View); err == nil && derive {
			head.View.DeriveLinks()
		}
		return Result{func(f *Follower, now time.Time) {
			t.building = false
			switch {
			case f.transfer != t:
			case err != nil:
				f.failure, t.retry = err, now.Add(minStall)
			default:
				f.reached = &Advance{Head: head}
			}
		}}
	})
}
