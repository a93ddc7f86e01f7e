package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARevokedNeighbourIsShunnedUntilItHasANewKey(t *testing.T) {
	for _, restarts := range []bool{true, false} {
		w := started(t, 2, 1)
		revoked, n := w.nodes[0], w.nodes[1]
		must.Pass(t, w.Change(revokeWest))
		w.run(time.Second)
		if revoked.barred, n.signed = true, nil; restarts {
			n.stop()
			n.start()
		} else {
			w.fibres[0].tell(1, 20)
		}
		w.run(5 * time.Second)
		lit := w.fibres[0].tell(1, 0)
		if w.run(time.Second); len(n.signed) > 5 || !n.machine.Status().Settled || !w.certified[lit].IsZero() {
			t.Fatalf("it has signed %d reports and is %+v, or says that the link is up", len(n.signed), n.machine.Status())
		}
		revoked.stop()
		revoked.key, revoked.barred = keys.Generate[keys.Switch](), false
		must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Key: revoked.key.Public().Bytes()}}}))
		w.run(time.Second)
		revoked.start()
		w.settle()
		w.timeTo(lit)
	}
}
