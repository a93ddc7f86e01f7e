package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestPushesDoNotKeepASwitchThatCannotSendFromItsNeighbours(t *testing.T) {
	for _, retryAfter := range []uint32{0, 3000} {
		w := relayingWorld(t, 3, 1)
		n := w.nodes[1]
		setOffline(true, w.nodes[1:]...)
		var push func()
		push = func() {
			for _, home := range n.homes {
				n.do(func(m *reporter.Machine) {
					must.Pass(t, m.Receive(w.now, home.ID, &pb.HomeMessage{Credit: receipt.RestingCredit, RetryAfterMs: retryAfter, Decision: new(pb.Decision)}))
				})
			}
			w.after(200*time.Millisecond, push)
		}
		push()
		w.cutIsSavedWithin(2*time.Second+2*time.Duration(retryAfter)*time.Millisecond, 1)
	}
}
