package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Replays are slow, so most requests are for what follows a run that is not checked yet. Members 2 and 3 lie, and 4 and 5 lag.
func TestRunsFetchedAheadSurviveLiarsAndLaggards(t *testing.T) {
	const blocks, length, work = 120, 10, 150 * time.Millisecond
	for seed := range uint64(60) {
		w := newWorld(t, loaded, loaded+blocks)
		w.have, w.work, w.rng, w.follower.PreferBlocks = w.head(loaded), work, rand.New(rand.NewPCG(seed, 2)), seed%2 == 0
		for id := range w.servers {
			newest := w.height
			if id == 4 || id == 5 {
				newest -= w.rng.IntN(blocks)
			}
			w.lies[id] = func(r *pb.CatchupRequest, _ *pb.CatchupReply) (*pb.CatchupReply, time.Duration) {
				from, to, late := int(r.Height), int(r.Height)+length, time.Duration(w.rng.Int64N(int64(work)))
				if id <= 3 { // It leaves out the first block, or sends just one, or old ones too.
					from, to, late = from+[]int{1, 0, 0, 0, -3}[w.rng.IntN(5)], from+[]int{1, 1, 2, 5 * length}[w.rng.IntN(4)], -oneWay
				}
				var run []*pb.Block
				for to = min(to, newest); from < to; from++ {
					run = append(run, w.steps[from].Block)
				}
				if run == nil {
					return &pb.CatchupReply{Id: r.Id, Kind: &pb.CatchupReply_Lack{Lack: notYet}}, late
				}
				return Run(Keep(w.head(to).Finals(run))).Reply(r.Id), late
			}
		}
		w.catchUp(5 * blocks / length * work)
		delete(w.blamed, 2)
		if delete(w.blamed, 3); len(w.blamed) > 0 || w.transfers > 0 {
			t.Errorf("with seed %d it blamed %v, and leapt %d times", seed, w.blamed, w.transfers)
		}
	}
}
