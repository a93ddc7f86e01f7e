package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const stuffEvery, stuffTurn = 2 * time.Millisecond, 3 * time.Second

// stuff keeps its lane's window full. With a stolen key it sends true reports, which every controller has to
// verify, and which are out of turn, so that one stock serves for ever. They are the smallest and the largest
// by turns, to spend cores and then bandwidth. Without a key it sends empty batches that declare a block's
// length, which crowd the honest ones out of the cuts.
type stuff struct {
	deaf
	next, turn   time.Time
	small, large stock
	bulky        bool
}

func (a *stuff) speak(s *scene) {
	if a.turn.IsZero() {
		a.turn = s.now.Add(stuffTurn)
	} else if s.every(stuffTurn, &a.turn) {
		a.bulky = !a.bulky
	}
	every, stock, count := stuffEvery, &a.small, int(lanes.BatchLength/(lanes.MinLength+2))
	switch {
	case s.Gentle:
		every, count = gentleEvery, gentleCount
	case a.bulky:
		a.large.filler = evidence.MaxReportSize - 256
		stock, count = &a.large, int(lanes.BatchLength)*lanes.BytesPerWork/evidence.MaxReportSize
	}
	for due := s.every(every, &a.next); due && s.hasRoom(lanes.BlockLength); due = !s.Gentle {
		b, how := s.signBatch(s.view), "empty"
		if b.length = lanes.BlockLength; s.loot != nil {
			b, how = s.signBatch(s.view, stock.reports(s, count)...), "report"
		}
		s.extend(s.honest(), b)
		s.acted(workload.Stuff, how)
	}
}
