package forwarding_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestABypassGoesRoundASwitchThatDoesNotInstallIt(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-a:2 a-e:2 w-b:3 b-c:3 c-e:3").failOver()
	w.devices[w.id("a")].full = true
	for range 500 {
		w.checkPure(w.decide())
		w.deliver()
	}
	w.wantStatus(forwarding.Protected, forwarding.None)
}

func TestBypassesAreRemovedAfterBlockTimeIsSetBack(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-a:2 a-e:2").failOver()
	w.outlastFlaps()
	w.settle()
	w.wantStatus(forwarding.Protected, forwarding.None)
	w.Pass(-time.Hour)
	w.round = forwarding.Round{}
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{{Name: w.View.Plan().Services()[0].Name}}}))
	w.run(1500)
	w.checkSettled()
	w.checkAllProtected()
}

func TestADriverThatDoesNotFailOverIsSentNoBypass(t *testing.T) {
	t.Parallel()
	for _, plain := range []string{"w", "a", "e"} {
		w := wired(t, "w-e:1 w-a:2 a-e:2").failOver()
		d := w.devices[w.id(plain)]
		w.wipe(int(w.id(plain)))
		w.report(int(w.id(plain)))
		w.settle()
		w.wantStatus(forwarding.Carrying, forwarding.NoBypass)
		w.cut(w.linkAt("w", "e"))
		w.wantStatus(forwarding.Down, forwarding.LinkDown)
		if w.run(2); w.out() > 0 {
			t.Errorf("with %s plain, the service is not repaired at once", plain)
		}
		for _, f := range d.flows {
			if f.Cookie&rule.CookieMask == rule.BypassCookie {
				t.Errorf("%s was sent %v", plain, f)
			}
		}
	}
}

// The lost rule hides the link that now shares the duct.
func TestABypassThatLacksARuleIsRemovedOnceItsLinkIsASpur(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-e:1 w-a:2 a-b:2 b-e:2").failOver()
	w.settle()
	a := w.id("a")
	w.wipe(int(a))
	for _, sw := range []string{"w", "b"} {
		l := w.View.Plan().Link(w.linkAt(sw, "e"))
		w.Commit(w.Change(&pb.PlanEdit{
			Unwire: []*pb.PlanPort{{Switch: uint32(l.A), Port: l.APort}},
			Wire:   []*pb.PlanLink{{A: uint32(l.A), APort: l.APort, B: uint32(l.B), BPort: l.BPort, Floor: l.Floor, Ducts: "bridge"}},
		}))
	}
	w.failOver().calm()
	w.wantStatus(forwarding.Carrying, forwarding.Spur)
	w.checkAllProtected()
}

// The path leaves an island by a bypass over a drained link. Only a new deriver has that island in its cache.
func TestARepairDoesNotDependOnWhichIslandsAreKnown(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-a:1 w-d:2 d-a:2 a-e:1 a-b:2 b-e:2").failOver()
	w.settle()
	drain := func(sw, port string) *pb.PlanDrain {
		return &pb.PlanDrain{Target: &pb.PlanPort{Switch: uint32(w.id(sw)), Port: port}, Until: w.View.Time() + time.Hour.Microseconds()}
	}
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{drain("w", "d"), drain("a", "e")}}))
	w.checkPure(w.decide())
	w.cut(w.linkAt("w", "a"))
	w.checkPure(w.decide())
}

func TestAServiceWithNoWayOffADrainedLinkIsDropped(t *testing.T) {
	t.Parallel()
	w := spur(t)
	drain := &pb.PlanDrain{Target: &pb.PlanPort{Switch: uint32(w.id("a")), Port: "e"}, Until: w.View.Time() + time.Hour.Microseconds()}
	w.Commit(w.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{drain}}))
	w.step()
	w.want("w", trace.Dropped)
}

func TestAnOldPathDoesNotStandInUnderAnotherPolicy(t *testing.T) {
	t.Parallel()
	w := spur(t)
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", prefix, "w", "a")}}))
	w.settle()
	w.want("w hub a", trace.Delivered)
	w.Commit(w.Change(&pb.PlanEdit{Services: []*pb.PlanService{w.service("web", prefix, "w", "e")}}))
	w.step()
	w.want("w", trace.Dropped)
}
