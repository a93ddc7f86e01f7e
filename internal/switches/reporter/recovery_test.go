package reporter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// enrol gives a switch a key, or adds one under that name, and waits for that to commit.
func (w *world) enrol(name string, key keys.Private[keys.Switch]) ident.Switch {
	must.Pass(w, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: name, Region: "r", Role: "core", Key: key.Public().Bytes()}}}))
	w.run(20 * time.Millisecond)
	id, _ := w.View().Plan().Named(name)
	return id
}

func (n *node) restart() {
	n.stop()
	n.start()
	n.world.settle()
}

func TestNoBootIsUsedTwiceAcrossARecovery(t *testing.T) {
	w := started(t, 2, 1)
	backup, f := w.View(), w.fibres[0]
	w.nodes[0].restart()
	for i := range 6 {
		f.setCut(i%2 == 0)
		w.settle()
	}
	lost := slices.Concat(w.nodes[0].signed, w.nodes[1].signed)
	w.Recover(w.now, backup)
	for _, e := range lost {
		if err := w.Submit(e.Raw); !errors.Is(err, view.ErrReplayed) {
			t.Fatalf("report %v, offered again before its switch has booted: %v", e.Report.Position, err)
		}
	}
	w.run(5 * time.Second)
	w.settle()
	for _, n := range w.nodes {
		if boot := w.View().Position(n.id).Boot; boot <= 2 || count(n.problems, reporter.ErrStolenKey) > 0 {
			t.Errorf("switch %d is at boot %d, with the problems %v", n.id, boot, n.problems)
		}
	}
}

func TestEarlierRecoveriesDoNotPutOffTheBootAfterTheNext(t *testing.T) {
	w := started(t, 2, 1)
	for i := range 12 {
		w.Recover(w.now, w.View())
		if wait := w.timeTo(w.nodes[0].setFlow(i+1, "1")); wait > 5*time.Second {
			t.Fatalf("after recovery %d a change waits for %v", i+1, wait)
		}
	}
}

func TestAKeyThatARecoveryLostSilencesNoNeighbour(t *testing.T) {
	w := started(t, 3, 1)
	backup, b := w.View(), w.nodes[1]
	b.stop()
	b.key = keys.FromSeed[keys.Switch]([32]byte{7})
	w.enrol("s1", b.key)
	b.restart()
	b.barred = true // It goes on answering handshakes.
	b.connect()
	w.Recover(w.now, backup)
	w.run(5 * time.Second)
	w.timeTo(w.nodes[0].setFlow(1, "east"))
	w.timeTo(w.nodes[2].setFlow(1, "west"))
}

func TestASwitchTakesTheNumberThatItGetsAfterARecovery(t *testing.T) {
	w := started(t, 2, 1)
	backup, n := w.View(), w.newNode(0)
	n.key = keys.FromSeed[keys.Switch]([32]byte{7})
	n.id = w.enrol("late", n.key)
	n.start()
	w.timeTo(n.setFlow(1, "1"))
	n.barred = true
	n.connect()

	w.Recover(w.now, backup)
	w.enrol("other", keys.FromSeed[keys.Switch]([32]byte{8}))
	n.id, n.barred = w.enrol("late", n.key), false
	n.connect()
	w.timeTo(n.setFlow(2, "1"))
	if flows := w.View().Stream(n.id).Flows; flows != 2 {
		t.Errorf("the view has %d of the switch's 2 flows", flows)
	}
}

// The homes were removed while the switch was off, and do not know it.
func TestSwitchLeavesHomesThatProveNothingNew(t *testing.T) {
	for name, answer := range map[string]func(old *versions.Version) lie{
		"silent": func(*versions.Version) lie { return func(*conn, *pb.HomeMessage) []*pb.HomeMessage { return nil } },
		"stale": func(old *versions.Version) lie {
			return onRecords(func(c *conn, r *pb.SwitchRecord) *pb.HomeMessage { return record(old, c.node.id, r.Scope) })
		},
	} {
		for running := 1; running <= 3; running++ {
			w := newWorld(t, 1, 1)
			for i, m := range reporter.Homes(w.Plan.Roster(), w.Switches[0].Public(), nil) {
				w.lies[m.ID], w.down[m.ID] = answer(w.Ring.Latest()), i >= running
			}
			w.nodes[0].start()
			if w.run(15 * time.Second); !w.nodes[0].machine.Status().Booted {
				t.Errorf("the switch stays with %d %s homes", running, name)
			}
		}
	}
}

func TestASwitchFollowsNoOrderThatLosesWhatItSawSaved(t *testing.T) {
	w := started(t, 2, 1)
	sealed, n := w.View(), w.nodes[0]
	w.timeTo(n.setFlow(1, "east"))
	order := news(w.Abandoned(sealed).Since(0)[0])
	refusals := 0
	for _, home := range w.Plan.Roster().Members {
		if errors.Is(n.machine.Receive(w.now, home.ID, order), cert.ErrVoid) {
			refusals++
		}
	}
	if epoch := n.machine.Roster().Epoch; epoch != 1 || refusals == 0 {
		t.Errorf("it is in epoch %d, after %d refusals", epoch, refusals)
	}
}
