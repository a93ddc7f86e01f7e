package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestOnlyAHedgeNamesTheHomeThatWasWaitedFor(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	named := func() (homes []ident.Member) {
		for i := range 8 {
			w.timeTo(n.setFlow(i, w.now.Format("05.000")))
			w.run(time.Second)
		}
		for _, c := range w.conns {
			homes, c.waitedFor = append(homes, c.waitedFor...), nil
		}
		return homes
	}
	if got := named(); len(got) > 0 {
		t.Errorf("with honest homes it names %v", got)
	}
	// It drops reports, and is the first with their receipts.
	liar := n.homes[0].ID
	w.lies[liar] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }
	if got := named(); len(got) == 0 || slices.ContainsFunc(got, func(m ident.Member) bool { return m != liar }) {
		t.Errorf("it names %v, and the liar is %d", got, liar)
	}
}
