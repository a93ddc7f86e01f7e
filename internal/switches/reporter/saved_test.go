package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestALinkIsSoonCertifiedAtItsOtherEndThroughAnyOneHome(t *testing.T) {
	for live := range 3 {
		w := started(t, 2, 1)
		f := w.fibres[0]
		f.setCut(true)
		w.settle()
		// The higher switch countersigns, and has to ask whether the link was saved.
		for i, home := range w.nodes[1].homes {
			if i != live {
				w.lies[home.ID] = func(c *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
					if c.node.id == 1 {
						return nil
					}
					return []*pb.HomeMessage{honest}
				}
			}
		}
		low, high := f.setCut(false)
		w.timeTo(low)
		if took := w.timeTo(high); took > 800*time.Millisecond {
			t.Errorf("through home %d, the other end heard %v later", live, took)
		}
	}
}

func (w *world) queries() (n int) {
	for _, c := range w.conns {
		n += c.queries
	}
	return n
}

func TestALinkUpCostsNoQueryUnlessATagNeedsProof(t *testing.T) {
	w := started(t, 2, 1)
	f, before := w.fibres[0], w.queries()
	w.timeTo(f.tell(0, 20))
	if w.run(10 * time.Second); w.queries() != before || !w.nodes[1].machine.Status().Settled {
		t.Errorf("%d queries, and the other end is %+v", w.queries()-before, w.nodes[1].machine.Status())
	}
	if took := w.timeTo(f.tell(1, 0)); w.queries() != before+1 || took != 2*hop {
		t.Errorf("a tag took %d queries and %v", w.queries()-before, took)
	}
	f.setCut(true)
	w.settle()
	low, high := f.setCut(false)
	if w.timeTo(low); w.timeTo(high) > 3*hop {
		t.Error("the other end's tag waited for more than the word and one query")
	}
}

func TestAFalseWordThatALinkIsSavedCertifiesNothingAndIsFoundOut(t *testing.T) {
	w := started(t, 2, 1)
	f, other := w.fibres[0], w.nodes[1]
	w.discard = func(r *evidence.Report) bool { return r.Switch == 0 }
	f.tell(0, 20)
	w.run(3 * hop)
	var accept pb.LinkFrame
	must.Pass(t, accept.UnmarshalVT(other.frames[len(other.frames)-1]))
	end := must.Get(evidence.ParseStatement(accept.GetAccept().Statement)).High
	f.carry(1, must.Get((&pb.LinkFrame{Kind: &pb.LinkFrame_Saved{Saved: &pb.LinkSaved{To: end}}}).MarshalVT()))
	if w.run(2 * hop); !other.machine.Status().Settled {
		t.Fatal("the word was not taken")
	}
	other.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	if w.run(time.Second); other.machine.Status().Settled {
		t.Error("a survey has not found the statement missing")
	}
	tag := f.tell(1, 0)
	if w.run(time.Second); !w.certified[tag].IsZero() {
		t.Error("a tag is certified with no proof")
	}
	w.discard = nil
	w.timeTo(tag)
	w.settle()
}
