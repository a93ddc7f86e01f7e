package catchup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Replaying a byte of blocks costs several times as much as fetching a byte of
// the view, so blocks are taken only up to this share of the view's size.
const (
	backlogShare = 4
	minBacklog   = 4 << 20
)

func backlogLimit(t merkle.Tree) int64 { return max(minBacklog, t.Size()/backlogShare) }

// runs is the state of catching up by blocks.
type runs struct {
	asked    time.Time // when the newest request went out, or zero after an answer
	wanted   uint64    // the target's height at that time
	offers   []*offer  // answers that wait to be checked, at most one from each peer
	applying *offer
	holdout  holdout
	failed   bool // certified blocks did not replay, so only pieces can help
}

type offer struct {
	from    *peer
	request *request
	run     *pb.CertifiedRun
	end     cert.Header // as claimed
	took    time.Duration
}

// above returns those of the blocks that are above a height, given the last one's.
func above(blocks []*pb.Block, last, height uint64) []*pb.Block {
	return blocks[len(blocks)-int(min(last-height, uint64(len(blocks)))):]
}

var errTooLarge = errors.New("the run is too large")

func tooLarge(run *pb.CertifiedRun) bool {
	return run.SizeVT() > MaxReply || len(run.Blocks) > MaxRunBlocks
}

// EndOf returns the header that a run claims to end in, unless the run is malformed or too large.
func EndOf(run *pb.CertifiedRun) (cert.Header, error) {
	if tooLarge(run) {
		return cert.Header{}, errTooLarge
	}
	return cert.ParseHeader(run.Certificate.GetHeader())
}

// Replay checks a run that ends above have, and applies those of its blocks that do. Each makes it give
// the view after each block. A failure is one that the sender cannot be blamed for.
func Replay(roster *cert.Roster, have durable.Head, run *pb.CertifiedRun, each bool) (_ *Advance, lie, failure error) {
	end, lie := roster.VerifyCommit(run.Certificate)
	if lie != nil {
		return nil, lie, nil
	}
	blocks, lie := checkBlocks(&have.Header, above(run.Blocks, end.Height, have.Header.Height), &end)
	if lie != nil {
		return nil, lie, nil
	}
	a := &Advance{Blocks: blocks, Head: durable.Head{Header: end, Certificate: cert.Bare(run.Certificate)}}
	switch {
	case have.View == nil:
	case each:
		a.Head.View, a.Views, failure = replayEach(have.View, blocks)
	default:
		a.Head.View, failure = view.Replay(have.View, blocks)
	}
	return a, nil, failure
}

func (f *Follower) receiveRun(now time.Time, p *peer, r *request, part *pb.CertifiedRun) {
	p.stretch, p.lacked = stretch{}, false
	if tooLarge(part) {
		p.close(r)
		f.blame(now, p, errTooLarge)
		return
	}
	run := &pb.CertifiedRun{Blocks: slices.Concat(r.earlier.blocks, part.Blocks), Certificate: part.Certificate}
	if len(run.Blocks) > MaxRunBlocks {
		p.lacks(now, r, gone)
		return
	}
	if run.Certificate == nil && len(part.Blocks) > 0 {
		p.extend(now, r, part.Blocks)
		return
	}
	end, err := cert.ParseHeader(run.Certificate.GetHeader())
	if err != nil {
		p.close(r)
		f.blame(now, p, err)
		return
	}
	f.runs.offers = append(f.runs.offers, &offer{p, r, run, end, now.Sub(r.sent)})
}

func (f *Follower) fetchRuns(now time.Time, have durable.Head) {
	s := &f.runs
	for s.applying == nil && len(s.offers) > 0 {
		o := s.offers[0]
		s.offers = s.offers[1:]
		switch o.from.close(o.request); {
		case o.request.earlier.after > f.have.Height: // It follows a run that turned out false.
		case o.end.Height > f.have.Height:
			f.applyRun(o, have)
		default:
			o.from.delay += o.took + hedgeAfter
		}
	}
	after := f.have.Height
	if s.applying != nil { // The next run travels while this one is replayed.
		after = s.applying.end.Height
		if after >= f.target.Header.Height || slices.ContainsFunc(s.offers, func(o *offer) bool { return o.end.Height > after }) {
			return
		}
	}
	waiting := false
	for _, p := range f.peers {
		if p.stretch.after != after {
			p.stretch = stretch{}
		}
		begun := p.stretch.blocks != nil
		if begun && p.idle(now) {
			f.askRun(now, p, after, have)
		}
		waiting = waiting || begun || len(p.open) > 0 && p.open[0].sent.Equal(s.asked)
	}
	if hedge := s.asked.Add(hedgeAfter); waiting && now.Before(hedge) {
		f.wakeAt(now, hedge)
		return
	}
	var best *peer
	for _, p := range f.peers {
		early := waiting && now.Before(s.asked.Add(hedgeAfter+p.slack))
		if p.idle(now) && !early && (best == nil || p.delay < best.delay) {
			best = p
		}
	}
	if best == nil {
		return
	}
	f.askRun(now, best, after, have)
	s.asked, s.wanted = now, f.target.Header.Height
	f.wakeAt(now, now.Add(hedgeAfter))
}

// askRun asks a peer for the blocks after a height, and after those that the peer has sent since.
func (f *Follower) askRun(now time.Time, p *peer, after uint64, have durable.Head) {
	run, room := &pb.RunRequest{InParts: true, Size: uint64(p.window.bytes)}, MaxStretch
	if !f.PreferBlocks {
		if run.Limit = keptBytes; have.View != nil {
			run.Limit = uint64(backlogLimit(have.View.Tree()))
		}
		room = min(room, int(run.Limit))
	}
	p.stretch.after = after
	at := durable.Place{Epoch: f.have.Epoch, Height: after + uint64(len(p.stretch.blocks))}
	f.ask(now, p, at, &request{earlier: p.stretch, room: room, size: p.window.bytes}, &pb.CatchupRequest{Kind: &pb.CatchupRequest_Run{Run: run}})
}

func (f *Follower) applyRun(o *offer, have durable.Head) {
	f.runs.applying, f.runs.asked = o, time.Time{}
	roster, each := f.roster, f.EachView
	f.out.Jobs = append(f.out.Jobs, func() Result {
		advance, lie, failure := Replay(roster, have, o.run, each)
		return Result{func(f *Follower, now time.Time) {
			if lie != nil {
				f.blame(now, o.from, lie)
			}
			if f.runs.applying != o {
				return
			}
			f.runs.applying = nil
			switch {
			case failure != nil:
				f.refuseRun(now, failure)
			case lie == nil:
				f.acceptRun(now, o, advance)
			}
		}}
	})
}

// refuseRun deals with certified blocks that do not replay, as those of a later release may not. A patient
// follower waits for its upgrade, for as long as the peers hold the blocks.
func (f *Follower) refuseRun(now time.Time, failure error) {
	f.runs.failed, f.failure = f.Patience == 0, failure
	for _, p := range f.peers {
		p.rest = now.Add(minStall)
	}
}

func replayEach(v *view.View, blocks []*pb.Block) (last *view.View, views []*view.View, err error) {
	for i := range blocks {
		if v, err = view.Replay(v, blocks[i:i+1]); err != nil {
			return nil, nil, err
		}
		views = append(views, v)
	}
	return v, views, nil
}

// acceptRun takes a run that has replayed. One peer's runs do not undo the others' word that they lacked the
// blocks: a trickle, which is slower than the log grows, would then hold the follower for ever.
func (f *Follower) acceptRun(now time.Time, o *offer, advance *Advance) {
	level := o.end.Height >= f.runs.wanted
	f.reached, f.gained = advance, now
	f.credit(now, time.Duration(o.end.Time-f.have.Time)*time.Microsecond)
	for _, p := range f.peers {
		p.saysGone, p.lacked = false, p.lacked && !level
	}
	if level || (&pb.CertifiedRun{Blocks: advance.Blocks}).SizeVT() >= o.request.size/2 {
		o.from.delay = o.took
	} else { // It lags, or it trickles.
		o.from.delay += o.took + hedgeAfter
	}
}

// checkBlocks checks that blocks lead from one header to another. It returns them without whatever else the
// sender attached.
func checkBlocks(from *cert.Header, blocks []*pb.Block, to *cert.Header) ([]*pb.Block, error) {
	checked, headers, flaws := make([]*pb.Block, len(blocks)), make([]cert.Header, len(blocks)), make([]error, len(blocks))
	parent := from.Hash()
	for i, b := range blocks {
		h, err := cert.ParseHeader(b.GetHeader())
		if err != nil {
			return nil, err
		}
		if h.Parent != parent {
			return nil, fmt.Errorf("block %d does not follow the one before it", h.Height)
		}
		headers[i], parent = h, ident.Sum(b.Header)
		checked[i] = &pb.Block{Header: b.Header, Entries: b.Entries, Opening: b.Opening}
	}
	if parent != to.Hash() {
		return nil, errors.New("the certificate is not for the last block")
	}
	cores.Fill(len(checked), func(i int) { flaws[i] = durable.CheckBody(checked[i], &headers[i]) })
	if err := cmp.Or(flaws...); err != nil {
		return nil, err
	}
	return checked, nil
}
