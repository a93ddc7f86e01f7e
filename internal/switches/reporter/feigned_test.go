package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestTwoLiarsThatFeignOverloadCannotKeepASwitchFromTheOtherControllers(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	for _, home := range n.homes {
		w.down[home.ID] = true
	}
	n.connect()
	var feign func()
	feign = func() {
		for _, liar := range n.homes[:2] {
			n.do(func(m *reporter.Machine) {
				must.Pass(t, m.Receive(w.now, liar.ID, &pb.HomeMessage{Credit: receipt.RestingCredit, RetryAfterMs: 6000}))
			})
		}
		w.after(10*time.Millisecond, feign)
	}
	feign()
	if took := w.timeTo(n.setFlow(1, "east")); took > 5*time.Second {
		t.Errorf("the first change took %v", took)
	}
	for i := range 100 {
		if took := w.timeTo(n.setFlow(i, "west")); took > 600*time.Millisecond {
			t.Fatalf("a later change took %v", took)
		}
		w.run(500 * time.Millisecond)
	}
}
