package reporter_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASwitchFollowsNoOrderThatWasNeverCarriedOut(t *testing.T) {
	w := started(t, 2, 1)
	sealed, n := w.View(), w.nodes[0]
	w.timeTo(n.setFlow(1, "east"))
	// The first accepts a loss, and the second seems to lose nothing.
	for _, change := range []*pb.EpochChange{w.Drafted(sealed, sealed.Time()).Since(0)[0], w.Abandoned(w.View()).Since(0)[0]} {
		for _, home := range w.Plan.Roster().Members {
			_ = n.machine.Receive(w.now, home.ID, &pb.HomeMessage{Kind: &pb.HomeMessage_EpochChange{EpochChange: change}})
		}
		if epoch := n.machine.Roster().Epoch; epoch != 1 {
			t.Fatalf("it is in epoch %d", epoch)
		}
		n.restart()
	}
	w.timeTo(n.setFlow(2, "east"))
}
