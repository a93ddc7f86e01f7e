package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/known"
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
	tag, unsaved := n.setFlow(1, "east"), 0
	if w.run(15 * time.Second); w.certified[tag].IsZero() {
		unsaved++
	}
	known.Bug(t, "feigned-overload-pins-switch", "the reports that are not saved", unsaved, 1)
}
