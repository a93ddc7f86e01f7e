package forwarding_test

import (
	"net/netip"
	"runtime"
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Allocations stand for work, since no changed record is read without one.
func TestWithNoServicesARoundReadsNothingOfAStorm(t *testing.T) {
	w := newWorld(t, viewtest.Ring(8, 1)).failOver()
	w.settle()
	w.tempest()
	r, _ := forwarding.RoundAt(w.View, 0)
	router := w.routers.At(w.View)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	w.deriver.Derive(r, router)
	if runtime.ReadMemStats(&after); after.Mallocs-before.Mallocs > 1000 {
		t.Errorf("%d allocations for 6,000 changed ports", after.Mallocs-before.Mallocs)
	}
}

func TestADeriverThatHadNoWorkMissesNothing(t *testing.T) {
	t.Parallel()
	leave := func(f *pb.Flow) func(*world) {
		return func(w *world) { w.write("s2", &pb.RuleChange{Set: []*pb.Flow{f}}) }
	}
	for _, wake := range []func(*world){
		func(w *world) { w.add(1, "s0", "s1") },
		leave(rule.Rule{Service: 7, Match: rule.Match{Prefix: netip.MustParsePrefix("10.0.0.0/8")}}.Flow()),
		leave(rule.Transit{Ring: rule.MinRing, Port: "1"}.Flow()),
	} {
		w := newWorld(t, viewtest.Ring(8, 1)).failOver()
		w.cut(3)
		w.settle()
		w.raise(3, 0)
		w.settle()
		wake(w)
		for range 8 * 64 {
			if changes := w.decide(); w.round.Tick%64 == 0 || len(changes) > 0 {
				w.checkPure(changes)
			}
			w.deliver()
		}
		w.checkSettled()
		w.checkAllProtected()
	}
}
