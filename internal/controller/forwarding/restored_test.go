package forwarding_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// After a recovery from a backup, the view has that backup's flows for each switch that has not booted again.
func TestARecoveryTurnsNoTrafficIntoTheBackupsRules(t *testing.T) {
	w := newWorld(t, diamond(netfile.Service{Name: "v", Prefix: prefix, From: "w", To: "e"}))
	w.cut(w.linkAt("w", "e"))
	w.settle()
	w.want("w x e", trace.Delivered)
	backup := w.View
	w.cut(w.linkAt("x", "e"))
	w.settle()
	w.want("w y e", trace.Delivered)

	next := backup.Plan().NextRoster()
	next.LastRecovery = next.Epoch
	w.View = must.Get(backup.Recover(must.Get(next.MarshalVT())))
	for _, d := range w.devices {
		d.deaf = true
	}
	// Only the first switch has heard of the recovery.
	id := w.id("w")
	first, d := w.S[id], w.devices[id]
	first.At, d.deaf = w.View.Stream(id).Position, false
	w.Commit(first.Boot())
	d.unreported = append(d.unreported, viewtest.Clear())
	for _, f := range d.flows {
		d.unreported = append(d.unreported, viewtest.Set(f))
	}
	w.report(int(id))
	w.run(2 * 64)

	var symptom error
	if way, _ := w.send(w.View.Plan().Services()[0]); way.Fate != trace.Delivered {
		symptom = fmt.Errorf("a service that worked now ends at %v: %s", way.Switches(), way.Fate)
	}
	known.Bug(t, "recovery-trusts-old-flows", symptom)
}
