package load

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// played returns a fleet that has sent its whole tape, and a network on which that has committed.
func played(t *testing.T) (*Fleet, *viewtest.Net) {
	n := viewtest.New(t, viewtest.Ring(4, 2))
	f := &Fleet{tape: newTape(n.Plan, n.Switches, []ident.Switch{0, 1, 2, 3}), session: &session{states: make([]state, 4)}}
	f.tape.extend(50)
	f.tape.extend(200)
	for i, r := range f.tape.reports {
		editor := n.View.Edit()
		if err := editor.Apply(n.Entry(r.raw), n.View.Time()); err != nil || len(editor.Superseded()) > 0 {
			t.Fatalf("report %d changes nothing: %v", i, err)
		}
		n.Commit(n.Entry(r.raw))
		f.fates = append(f.fates, fate{due: time.Now()})
		f.states[r.sw].waiting = append(f.states[r.sw].waiting, i)
	}
	f.check = func(r *pb.SwitchRecord) (Answer, error) { return Proved(n.View.Root(), r) }
	return f, n
}

func TestAReceiptAnswersItsWholeStream(t *testing.T) {
	f, n := played(t)
	if err := f.record(&pb.SwitchRecord{Switch: 1, Proof: n.View.ProveStream(1)}, 1); err != nil {
		t.Fatal(err)
	}
	for i, fate := range f.fates {
		if sw := f.tape.reports[i].sw; fate.answered != (sw == 1) {
			t.Fatalf("report %d, of switch %d: answered is %v", i, sw, fate.answered)
		}
	}
}

func TestWrongAnswersStopNoClock(t *testing.T) {
	f, n := played(t)
	waiting, proof := len(f.states[1].waiting), n.View.ProveStream(1)
	proof[len(proof)/2]++
	for name, err := range map[string]error{
		"damaged proof": f.record(&pb.SwitchRecord{Switch: 1, Proof: proof}, 1),
		"other reports": f.settle(1, Answer{Seq: 2, Hash: evidence.Chain(ident.Hash{}, ident.Hash{})}, 1, time.Now()),
		"never sent":    f.settle(1, Answer{Seq: 1000, Hash: ident.Hash{1}}, 1, time.Now()),
	} {
		if err == nil || len(f.states[1].waiting) != waiting {
			t.Errorf("%s: accepted", name)
		}
	}
}
