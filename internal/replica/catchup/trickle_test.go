package catchup

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A mirror is a second behind, and honest controllers keep only the newest blocks. A liar has them all, and sends them a
// quarter faster than new ones are made.
func TestALiarThatHoldsTheBlocksDelaysAMirrorNoMoreThanASilentOne(t *testing.T) {
	const behind, kept, run = int(time.Second / blockEvery), 10, 5
	h := &history{Chain: chain.New(4, 1)}
	h.founding = h.Head
	for range 10 * behind {
		h.steps = append(h.steps, h.Pause(blockEvery-2*time.Millisecond)) // The chain adds 2 ms itself.
	}
	catchUp := func(sends bool) time.Duration {
		w := h.world(t, behind, behind)
		w.storm = true
		w.follower.PreferBlocks, w.follower.Patience = true, time.Second
		for id := range w.servers {
			w.lies[id] = func(r *pb.CatchupRequest, truth *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
				switch {
				case r.GetRun() == nil || w.height-int(r.Height) <= kept:
					return truth, 0
				case id != 2:
					return lack(r, gone), 0
				case !sends:
					return nil, 0
				}
				var blocks []*pb.Block
				for _, s := range w.steps[r.Height:][:run] {
					blocks = append(blocks, s.Block)
				}
				return Run(Keep(w.head(int(r.Height) + run).Finals(blocks))).Reply(r.Id), (run-1)*blockEvery - 4*oneWay
			}
		}
		start := w.now
		w.catchUp(8 * time.Second)
		return w.now.Sub(start)
	}
	if trickling, silent := catchUp(true), catchUp(false); trickling > silent+run*blockEvery {
		t.Errorf("the mirror was behind for %v, and for %v with the liar silent", trickling, silent)
	}
}
