package liar

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/workload"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// shuffle, as leader, saves up batches until it has two of one lane, and then names them last first.
type shuffle struct {
	ghostwriter
	saved  []*pb.CutBatch
	length evidence.Work
}

func (a *shuffle) speak(s *scene) {
	cuts := a.take(s)
	if !a.writing(s) {
		a.saved, a.length = nil, 0
	}
	for _, cut := range cuts {
		if a.length+cut.Length > lanes.BlockLength {
			a.name(s, cut.Wire.Time)
		}
		a.saved, a.length = append(a.saved, cut.Wire.Batches...), a.length+cut.Length
		owners := map[uint32]bool{}
		for _, b := range a.saved {
			owners[b.Owner] = true
		}
		if len(owners) < len(a.saved) {
			a.name(s, cut.Wire.Time)
			s.acted(workload.Shuffle, "cut")
		} else {
			s.sendTo(s.others(), a.write(s, cut.Wire.Time, nil))
		}
	}
}

func (a *shuffle) name(s *scene, time int64) {
	slices.Reverse(a.saved)
	s.sendTo(s.others(), a.write(s, time, a.saved))
	a.saved, a.length = nil, 0
}
