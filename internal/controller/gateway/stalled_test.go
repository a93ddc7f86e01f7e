package gateway_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func TestASwitchHearsThatItsReportWaitsForALeader(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	homes.Gateways[0].Stalled([]*evidence.Report{{Switch: 1, Position: evidence.Position{Seq: 5}}, {Switch: 0, Position: evidence.Position{Seq: 7}}})
	if got := c.next(); got.GetStalled() != 7 {
		t.Fatalf("got %v", got)
	}
}
