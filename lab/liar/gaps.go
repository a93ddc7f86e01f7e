package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// gapsCount is as many of one owner's batches as a controller holds.
	gapsCount = 2 * lanes.WindowBatches
	gapsEvery = 500 * time.Millisecond
)

// gaps fills its lane's window with batches that follow nothing, other ones at each honest controller, and
// the liars ack them all. No cut can name them. The aim is that the voters time them all the same, or
// spend their memory and bandwidth on them.
type gaps struct {
	deaf
	next time.Time
}

func (a *gaps) speak(s *scene) {
	if len(s.lane.branch) == 0 || !s.every(gapsEvery, &a.next) {
		return
	}
	count, b := gapsCount, s.signBatch(s.view)
	if s.Gentle {
		count = gentleCount
	}
	for _, m := range s.honest() {
		var ids []lanes.ID
		for range count {
			after := s.lane.branch[0]
			after.Count += 1 + s.rand.Uint64N(lanes.WindowBatches-1)
			after.Link[s.rand.IntN(len(after.Link))] ^= byte(1 + s.rand.IntN(255))
			ids = append(ids, s.place([]ident.Member{m}, after, b))
		}
		s.ack(ids...)
	}
	s.acted(workload.Gaps, "batch")
}
