package reporter_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (n *node) setLongFlow(i int) reporter.Tag {
	f, tag := flow(i, "east"), n.world.tag()
	for range 15 {
		f.Actions = append(f.Actions, &pb.Action{Kind: &pb.Action_Other{Other: strings.Repeat("x", 240)}})
	}
	n.flows[flowKey(f)] = f
	n.do(func(m *reporter.Machine) { m.SetFlow(n.world.now, must.Get(reporter.NewFlow(f)), tag) })
	return tag
}

func TestNoFlowPastTheLimitIsCertifiedUntilThereIsRoom(t *testing.T) {
	const flows, spare = 9500, 500
	w := started(t, 1, 1)
	n := w.nodes[0]
	var tags []reporter.Tag
	for i := range flows {
		tags = append(tags, n.setLongFlow(i))
	}
	w.run(time.Minute)
	held := map[string]bool{}
	for f := range w.View().Flows(n.id) {
		held[flowKey(f)] = true
	}
	if len(held) == flows || n.machine.Status().Settled || len(n.problems) != 1 {
		t.Fatalf("the view holds %d flows; the status is %+v, and the problems %v", len(held), n.machine.Status(), n.problems)
	}
	for i, tag := range tags {
		if !w.certified[tag].IsZero() && !held[flowKey(flow(i, ""))] {
			t.Fatalf("flow %d is certified, and the view lacks it", i)
		}
	}
	for i := range spare {
		n.deleteFlow(i)
	}
	w.timeTo(tags[flows-1])
	w.settle()
}

func TestAPortPastTheLimitIsNotSettled(t *testing.T) {
	for full := range 2 { // One end reports the link, and tells the other that it is saved.
		w := started(t, 2, 1)
		n := w.nodes[full]
		for _, light := range []bool{true, false} {
			n.do(func(m *reporter.Machine) {
				for i := range fact.MaxPorts {
					m.SetPort(w.now, reporter.Port{Name: fmt.Sprint("old", i), Light: light}, 0)
				}
			})
		}
		w.settle()
		n.restart()
		f := &fibre{ends: [2]*node{w.nodes[0], w.nodes[1]}, port: [2]string{"extra", "extra"}}
		w.fibres = append(w.fibres, f)
		for end, node := range f.ends {
			node.do(func(m *reporter.Machine) { m.SetPort(w.now, reporter.Port{Name: f.port[end], Light: true}, 0) })
		}
		for range 50 {
			if w.run(100 * time.Millisecond); n.machine.Status().Settled {
				t.Fatalf("switch %d is settled, and the view has %+v", full, w.View().Port(n.id, "extra"))
			}
		}
	}
}
