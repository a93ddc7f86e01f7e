package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// burst returns a world in which the servers hold 9 MiB of blocks that one certificate made final.
func burst(t *testing.T) *world {
	h := &history{Chain: chain.New(64, 1)}
	h.founding = h.Head
	var blocks []*pb.Block
	for size := 0; size < 9<<20; size += blocks[len(blocks)-1].SizeVT() {
		h.steps = append(h.steps, h.Next(48, 300))
		blocks = append(blocks, h.steps[len(h.steps)-1].Block)
	}
	w := h.world(t, 0, 0)
	w.height = len(blocks)
	w.follower.PreferBlocks, w.follower.Patience = true, time.Minute
	kept := Keep(h.Head.Finals(blocks))
	for id, s := range w.servers {
		s.Add(w.now, nil, h.Head)
		w.lies[id] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			run := RunAfter(durable.Place{Epoch: r.Epoch, Height: r.Height}, slices.Values(kept[r.Height:]))
			if !run.Answers(r.GetRun()) {
				return truth, 0
			}
			if run.Answers(nil) != (int(r.Height)+len(run) == len(kept)) {
				t.Error("a follower that does not take parts would be sent one")
			}
			return run.Reply(r.Id), 0
		}
	}
	return w
}

func TestBlocksThatOneCertificateMadeFinalComeInParts(t *testing.T) {
	w := burst(t)
	honest := w.lies[2]
	w.lies[2] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
		reply, _ := honest(r, truth)
		if run := reply.GetRun(); run != nil && r.Height == 0 {
			run.Blocks[1].Entries = run.Blocks[1].Entries[1:]
		}
		return reply, -oneWay
	}
	if w.catchUp(2 * time.Second); w.transfers > 0 || len(w.blamed) != 1 || !w.blamed[2] {
		t.Errorf("it leapt %d times, and blamed %v", w.transfers, w.blamed)
	}
}

func TestAPeersUnprovenBlocksAreBounded(t *testing.T) {
	w, junk := behind(t), []*pb.Block{{Entries: make([][]byte, 1<<20)}}
	p, now := newPeer(2, "", false), w.now
	for range 3 {
		if p.extend(now, &request{earlier: p.stretch, room: MaxStretch}, junk); p.saysGone {
			return
		}
	}
	t.Errorf("it holds %d blocks of a million entries", len(p.stretch.blocks))
}

func TestATrickleDoesNotOutweighThePeersThatLackTheBlocks(t *testing.T) {
	for name, c := range map[string]struct {
		everyBlock       bool
		patience, within time.Duration
	}{
		"a controller": {within: 1500 * time.Millisecond},
		"a local copy": {everyBlock: true, within: 4 * time.Second},
		"an archive":   {everyBlock: true, patience: 3 * time.Second, within: 7 * time.Second},
	} {
		for liar := range behind(t).servers {
			w := newWorld(t, loaded+100, loaded+100)
			w.have, w.storm = w.head(loaded), true
			w.follower.PreferBlocks, w.follower.Patience = c.everyBlock, c.patience
			w.lies[liar] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
				if r.GetRun() == nil || truth.GetLack() != gone {
					return truth, 0
				}
				next := w.steps[r.Height]
				return Run(Keep(next.Head.Finals([]*pb.Block{next.Block}))).Reply(r.Id), hedgeAfter - 3*oneWay
			}
			t.Run(name, func(t *testing.T) {
				w.t = t
				w.catchUp(c.within)
			})
		}
	}
}

func TestAQuickRunNowAndThenBuysATrickleLittleTime(t *testing.T) {
	w := newWorld(t, loaded+100, loaded+100)
	w.storm, w.follower.PreferBlocks, w.follower.Patience = true, true, 2*time.Second
	quiet, sizes := w.now.Add(1400*time.Millisecond), []int{1, loaded - 1} // The second is a full run.
	w.lies[2] = func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
		if r.GetRun() == nil || w.now.Before(quiet) || len(sizes) == 0 {
			return lack(r, notYet), 0
		}
		var blocks []*pb.Block
		for _, s := range w.steps[r.Height:][:sizes[0]] {
			blocks = append(blocks, s.Block)
		}
		sizes = sizes[1:]
		return Run(Keep(w.head(int(r.Height) + len(blocks)).Finals(blocks))).Reply(r.Id), -oneWay
	}
	if w.catchUp(3 * time.Second); w.transfers != 1 || len(sizes) > 0 {
		t.Errorf("it leapt %d times, with %d of the liar's runs left", w.transfers, len(sizes))
	}
}

func TestTheNextRunTravelsWhileOneIsReplayed(t *testing.T) {
	const runs, length, step = 10, 10, 50 * time.Millisecond
	w := newWorld(t, loaded, loaded+runs*length)
	w.have, w.work = w.head(loaded), step
	for id := range w.servers {
		w.lies[id] = func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
			var blocks []*pb.Block
			for _, s := range w.steps[r.Height:][:length] {
				blocks = append(blocks, s.Block)
			}
			return Run(Keep(w.head(int(r.Height) + length).Finals(blocks))).Reply(r.Id), step - 2*oneWay
		}
	}
	if w.catchUp((runs + 2) * step); w.lied != runs || len(w.blamed) > 0 {
		t.Errorf("it asked %d times for %d runs, and blamed %v", w.lied, runs, w.blamed)
	}
}
