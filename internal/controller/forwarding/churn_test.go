package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A sweep waits for a service to rest, and its owner can see to it that it never does.
func TestRestlessConstraintsPileUpNoRules(t *testing.T) {
	t.Parallel()
	w := newWorld(t, viewtest.Ring(4, 1))
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	for change := range 60 {
		avoided, taken := []string{"s1", "s3"}[change%2], []string{"s3", "s1"}[change%2]
		a.Write(putWith("x", "10.0.0.0/8", "s0", "s2", &pb.ServiceConstraints{AvoidSwitches: []string{avoided}}))
		for round := range 25 {
			w.checkPure(w.decide())
			w.deliver()
			if x, _ := w.View.Service(a.ID, "x"); change > 0 && w.arrives(x) != (round >= 2) {
				t.Fatalf("in round %d of change %d, packets arrive: %v", round, change, w.arrives(x))
			}
		}
		w.wantWay(a, "x", "s0 "+taken+" s2")
		held := 0
		for _, f := range w.devices[w.id(taken)].flows {
			if f.Cookie&rule.CookieMask == rule.Cookie {
				held++
			}
		}
		if held > 5 {
			t.Fatalf("after %d changes, %s has %d of its rules", change, taken, held)
		}
	}
}

func TestAServiceInheritsNoPathThatBreaksItsConstraints(t *testing.T) {
	t.Parallel()
	w := newWorld(t, viewtest.Ring(6, 1))
	a := w.Grant(&pb.PlanGrant{Name: "a"})
	a.Write(viewtest.Put("x", "10.0.0.0/8", "s0", "s2"))
	w.settle()
	a.Write(putWith("x", "10.0.0.0/8", "s0", "s3", &pb.ServiceConstraints{AvoidSwitches: []string{"s1"}}))
	w.run(1)
	x, _ := w.View.Service(a.ID, "x")
	if way, _ := w.send(x); way.Fate == trace.Delivered {
		t.Errorf("its packets take %v", way.Switches())
	}
	w.run(2)
	w.wantWay(a, "x", "s0 s5 s4 s3")
}
