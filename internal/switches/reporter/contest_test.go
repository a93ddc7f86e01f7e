package reporter_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// twinOf starts a second agent with a switch's key, on a machine with no cables.
func (w *world) twinOf(n *node) *node {
	twin := w.newNode(n.id)
	twin.start()
	return twin
}

func (w *world) contested() bool { return len(w.View().Contested()) > 0 }

func TestAgentContestsItsKeyOnceItSeesATwin(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		w := relayingWorld(t, 2, 1)
		n, kept := w.nodes[1], w.View()
		setOffline(cutOff, n)
		w.run(2 * time.Second)
		twin := w.twinOf(n)
		w.run(100 * time.Millisecond)
		twin.stop()
		n.setFlow(1, "a")
		w.within(10*time.Second, "the switch is contested", w.contested)
		if count(n.problems, reporter.ErrStolenKey) == 0 {
			t.Fatalf("its problems are %v", n.problems)
		}
		w.Recover(w.now, kept)
		w.within(20*time.Second, "the mark that a recovery lost is back", w.contested)
	}
}

func TestATwinsFlowsAreInDoubtUntilTheSurveyUnderANewKey(t *testing.T) {
	for _, installs := range []bool{false, true} {
		w := started(t, 2, 1)
		n := w.nodes[1]
		twin := w.newNode(n.id)
		n.installs, twin.installs = installs, installs
		twin.fill(0, 50, "twin")
		twin.start()
		w.within(10*time.Second, "the twin's flows are in the view", func() bool { return w.View().Stream(n.id).Flows == 50 })
		w.within(time.Minute, "the switch is contested", w.contested)
		n.stop()
		twin.stop()
		twin.start()
		w.run(5 * time.Second)
		twin.stop()

		n.key = keys.FromSeed[keys.Switch](ident.Sum([]byte("new")))
		must.Pass(t, w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "s1", Region: "r", Role: "core", Key: n.key.Public().Bytes()}}}))
		w.run(time.Second)
		if got := w.View().Stream(n.id); got.Contested || got.Flows != 50 {
			t.Fatalf("after the new key the stream is %+v", got)
		}
		n.start()
		w.within(10*time.Second, "the doubt is over", func() bool {
			got := w.View().Stream(n.id)
			if !got.Restored() && got.Flows != 0 {
				t.Fatalf("at %v the view vouches for %d of the twin's flows", got.Position, got.Flows)
			}
			return !got.Restored()
		})
	}
}

func TestCrashLoopAndRecoveryContestNoKey(t *testing.T) {
	w := relayingWorld(t, 3, 1)
	n, kept := w.nodes[1], w.View()
	for round := range 200 {
		n.stop()
		n.start()
		w.halted = w.random.IntN(4) == 0
		n.setFlow(round, "a")
		w.run(time.Duration(w.random.Int64N(int64(120 * time.Millisecond))))
	}
	w.halted = false
	w.settle()
	w.Recover(w.now, kept)
	w.run(20 * time.Second)
	if w.settle(); w.contested() {
		t.Fatalf("%v are contested", w.View().Contested())
	}
}

// The liars have all that any run of the agent has signed, saved or not, and every record that was ever true.
func TestReplaysOfEarlierRunsContestNoKey(t *testing.T) {
	for seed := range uint64(6) {
		w := relayingWorld(t, 3, seed)
		n, kept := w.nodes[1], w.View()
		var records []*pb.HomeMessage
		w.onCommit = func(v *view.View) {
			records = append(records, record(w.Ring.Latest(), n.id, &pb.RecordScope{Enrolments: []uint32{uint32(n.id)}}))
			if v.IsContested(n.id) {
				t.Fatalf("seed %d: the key is contested, after %v", seed, n.problems)
			}
		}
		liar := n.homes[0].ID
		w.lies[liar] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
			if len(records) == 0 || w.random.IntN(4) == 0 {
				return []*pb.HomeMessage{honest}
			}
			return []*pb.HomeMessage{records[w.random.IntN(len(records))]}
		}
		for round := range 300 {
			switch w.random.IntN(12) {
			case 0, 1, 2:
				n.stop()
				n.start()
			case 3:
				n.setDead(true)
				w.run(10 * time.Millisecond)
				n.setDead(false)
			case 4:
				setOffline(w.random.IntN(3) == 0, n)
			case 5:
				lost := w.random.IntN(2) == 0
				w.discard = func(*evidence.Report) bool { return lost }
			case 6:
				w.halted = w.random.IntN(3) == 0
			case 7:
				if round%10 == 0 {
					w.Recover(w.now, kept)
				}
				if round%10 <= 1 {
					kept = w.View()
				}
			default:
				n.setFlow(round, "a")
			}
			for range 4 {
				_ = w.Submit(n.signed[len(n.signed)-1-w.random.IntN(min(len(n.signed), 12))].Raw) // Most are out of date.
				w.run(time.Duration(w.random.Int64N(int64(40 * time.Millisecond))))
			}
		}
		w.halted, w.discard = false, nil
		delete(w.lies, liar)
		setOffline(false, n)
		w.run(20 * time.Second)
		if w.settle(); count(n.problems, reporter.ErrStolenKey) > 0 {
			t.Fatalf("seed %d: its problems are %v", seed, n.problems)
		}
	}
}

// The operators have promised 10 s, so the honest home is still fresh, though it was cut off from its peers three restarts ago.
// The two liars show the boots of those runs one by one.
func TestUnderALongPromiseOldBootsContestNoKey(t *testing.T) {
	if contestedByOldBoots(t, 3, 2*time.Second, 30_000) {
		t.Error("the key is contested")
	}
}

// Under the default promise a home's proofs may trail by 1.5 s while its peers' disks are slow. It then says so.
func TestAHomeThatTrailsByThreePromisesContestsNoKey(t *testing.T) {
	if contestedByOldBoots(t, 4, 300*time.Millisecond, 1500) {
		t.Error("the key is contested")
	}
}

// contestedByOldBoots restarts an agent at some intervals. Its honest home then proves a version from before that, and states a lag.
func contestedByOldBoots(t *testing.T, restarts int, interval time.Duration, lagMs uint32) bool {
	t.Helper()
	w := started(t, 1, 1)
	n := w.nodes[0]
	homes, prove := n.homes, func() *pb.HomeMessage {
		return record(w.Ring.Latest(), n.id, &pb.RecordScope{Enrolments: []uint32{uint32(n.id)}})
	}
	lagging, boots := prove(), []*pb.HomeMessage(nil)
	for range restarts {
		n.stop()
		w.run(interval)
		n.start()
		w.settle()
		boots = append(boots, prove())
	}
	n.stop()
	setOffline(true, n)
	n.start()
	honest := proto.CloneOf(lagging)
	honest.LagMs = lagMs
	n.tell(homes[0].ID, lagging) // The agent claims a boot.
	n.tell(homes[0].ID, lagging)
	n.tell(homes[2].ID, honest)
	n.tell(homes[1].ID, lagging)
	for _, boot := range boots {
		w.run(100 * time.Millisecond)
		n.tell(homes[0].ID, boot)
	}
	setOffline(false, n)
	w.run(5 * time.Second)
	return w.contested()
}
