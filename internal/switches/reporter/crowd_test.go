package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAThirdAgentOnAWireCausesNoStormAndTakesNoLink(t *testing.T) {
	w := fenced(t)
	wire, third := w.fibres[0], w.stranger()
	for end, n := range wire.ends {
		w.fibres = append(w.fibres, &fibre{ends: [2]*node{n, third}, port: [2]string{wire.port[end], "lan"}})
	}
	w.keepGates()
	wire.ends[0].frames = nil
	third.start()
	if w.run(time.Second); len(wire.ends[0].frames) > 30 || len(third.frames) > 120 || w.View().Costs().At(0) == 0 {
		t.Errorf("in a second an end sent %d frames and the third %d, and the link costs %d", len(wire.ends[0].frames), len(third.frames), w.View().Costs().At(0))
	}
}

func TestThePlannedNeighbourComesBeforeAThirdAgent(t *testing.T) {
	for seed := range uint64(16) {
		w, enrolled, orderly := fencedRow(t, 3, seed), seed&1 != 0, seed&2 != 0
		w.fences = seed&4 != 0
		wire, third := w.start().fibres[0], w.stranger()
		if enrolled {
			third = w.nodes[2]
			third.stop()
		}
		for end, n := range wire.ends {
			w.fibres = append(w.fibres, &fibre{ends: [2]*node{n, third}, port: [2]string{wire.port[end], "lan"}, short: seed&8 != 0})
		}
		third.start()
		w.run(time.Second)
		fell := false
		w.onCommit = func(v *view.View) { fell = fell || v.Costs().At(0) == 0 }
		for _, n := range wire.ends {
			if orderly {
				n.leave()
			}
			n.stop()
			w.run(3 * time.Second)
			n.start()
			if w.run(2 * time.Second); w.View().Costs().At(0) == 0 || orderly && fell {
				t.Errorf("seed %d: after a restart of switch %d the link costs %d, and it has fallen: %v", seed, n.id, w.View().Costs().At(0), fell)
			}
		}
	}
}

// The driver asks for echoes only while the agent that the keep-alives name is quiet.
func TestAThirdAgentDoesNotTakeThePlaceOfOneWhoseBridgeStillEchoes(t *testing.T) {
	w := echoing(t)
	wire, third := w.fibres[0], w.nodes[2]
	third.stop()
	for end, n := range wire.ends {
		w.fibres = append(w.fibres, &fibre{ends: [2]*node{n, third}, port: [2]string{wire.port[end], "lan"}})
	}
	third.start()
	w.run(2 * time.Second)
	w.nodes[1].stop()
	w.run(2 * time.Second)
	w.nodes[0].frames = nil
	w.run(5 * time.Second)
	w.wantGates(w.nodes[0], "east")
	for _, f := range w.nodes[0].frames {
		var sent pb.LinkFrame
		if must.Pass(t, sent.UnmarshalVT(f)); sent.GetKeepAlive().GetHeard() != 0 {
			t.Fatal("it answers the third agent")
		}
	}
}
