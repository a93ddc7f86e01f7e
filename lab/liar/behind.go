package liar

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const behindEvery, behindTurn = 20 * time.Millisecond, time.Second

// behind always says that it is behind, so that every lane is held to the promised rate. An owner's ack and
// the liars' have everyone echo a batch whatever the rate. So by turns it acks honest batches, to run their
// lanes into debt, and leaves them to wait for their tokens.
type behind struct {
	deaf
	next, turn time.Time
	helpful    bool
}

func (a *behind) speak(s *scene) {
	if s.every(behindTurn, &a.turn) {
		a.helpful = !a.helpful
	}
	s.rewrite(func(e replica.Envelope) []replica.Envelope {
		if ids := s.acked(e.Message); len(ids) > 0 && !a.helpful {
			ids = slices.DeleteFunc(ids, func(id lanes.ID) bool { return !s.lies(id.Owner) })
			e.Message = lanes.AcksMessage(s.roster.Epoch, s.term(), ids, nil, true)
		}
		return []replica.Envelope{e}
	})
	if s.every(behindEvery, &a.next) {
		s.send(lanes.AcksMessage(s.roster.Epoch, s.term(), nil, nil, true))
		s.acted(workload.Behind, "ack")
	}
}
