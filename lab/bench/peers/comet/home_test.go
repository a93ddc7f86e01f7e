package comet

import (
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestAHomeForgetsASwitchOnceItsReportsAreAnswered(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(3, 1))
	h := &home{pool: newPool(n.View), relay: new(relay), ways: map[ident.Switch]way{}}
	ours, theirs := net.Pipe()
	defer ours.Close()
	back, reports := front.NewPipe(ours), []*evidence.Entry{n.S[0].Boot(), n.S[0].Report()}
	for _, e := range reports {
		h.take(e, back)
	}
	for i := range reports {
		if len(h.ways) != 1 {
			t.Fatalf("the switch is forgotten before report %d is answered", i)
		}
		h.saved(n.View, reports[i:i+1])
		if _, err := transport.ReadFrame(theirs, receipt.MaxHomeMessage); err != nil {
			t.Fatal(err)
		}
	}
	if len(h.ways) != 0 {
		t.Error("the home would go on answering reports that the switch sends elsewhere")
	}
}
