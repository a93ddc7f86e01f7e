package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASwitchLearnsItsLinksNumbersThoughTwoHomesLeaveThemOut(t *testing.T) {
	w := fencedRow(t, 3, 1)
	n := w.nodes[1]
	n.numbered = true
	w.start()
	wantNumber := func(want segment.Adjacency) {
		t.Helper()
		if w.run(2 * time.Second); n.adjacencies == nil || !slices.Equal(n.adjacencies.Ports(want), []string{"west"}) {
			t.Fatalf("its numbers are %v; want %d for west", n.adjacencies, want)
		}
	}
	wantNumber(2)
	for _, home := range n.homes[:2] {
		w.lies[home.ID] = func(c *conn, _ *pb.HomeMessage) []*pb.HomeMessage {
			return []*pb.HomeMessage{record(w.Ring.Latest(), c.node.id, &pb.RecordScope{Floors: true})}
		}
	}
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest}))
	w.run(time.Second)
	must.Pass(t, w.Change(&pb.PlanEdit{Wire: wireWest("east", floor)}))
	wantNumber(3)
}

func TestNoGateOpensBetweenLabelsAndHeaders(t *testing.T) {
	w := fencedRow(t, 3, 1)
	w.nodes[1].numbered, w.nodes[2].numbered = true, true
	w.start().run(2 * time.Second)
	w.wantGates(w.nodes[0])
	w.wantGates(w.nodes[1], "east")
}
