package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var revokeWest = &pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s0", Region: "r", Role: "core", Revoke: true}}}

// recutWest has the first link fail for a while, so that its gates must open anew.
func (w *world) recutWest() {
	w.fibres[0].setCut(true)
	w.run(time.Second)
	w.fibres[0].setCut(false)
	w.run(5 * time.Second)
}

func TestGatesFollowThePlanThatARecoveryBringsBack(t *testing.T) {
	for name, lost := range map[string]*pb.PlanEdit{"a revocation": revokeWest, "an unwiring": {Unwire: unwireWest}} {
		t.Run(name, func(t *testing.T) {
			w := fenced(t)
			w.run(time.Second)
			backup := w.View()
			must.Pass(t, w.Change(lost))
			w.run(time.Minute)
			w.wantGates(w.nodes[1], "east")
			w.Recover(w.now, backup)
			w.run(grace)
			w.firstLinksTokens()
			must.Pass(t, w.Change(lost))
			w.run(time.Second)
			w.wantGates(w.nodes[1], "east")
		})
	}
}

func TestOnlyThePlansKeyOpensAGateThatHasShut(t *testing.T) {
	w := fenced(t)
	w.run(time.Second)
	backup, far := w.View(), w.nodes[0]
	use := func(key keys.Private[keys.Switch]) {
		far.stop()
		far.key, far.barred = key, false
		far.start()
	}
	opens := func(ports ...string) {
		t.Helper()
		w.recutWest()
		w.wantGates(w.nodes[1], ports...)
	}
	second, third := keys.FromSeed[keys.Switch]([32]byte{7}), keys.FromSeed[keys.Switch]([32]byte{8})
	far.barred = true // It goes on greeting.
	far.connect()
	w.enrol("s0", second)
	opens("east")
	use(second)
	opens("east", "west")

	far.barred = true
	far.connect()
	w.Recover(w.now, backup)
	w.run(grace)
	opens("east")
	w.enrol("s0", third) // It takes the lost key's generation.
	opens("east")
	use(third)
	opens("east", "west")
}

func TestAGateIsNotTakenUpForAKeyThatWasReplacedMeanwhile(t *testing.T) {
	w := fenced(t)
	w.run(time.Second)
	n, far := w.nodes[1], w.nodes[0]
	far.barred = true
	far.connect()
	n.leave()
	w.enrol("s0", keys.FromSeed[keys.Switch]([32]byte{7}))
	n.start()
	w.run(2 * grace)
	w.wantGates(n, "east")
}

// Both ends face the planned switch.
func TestCrossedParallelLinksGetNoGate(t *testing.T) {
	w := fenced(t)
	w.run(time.Second)
	crossed := append(wireWest("other", 1), &pb.PlanLink{A: 0, APort: "east", B: 1, BPort: "other", Floor: 1})
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest, Wire: crossed}))
	w.run(time.Second)
	w.wantGates(w.nodes[0])
	w.wantGates(w.nodes[1], "east")
}
