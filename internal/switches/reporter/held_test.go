package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// A proxy holds the bytes of one connection, whose controller is well. Then the switch's other two homes fail.
func TestASwitchWhoseLastConnectionIsHeldTriesAnother(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.lies[n.homes[0].ID] = silence
	w.down[n.homes[1].ID], w.down[n.homes[2].ID] = true, true
	n.connect()
	if took := w.timeTo(n.setFlow(0, "east")); took > time.Second {
		t.Errorf("the change waits for %v", took)
	}
}

// Each home is down, silent, or proves version after version that lacks the report.
func TestASwitchGetsPastItsHomesWhateverTheyDo(t *testing.T) {
	for plays := range 27 {
		w := started(t, 1, 1)
		n, before := w.nodes[0], w.Ring.Latest()
		homes := slices.Clone(n.homes)
		for i, play := range []int{plays % 3, plays / 3 % 3, plays / 9} {
			id := homes[i].ID
			w.down[id], w.lies[id] = play == 0, silence
			var chatter func()
			chatter = func() {
				if w.commit(); w.View().Position(0) == before.View.Position(0) {
					before = w.Ring.Latest()
				}
				n.do(func(m *reporter.Machine) { must.Pass(t, m.Receive(w.now, id, record(before, n.id, nil))) })
				w.after(100*time.Millisecond, chatter)
			}
			if play == 2 {
				chatter()
			}
		}
		n.connect()
		if took := w.timeTo(n.setFlow(0, "east")); took > 600*time.Millisecond {
			t.Errorf("play %d: the change waits for %v", plays, took)
		}
		if w.run(10 * time.Second); w.timeTo(n.setFlow(1, "east")) > hedge {
			t.Errorf("play %d: the next change does not go straight to the scout", plays)
		}

		clear(w.down)
		clear(w.lies)
		n.connect()
		if w.run(3 * time.Minute); !slices.Equal(n.homes, homes) {
			t.Errorf("play %d: the switch keeps its scout", plays)
		}
	}
}
