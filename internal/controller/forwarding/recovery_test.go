package forwarding_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A controller that runs on through a recovery has indexed switches, links and services that the plan no longer has.
func TestADeriverFollowsARecoveryThatShrinksThePlan(t *testing.T) {
	t.Parallel()
	eachSeed(t, 8, func(w *world, _ *rand.Rand) {
		w.run(3)
		backup, late := w.View, *w.S[0]
		late.ID, late.Key, late.At = w.S[len(w.S)-1].ID+1, keys.FromSeed[keys.Switch]([32]byte{7}), evidence.Position{}
		w.Commit(w.Change(&pb.PlanEdit{
			Switches: []*pb.PlanSwitchEdit{{Name: "late", Region: "r0", Role: "edge", Key: late.Key.Public().Bytes()}},
			Wire:     []*pb.PlanLink{{A: 0, APort: "late", B: uint32(late.ID), BPort: "s0", Floor: 1}},
		}))
		w.S, w.devices = append(w.S, &late), append(w.devices, &device{flows: map[string]*pb.Flow{}})
		w.Commit(late.Boot())
		up, _ := viewtest.Handshake(w.S[0], "late", &late, "s0", 1)
		w.Commit(w.S[0].Report(up), w.Change(&pb.PlanEdit{Services: []*pb.PlanService{
			w.service("new", prefix, "late", "s2"), w.service("v0", w.View.Plan().Services()[0].Prefix, "s1", "late"),
		}}))
		w.run(10)
		if len(w.devices[late.ID].flows) == 0 {
			w.t.Fatal("the new switch has no rules")
		}

		next := backup.Plan().NextRoster()
		next.LastRecovery = next.Epoch
		w.View = must.Get(backup.Recover(must.Get(next.MarshalVT())))
		for range 3 {
			w.checkPure(w.decide())
		}
	})
}
