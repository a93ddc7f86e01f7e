package forwarding_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Two links join w to x. When one is cut, w is turned straight to e, and a round later to x by the other.
// It installs the second turn one round after the first, and every moment of two cycles is tried.
func TestASecondTurnFindsTheRulesThatTheFirstLeft(t *testing.T) {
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

// While w stands still it is sent a turn in each colour. It takes the first and reports it, and stands still again before the second.
func TestASwitchThatStallsBetweenTwoLateTurnsLosesNoPacket(t *testing.T) {
	w := stalledFork(t)
	w.cut(w.linkAt("w", "e"))
	var turns []*pb.RuleChange
	for round := 0; len(turns) < 2; round++ {
		if round > 4*64 {
			t.Fatalf("w is sent %d turns", len(turns))
		}
		if turn := w.decide()[w.id("w")]; turn != nil && (turns == nil || !proto.Equal(turn, turns[0])) {
			turns = append(turns, turn)
		}
		w.step()
	}
	w.write("w", turns[0])
	w.run(2 * 64)
	w.want("w x e", trace.Delivered)
	w.write("w", turns[1])
	w.devices[w.id("w")].deaf = false
	rounds := 0
	for ; rounds < 64; rounds++ {
		if _, fault := w.send(w.View.Plan().Services()[0]); fault == "" {
			break
		}
		w.run(1)
	}
	known.Bug(t, "second-turn-finds-rules-swept", "rounds in which packets are dropped", rounds, 2)
}

func TestAForkThatNeverTurnsKeepsOnlyTheRulesOfOneWay(t *testing.T) {
	w := stalledFork(t)
	for _, via := range []string{"x", "y", "x", "y"} {
		left := map[string]string{"x": "y", "y": "x"}[via]
		w.raise(w.linkAt("w", left), 20)
		w.raise(w.linkAt("w", via), 0)
		w.settle()
		if kept, gone := len(w.devices[w.id(via)].flows), len(w.devices[w.id(left)].flows); kept != 2 || gone != 0 {
			t.Fatalf("%s has %d rules and %s has %d; want one of each colour, and none", via, kept, left, gone)
		}
	}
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
