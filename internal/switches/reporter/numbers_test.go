package reporter_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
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

func TestAfterARecoveryASwitchTakesNoNumbersUntilTheyAreFinal(t *testing.T) {
	w := newWorldWith(t, bootstrap.Options{N: 7, Seed: 1, Rules: evidence.Rules3}, 3, 1)
	w.fences, w.keepAlive = true, 100*time.Millisecond
	for _, n := range w.nodes {
		n.numbered = true
	}
	n, finalize := w.nodes[1], &pb.PlanEdit{Rules: uint32(evidence.Rules5)}
	w.start().run(time.Second)
	backup := w.View()
	must.Pass(t, w.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "a", B: 1, BPort: "a", Floor: floor + 1}}}))
	must.Pass(t, w.Change(finalize))
	w.run(time.Second)
	had := n.adjacencies
	w.Recover(w.now, backup)
	w.run(grace)
	n.stop()
	n.start()
	if w.run(grace); n.adjacencies != had {
		t.Fatalf("its numbers were %v, and are %v", had, n.adjacencies)
	}
	w.wantGates(n, "east", "west")

	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest}))
	w.run(time.Second)
	must.Pass(t, w.Change(&pb.PlanEdit{Wire: wireWest("east", floor)}))
	w.run(grace)
	w.wantGates(n, "east") // For all that it knows, this is another neighbour.

	must.Pass(t, w.Change(finalize))
	if w.run(grace); !reflect.DeepEqual(*n.adjacencies, w.View().Adjacencies(1)) {
		t.Errorf("its numbers are %v, and not %v", n.adjacencies, w.View().Adjacencies(1))
	}
	w.wantGates(n, "east", "west")
}
