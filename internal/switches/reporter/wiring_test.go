package reporter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// fenced returns three switches in a row that fence, and give their links no cost.
func fenced(t *testing.T) *world { return fencedRow(t, 3, 1).start() }

func fencedRow(t *testing.T, switches int, seed uint64) *world {
	w := newWorld(t, switches, seed)
	w.fences, w.keepAlive = true, 100*time.Millisecond
	for _, n := range w.nodes {
		clear(n.costs)
	}
	return w
}

// trusts fails unless the middle switch trusts just these ports a second from now.
func (w *world) trusts(ports ...string) {
	w.Helper()
	w.run(time.Second)
	if told := w.nodes[1].trusted; len(told) == 0 || !slices.Equal(told[len(told)-1], ports) {
		w.Fatalf("the driver was told to trust %q in turn; want %q at the end", told, ports)
	}
}

var unwireWest = []*pb.PlanPort{{Switch: 1, Port: "west"}}

func wireWest(farPort string, floor uint32) []*pb.PlanLink {
	return []*pb.PlanLink{{A: 0, APort: farPort, B: 1, BPort: "west", Floor: floor}}
}

func TestNewFloorTakesNoReportAndNoLinkDown(t *testing.T) {
	w := fenced(t)
	w.keepUp()
	signed := len(w.nodes[0].signed) + len(w.nodes[1].signed)
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest, Wire: wireWest("east", 77)}))
	w.trusts("east", "west")
	if cost, more := w.View().Costs().At(0), len(w.nodes[0].signed)+len(w.nodes[1].signed)-signed; cost != 77 || more > 0 {
		t.Errorf("the link costs %d after %d more reports", cost, more)
	}
}

func TestTrustFollowsThePlanWhileTwoHomesOfferAnOldOne(t *testing.T) {
	w := fenced(t)
	n, old := w.nodes[1], w.Ring.Latest()
	for _, home := range n.homes[:2] {
		w.lies[home.ID] = func(c *conn, _ *pb.HomeMessage) []*pb.HomeMessage {
			return []*pb.HomeMessage{
				record(old, c.node.id, &pb.RecordScope{Floors: true, Enrolments: []uint32{0, 1, 2}}),
			}
		}
	}
	w.trusts("east", "west")
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest}))
	w.trusts("east")
	must.Pass(t, w.Change(&pb.PlanEdit{Wire: wireWest("another", floor)}))
	w.trusts("east")
	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest, Wire: wireWest("east", floor)}))
	w.trusts("east", "west")
	w.nodes[2].stop()
	must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s2", Region: "r", Role: "core", Revoke: true}}}))
	w.trusts("west")

	must.Pass(t, w.Change(&pb.PlanEdit{Unwire: unwireWest}))
	w.trusts()
	n.stop()
	n.trusted = nil
	n.start()
	if w.trusts(); len(n.trusted) != 1 {
		t.Errorf("after a restart the driver was told to trust %q in turn", n.trusted)
	}
}

func TestPortIsTrustedOnlyWhileItIsKnownToFaceItsNeighbour(t *testing.T) {
	w := fenced(t)
	n, west := w.nodes[1], w.fibres[0]
	west.setCut(true)
	w.trusts("east")
	// The light comes back from something that shakes no hands, such as a host.
	west.deaf = [2]bool{true, true}
	west.setCut(false)
	w.trusts("east")
	west.deaf = [2]bool{}
	w.trusts("east", "west")

	// A restart shuts no link, not even one whose other agent is away for a moment.
	w.nodes[0].send(w.nodes[0].machine.Leave(w.now))
	w.nodes[0].stop()
	n.stop()
	n.trusted = nil
	n.start()
	if w.trusts("east", "west"); slices.ContainsFunc(n.trusted, func(ports []string) bool { return len(ports) != 2 }) {
		t.Errorf("after a restart the driver was told to trust %q in turn", n.trusted)
	}
	// The cable may have been moved meanwhile, so that lasts only until the link fails.
	w.run(10 * time.Second)
	w.trusts("east")
}

func TestEndsMayKeepAliveAtDifferentRates(t *testing.T) {
	w := newWorld(t, 2, 1)
	for i, n := range w.nodes {
		w.keepAlive = []time.Duration{50 * time.Millisecond, time.Second}[i]
		n.start()
	}
	w.settle()
	w.keepUp()
	w.run(time.Minute)
}
