package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The true agent is dead, so nobody contests the key.
func TestAThiefsFlowsAreInDoubtOnceItsKeyIsReplaced(t *testing.T) {
	const flows = 50
	w := started(t, 2, 1)
	n := w.nodes[1]
	n.stop()
	thief := w.newNode(n.id)
	thief.fill(0, flows, "thief")
	thief.start()
	w.within(10*time.Second, "the thief's flows are in the view", func() bool { return w.View().Stream(n.id).Flows == flows })
	thief.stop()
	key := keys.FromSeed[keys.Switch](ident.Sum([]byte("new")))
	must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Key: key.Public().Bytes()}}}))
	w.run(time.Second)
	if stream := w.View().Stream(n.id); !stream.Restored() || !w.View().Restored(n.id) { // Readers ask the first, and forwarding the second.
		t.Errorf("the thief's %d flows are believed", stream.Flows)
	}
}
