package view_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestALinkBetweenRevokedSwitchesIsNotQuarantined(t *testing.T) {
	n := ring(t)
	unplanned, _ := vt.Handshake(n.S[0], "x", n.S[2], "x", vt.Floor)
	n.Commit(n.S[0].Report(unplanned))
	wantQuarantined := func(count int) {
		t.Helper()
		if got, rebuilt := n.View.NumQuarantined(), checkpoint(t, n.View).NumQuarantined(); got != count || rebuilt != count {
			t.Fatalf("%d links are quarantined, and %d after a restart; want %d", got, rebuilt, count)
		}
	}
	n.Revoke(n.S[0])
	wantQuarantined(1) // The other end can still report it down.
	n.Revoke(n.S[2])
	wantQuarantined(0)
	wantLink(t, n.View, 0, "x", fact.Revoked, vt.Floor)
	n.Rekey(n.S[0])
	wantQuarantined(1)
}
