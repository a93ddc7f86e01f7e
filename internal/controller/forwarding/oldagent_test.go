package forwarding_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// bootAsOfOld is bootAgain for the fourth release's agent, whose first report does not say that the survey is yet to come.
func (w *world) bootAsOfOld(sw string) {
	id := w.id(sw)
	w.S[id].At, w.devices[id].deaf = w.View.Stream(id).Position, false
	w.Commit(w.S[id].Boot())
	w.Commit(w.S[id].Report(viewtest.Set(&pb.Flow{Priority: 1, Match: &pb.Match{InPort: "host"}})))
}

// throughSlowSurvey returns the first loss of a packet while fw has booted as of old, and has yet to send its survey.
func (w *world) throughSlowSurvey() error {
	w.devices[w.id("fw")].deaf = true
	for round := range 3 * 64 {
		w.step()
		if way := w.fromWest(); way.Fate != trace.Delivered {
			return fmt.Errorf("after round %d a service that worked ends at %v: %s", round, way.Switches(), way.Fate)
		}
	}
	return nil
}

func TestAnOldAgentsSlowSurveyCostsAPathOnItsRouteNoPacket(t *testing.T) {
	w := movedAfterBackup(t, byACut)
	w.follow("w x e")
	w.bootAsOfOld("fw")
	w.cut(w.linkAt("w", "x"))
	must.Pass(t, w.throughSlowSurvey())
}

// The route is through x again, which is slow to take its rule.
func TestAnOldAgentsSlowSurveyCostsAPathOffItsRouteNoPacket(t *testing.T) {
	w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-y:5 y-e:5")
	w.settle()
	backup := w.View
	byACut(w)
	w.settle()
	w.want("w fw y e", trace.Delivered)
	w.restore(backup)
	w.follow("w x y e")
	w.bootAsOfOld("fw")
	w.devices[w.id("x")].deaf = true
	broken := 0
	if w.throughSlowSurvey() != nil {
		broken++
	}
	known.Bug(t, "old-agent-survey-believed", "paths that lose packets", broken, 1)
}

// The view shows the backup's path, which passes fw and arrives. Only e has said what it really holds.
func TestAnOldAgentsSlowSurveyHidesNoBypass(t *testing.T) {
	w := wired(t, "w-x:1 x-e:1 w-fw:5 fw-e:5")
	w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
	w.settle()
	backup := w.View
	w.cast("x", "firewall")
	w.settle()
	w.want("w x e", trace.Delivered)
	w.restore(backup)
	for _, sw := range []string{"w", "x", "fw"} {
		w.bootAsOfOld(sw)
		w.devices[w.id(sw)].deaf = true
	}
	w.follow("e")
	w.watch(3 * 64)
}
