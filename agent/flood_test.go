package agent

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
)

func TestAControllersFloodWaitsForATurnInBoundedRoom(t *testing.T) {
	const flood = 100_000
	message, now := make([]byte, datagram.MaxMessage), time.Now()
	for size, send := range map[int]func(*uplink){len(message): func(u *uplink) { u.Message(message) }, minMessage: (*uplink).Refused} {
		r := &runner{agent: new(Agent)}
		liar, honest := &uplink{runner: r, refusedAt: now}, &uplink{runner: r}
		liar.reading.Spend(now, readRate, readRate)
		for range 2 {
			for range flood {
				send(liar)
			}
			queued := len(r.agent.events)
			honest.Message(message)
			events := r.agent.take(nil)
			if queued*size < 1<<20 || queued*size > 4<<20 || len(events) != queued+1 {
				t.Fatalf("%d of the flood wait, and %d of another controller's one", queued, len(events)-queued)
			}
			for _, e := range events[:queued] {
				e(nil, now)
			}
		}
	}
}
