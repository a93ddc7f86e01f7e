package liar

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const rivalEvery, gentleRivalEvery = 5 * time.Millisecond, 40 * time.Millisecond

// rival forks its lane at each step: every honest controller gets another batch for the same place, and the
// liars ack them all. With two liars all of them fall due, each with one honest holder, and in a different
// order at each voter. The aim is that a voter times a branch which the leader cannot name.
type rival struct {
	deaf
	next time.Time
}

func (a *rival) speak(s *scene) {
	every := rivalEvery
	if s.Gentle {
		every = gentleRivalEvery
	}
	honest := s.honest()
	if !s.every(every, &a.next) || !s.hasRoom(lanes.MinLength+evidence.Work(len(honest))) {
		return
	}
	b, tip := s.signBatch(s.view), s.lane.branch[len(s.lane.branch)-1]
	for _, m := range honest[1:] {
		b.length++
		s.ack(s.place([]ident.Member{m}, tip, b))
	}
	b.length++
	s.extend(honest[:1], b)
	s.acted(workload.Rival, "batch")
}
