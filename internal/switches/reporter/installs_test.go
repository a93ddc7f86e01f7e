package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// admit returns how many of a change's flows the driver is to set.
func (n *node) admit(change *pb.RuleChange) (set int) {
	n.do(func(m *reporter.Machine) { set = len(m.Admit(n.world.now, change)) })
	return set
}

func turn(from, to *pb.Flow) *pb.RuleChange {
	return &pb.RuleChange{Set: []*pb.Flow{to}, Expect: []uint32{decision.Fingerprint(from)}}
}

func TestAStepForAnotherStateOfItsRuleIsSkipped(t *testing.T) {
	n := started(t, 2, 1).nodes[0]
	a, b, c := flow(1, "a"), flow(1, "b"), flow(1, "c")
	n.setFlow(1, "a")
	for _, step := range []struct {
		what   string
		change *pb.RuleChange
		want   int
	}{
		{"an addition of a flow that is there", turn(nil, b), 0},
		{"a turn of a flow that has gone", turn(flow(2, "a"), flow(2, "b")), 0},
		{"a turn from another state", turn(c, b), 0},
		{"a turn", turn(a, b), 1},
		{"the same, which the driver may have lost", turn(a, b), 1},
		{"another while that is under way", turn(a, c), 0},
		{"a step with no condition", &pb.RuleChange{Set: []*pb.Flow{c}}, 1},
	} {
		if got := n.admit(step.change); got != step.want {
			t.Errorf("%s sets %d flows", step.what, got)
		}
	}
}

func TestABarrierIsAnsweredOnlyBehindTheStepsBeforeIt(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := started(t, 2, 1)
		n := w.nodes[0]
		n.setFlow(1, "a")
		w.settle()
		n.admit(turn(flow(1, "a"), flow(1, "b")))
		barrier := &pb.RuleChange{Barrier: w.View().Time()}
		for range 14 {
			n.admit(barrier)
			if w.run(time.Second); w.View().Acknowledged(n.id) != 0 {
				t.Fatal("the barrier is answered while a turn is under way")
			}
		}
		if lost {
			w.run(time.Second)
			n.admit(barrier)
		} else {
			n.setFlow(1, "b")
		}
		if w.settle(); w.View().Acknowledged(n.id) != barrier.Barrier {
			t.Errorf("with the turn lost %v, the barrier is not answered", lost)
		}
	}
}
