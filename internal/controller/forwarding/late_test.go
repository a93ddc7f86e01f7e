package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Two links join w to x. When one is cut, w is turned straight to e, and a round later to x by the other.
// It installs the second turn one round after the first, and every moment of two cycles is tried.
func TestASecondTurnFindsTheRulesThatTheFirstLeft(t *testing.T) {
	t.Parallel()
	network := diamond(netfile.Service{Name: "v", Prefix: prefix, From: "w", To: "e"})
	network.Links = nil
	for _, l := range []struct {
		a, b, port string
		cost       uint32
	}{{"w", "x", "first", 1}, {"w", "x", "second", 2}, {"x", "e", "on", 1}, {"w", "e", "direct", 5}} {
		network.Links = append(network.Links, netfile.Link{A: l.a, APort: l.port, B: l.b, BPort: l.port, Cost: l.cost})
	}
	for moment := range 2 * 64 {
		w := newWorld(t, network)
		w.raise(w.linkAt("w", "second"), 20)
		w.run(3 + moment)
		w.want("w x e", trace.Delivered)
		var held []*pb.RuleChange
		hold := func() {
			for range 3 { // A turn may have to wait for a rule elsewhere.
				changes := w.decide()
				if turn := changes[w.id("w")]; turn != nil {
					held = append(held, turn)
					return
				}
				for sw, change := range changes {
					w.write(w.View.Plan().Switch(sw).Name, change)
				}
			}
		}
		w.cut(w.linkAt("w", "first"))
		hold()
		w.raise(w.linkAt("w", "second"), 0)
		hold()
		if len(held) != 2 {
			t.Fatalf("at moment %d, w is sent %d turns", moment, len(held))
		}
		w.devices[w.id("w")].deaf = true
		for _, turn := range held {
			w.write("w", turn)
			if way, fault := w.send(w.View.Plan().Services()[0]); fault != "" {
				t.Errorf("at moment %d, %s after %v", moment, way.Fate, way.Switches())
			}
			w.step()
		}
	}
}

// The way through x becomes the one to take while w stands still. When w goes on, it takes the first turn that it was sent.
// The old link goes on carrying packets, as a drained one does.
func TestATurnThatASwitchTakesLateFindsItsRules(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(*world){
		"a move":   func(w *world) { w.raise(w.linkAt("w", "x"), 0) },
		"a repair": func(w *world) { w.cut(w.linkAt("w", "e")) },
	} {
		for stall := 10; stall < 4*64; stall += 10 {
			w := stalledFork(t)
			cause(w)
			var turn *pb.RuleChange
			for round := 0; turn == nil; round++ {
				if round > 2*64 {
					t.Fatalf("%s: w is sent no turn", name)
				}
				turn = w.decide()[w.id("w")]
				w.step()
			}
			w.run(stall)
			w.write("w", turn)
			if way, fault := w.send(w.View.Plan().Services()[0]); fault != "" {
				t.Fatalf("%s, %d rounds late: %s after %v", name, stall, way.Fate, way.Switches())
			}
			w.devices[w.id("w")].deaf = false
			w.settle()
			w.checkSettled()
		}
	}
}

// While w stands still the way changes twice. It then takes all that it was sent, in order, and stands still again after each change.
func TestASwitchThatStallsBetweenTwoLateTurnsLosesNoPacket(t *testing.T) {
	t.Parallel()
	for _, between := range []int{5, 64, 3 * 64} {
		w := stalledFork(t)
		first := w.devices[w.id("w")]
		var late []*pb.RuleChange
		run := func(rounds int) {
			for range rounds {
				if change := w.decide()[w.id("w")]; change != nil {
					late = append(late, change)
				}
				w.deliver()
				w.forbid(trace.BlackHole)
			}
		}
		w.cut(w.linkAt("w", "e"))
		run(between)
		w.raise(w.linkAt("w", "y"), 0)
		for run(between); len(late) > 0; {
			first.install(late[0])
			if late = late[1:]; len(first.unreported) > 0 {
				run(2 * 64)
			}
		}
		w.checkSettled()
	}
}

func TestAForkThatNeverTurnsKeepsOnlyTheRulesOfOneWay(t *testing.T) {
	t.Parallel()
	w := stalledFork(t)
	for _, via := range []string{"x", "y", "x", "y"} {
		w.raise(w.linkAt("w", map[string]string{"x": "y", "y": "x"}[via]), 20)
		w.raise(w.linkAt("w", via), 0)
		w.settle()
		if x, y := len(w.devices[w.id("x")].flows), len(w.devices[w.id("y")].flows); x != 1 || y != 0 {
			t.Fatalf("x has %d rules and y has %d; want only the one that w may yet be turned into", x, y)
		}
	}
	w.devices[w.id("w")].deaf = false
	w.settle()
	w.checkSettled()
}

// stalledFork has a path straight from w to e, and dearer ways through x and y. w takes no change.
func stalledFork(t *testing.T) *world {
	w := wired(t, "w-e:5 w-x:1 x-e:1 w-y:1 y-e:1")
	w.raise(w.linkAt("w", "x"), 20)
	w.raise(w.linkAt("w", "y"), 30)
	w.settle()
	w.want("w e", trace.Delivered)
	w.devices[w.id("w")].deaf = true
	return w
}
