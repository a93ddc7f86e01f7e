package forwarding_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/known"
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
	var symptom error
	for moment := range 2 * 64 {
		w := newWorld(t, network)
		w.raise(w.linkAt("w", "second"), 20)
		w.run(3 + moment)
		w.want("w x e", trace.Delivered)
		w.cut(w.linkAt("w", "first"))
		first := w.decide()[w.id("w")]
		w.raise(w.linkAt("w", "second"), 0)
		second := w.decide()[w.id("w")]
		w.devices[w.id("w")].deaf = true
		w.write("w", first)
		w.step()
		w.write("w", second)
		if way, fault := w.send(w.View.Plan().Services()[0]); fault != "" {
			symptom = fmt.Errorf("at moment %d, %s after %v", moment, way.Fate, way.Switches())
		}
	}
	known.Bug(t, "turn-into-swept-rule", symptom)
}
