package forwarding_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// restore recovers from a backup. No switch has heard of that yet.
func (w *world) restore(backup *view.View) {
	next := backup.Plan().NextRoster()
	next.LastRecovery, next.Terms = next.Epoch, &pb.RecoveryTerms{Founders: make([]byte, 32), LossUntil: w.View.Time()}
	w.View = must.Get(backup.Recover(must.Get(next.MarshalVT())))
	for _, d := range w.devices {
		d.deaf, d.restored = true, true
	}
}

func (w *world) bootAgain(sw string) {
	id := w.id(sw)
	w.S[id].At, w.devices[id].deaf = w.View.Stream(id).Position, false
	w.Commit(w.S[id].Boot())
	w.checkPure(w.decide())
	w.Commit(w.S[id].Report())
}

func (w *world) survey(sw string) {
	d := w.devices[w.id(sw)]
	d.unreported, d.restored = append(d.unreported, viewtest.Clear()), false
	for _, f := range d.flows {
		d.unreported = append(d.unreported, viewtest.Set(f))
	}
	d.unreported = append(d.unreported, viewtest.Surveyed())
	w.report(int(w.id(sw)))
}

// carry runs some rounds, and fails the test if after any the service's packets do not arrive.
func (w *world) carry(rounds int) {
	w.t.Helper()
	for range rounds {
		w.step()
		if way := w.fromWest(); way.Fate != trace.Delivered {
			w.t.Fatalf("a service that worked now ends at %v: %s", way.Switches(), way.Fate)
		}
	}
}

func orders(of []string) (all [][]string) {
	if len(of) == 0 {
		return [][]string{nil}
	}
	for i, first := range of {
		for _, rest := range orders(slices.Delete(slices.Clone(of), i, i+1)) {
			all = append(all, append(rest, first))
		}
	}
	return all
}

// movedAfterBackup has a service that went by x in the backup, and goes by fw when the cluster is recovered.
func movedAfterBackup(t *testing.T, move func(*world)) *world {
	w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-e:5")
	w.settle()
	w.want("w x e", trace.Delivered)
	backup := w.View
	move(w)
	w.settle()
	w.want("w fw e", trace.Delivered)
	w.restore(backup)
	return w
}

func byACut(w *world) { w.cut(w.linkAt("x", "e")) }

// After a recovery from a backup, the view has that backup's flows for each switch that has not booted again.
func TestARecoveryTurnsNoTrafficIntoTheBackupsRules(t *testing.T) {
	t.Parallel()
	byAPolicy := func(w *world) { w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled})) }
	for _, move := range []func(*world){byACut, byAPolicy} {
		for _, order := range orders([]string{"w", "x", "fw", "e"}) {
			t.Run(strings.Join(order, " "), func(t *testing.T) {
				w := movedAfterBackup(t, move)
				for _, sw := range order {
					w.checkPure(w.decide())
					w.bootAgain(sw)
					w.survey(sw)
					w.carry(2 * 64)
				}
				w.settle()
				w.checkSettled()
			})
		}
	}
}

func TestNoTrafficTurnsIntoTheBackupsRulesBeforeTheSurveysAreIn(t *testing.T) {
	t.Parallel()
	for _, wait := range []int{0, 64} { // One for each colour of labels.
		w := movedAfterBackup(t, byACut)
		w.run(wait)
		for _, sw := range []string{"w", "x", "fw", "e"} {
			w.bootAgain(sw)
		}
		w.survey("w")
		w.carry(8)
	}
}

func TestACutIsMendedRoundASwitchThatIsNotBackFromARecovery(t *testing.T) {
	t.Parallel()
	w := movedAfterBackup(t, byACut)
	for _, sw := range []string{"w", "x", "e"} {
		w.bootAgain(sw)
		w.survey(sw)
	}
	w.carry(64)
	w.want("w fw e", trace.Delivered)
	w.cut(w.linkAt("w", "fw"))
	w.carry(3)
	w.want("w x e", trace.Delivered)
}

func TestANewPolicyHoldsBeforeTheSwitchesAreBackFromARecovery(t *testing.T) {
	t.Parallel()
	for _, sw := range []string{"w", "m", "e"} {
		w := wired(t, "w-m:1 m-e:1 m-fw:1")
		w.settle()
		w.restore(w.View)
		w.bootAgain(sw)
		w.survey(sw)
		w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
		w.watch(64)
	}
}

// A switch in the middle has booted, and its survey takes long. The path cannot be laid again, as e is not back.
func TestASlowSurveyAfterARecoveryCostsNoPacket(t *testing.T) {
	t.Parallel()
	for _, routed := range []bool{true, false} {
		w := wired(t, "w-x:1 x-e:1 w-a:5 a-b:5 b-e:5")
		w.settle()
		backup := w.View
		byACut(w)
		w.settle()
		w.restore(backup)
		for _, sw := range []string{"w", "b"} {
			w.bootAgain(sw)
			w.survey(sw)
		}
		if !routed {
			w.cut(w.linkAt("w", "x"))
			w.Commit(w.S[w.id("b")].Report(w.S[w.id("b")].Down("e")))
		}
		w.bootAgain("a")
		w.checkPure(w.decide())
		w.carry(2 * 64)
	}
}
