package forwarding_test

import (
	"fmt"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/state/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Such an agent leaves only its trap, so the operator's flows would take the labelled packets.
func TestNoLabelIsSentToASwitchThatHasTurnedReportOnly(t *testing.T) {
	t.Parallel()
	for _, sw := range []string{"m", "e"} {
		w := wired(t, "w-m:1 m-e:1")
		w.settle()
		w.wipe(int(w.id(sw)))
		w.write(sw, &pb.RuleChange{Set: []*pb.Flow{{Priority: 65535, Cookie: rule.TrapCookie, Match: &pb.Match{Other: "eth_type=0x88b5"}}}})
		w.devices[w.id(sw)].deaf = true
		for range 2 * 64 {
			w.step()
			w.want("w", trace.Dropped)
		}
		w.devices[w.id(sw)].deaf = false
		w.wipe(int(w.id(sw))) // With a trap, a trace would ask for a flow in table 1.
		w.run(3)
		w.want("w m e", trace.Delivered)
	}
}

func TestAPathIsFoundPastAnyNumberOfSwitchesThatHaveNoGate(t *testing.T) {
	t.Parallel()
	links := "w-m:2 m-e:2"
	for i := range 20 {
		links += fmt.Sprintf(" w-r%d:1 r%[1]d-e:1", i)
	}
	w, wall := wired(t, links), &pb.Flow{Priority: rule.FencePriority, Cookie: rule.FenceCookie, Match: &pb.Match{Label: rule.AnyLabel}}
	w.write("e", &pb.RuleChange{Set: []*pb.Flow{wall, rule.TokenGate("m")}})
	w.runPurely(3)
	w.want("w m e", trace.Delivered)
}
