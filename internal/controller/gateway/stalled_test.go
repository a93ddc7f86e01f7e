package gateway_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

func TestASwitchHearsThatItsReportWaitsForALeader(t *testing.T) {
	homes := serve(t)
	c := call(t, homes, 0)
	homes.Gateways[0].Stalled(map[ident.Switch]uint64{1: 5, 0: 7})
	if got := c.next(); got.GetStalled() != 7 {
		t.Fatalf("got %v", got)
	}
}
