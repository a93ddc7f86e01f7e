package catchup

import (
	"errors"
	"fmt"
	"slices"
	"time"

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

// EndOf returns the header that a run claims to end in, unless the run is malformed or too large.
func EndOf(run *pb.CertifiedRun) (cert.Header, error) {
	if run.SizeVT() > MaxReply || len(run.Blocks) > MaxRunBlocks {
		return cert.Header{}, errors.New("the run is too large")
	}
	return cert.ParseHeader(run.Certificate.GetHeader())
}

// Replay checks a run that ends above have, and applies those of its blocks that do. Each makes it give
// the view after each block. A failure is one that the sender cannot be blamed for.
func Replay(roster *cert.Roster, have durable.Head, run *pb.CertifiedRun, each bool) (_ *Advance, lie, failure error) {
	end, lie := EndOf(run)
	if lie == nil {
		run, lie = checkRun(roster, &have.Header, above(run.Blocks, end.Height, have.Header.Height), run.Certificate)
	}
	if lie != nil {
		return nil, lie, nil
	}
	a := &Advance{Blocks: run.Blocks, Head: durable.Head{Header: end, Certificate: run.Certificate}}
	if each {
		a.Head.View, a.Views, failure = replayEach(have.View, run.Blocks)
	} else {
		a.Head.View, failure = view.Replay(have.View, run.Blocks)
	}
	return a, nil, failure
}

func (f *Follower) receiveRun(now time.Time, p *peer, r *request, run *pb.CertifiedRun) {
	end, err := EndOf(run)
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
		if s.offers = s.offers[1:]; o.end.Height > f.have.Height {
			f.applyRun(o, have)
		} else {
			o.from.close(o.request)
			o.from.delay += o.took + hedgeAfter
		}
	}
	if s.applying != nil {
		return
	}
	waiting := slices.ContainsFunc(f.peers, func(p *peer) bool { return len(p.open) > 0 && p.open[0].sent.Equal(s.asked) })
	if hedge := s.asked.Add(hedgeAfter); waiting && now.Before(hedge) {
		f.wakeAt(now, hedge)
		return
	}
	var best *peer
	for _, p := range f.peers {
		if len(p.open) == 0 && !p.readyAt(now).After(now) && (best == nil || p.delay < best.delay) {
			best = p
		}
	}
	if best == nil {
		return
	}
	run := new(pb.RunRequest)
	if !f.PreferBlocks {
		run.Limit = uint64(backlogLimit(have.View.Tree()))
	}
	f.ask(now, best, &f.have, nil, &pb.CatchupRequest{Kind: &pb.CatchupRequest_Run{Run: run}})
	s.asked, s.wanted = now, f.target.Header.Height
	f.wakeAt(now, now.Add(hedgeAfter))
}

func (f *Follower) applyRun(o *offer, have durable.Head) {
	f.runs.applying = o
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
			o.from.close(o.request)
			f.runs.applying, f.runs.asked = nil, time.Time{}
			if failure != nil {
				f.refuseRun(now, failure)
			} else if lie == nil {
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

func (f *Follower) acceptRun(now time.Time, o *offer, advance *Advance) {
	f.reached = advance
	f.gained, f.runs.holdout = now, holdout{}
	for _, p := range f.peers {
		p.saysGone = false
	}
	if o.end.Height >= f.runs.wanted || (&pb.CertifiedRun{Blocks: advance.Blocks}).SizeVT() >= fullRun/2 {
		o.from.delay = o.took
	} else { // It lags, or it trickles.
		o.from.delay += o.took + hedgeAfter
	}
}

// checkRun checks that blocks lead from a header to the block that c makes final.
// It returns them without whatever else the sender attached.
func checkRun(roster *cert.Roster, from *cert.Header, blocks []*pb.Block, c *pb.Certificate) (*pb.CertifiedRun, error) {
	if _, err := roster.VerifyCommit(c); err != nil {
		return nil, err
	}
	checked := make([]*pb.Block, len(blocks))
	parent := from.Hash()
	for i, b := range blocks {
		h, err := cert.ParseHeader(b.GetHeader())
		if err != nil {
			return nil, err
		}
		if h.Parent != parent {
			return nil, fmt.Errorf("block %d does not follow the one before it", h.Height)
		}
		if err := durable.CheckBody(b, &h); err != nil {
			return nil, err
		}
		parent = ident.Sum(b.Header)
		checked[i] = &pb.Block{Header: b.Header, Entries: b.Entries, Opening: b.Opening}
	}
	if parent != ident.Sum(c.Header) {
		return nil, errors.New("the certificate is not for the last block")
	}
	return &pb.CertifiedRun{Blocks: checked, Certificate: cert.Bare(c)}, nil
}
