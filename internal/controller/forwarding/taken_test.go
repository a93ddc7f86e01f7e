package forwarding_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli/trace"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The old first rule gives the very label that the new path would choose, as when the salts of their ends collide.
func TestANewPathKeepsOffAnOldFirstRulesLabelThoughItIsItsOwn(t *testing.T) {
	for _, wait := range []int{0, 64} { // Labels have two colours.
		w := wired(t, "w-m:1 m-e:1 m-fw:1 x-m:1")
		from := func(sw string) []*pb.PlanService { return []*pb.PlanService{w.service("web", prefix, sw, "e")} }
		w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: "x", Region: "north", Role: "edge"}}, Services: from("x")}))
		w.settle()
		w.want("x m e", trace.Delivered)
		door := slices.Collect(maps.Values(w.devices[w.id("x")].flows))
		w.Commit(w.Change(&pb.PlanEdit{Services: from("w")}))
		w.settle()
		w.run(wait)
		w.write("w", &pb.RuleChange{Set: door})
		w.devices[w.id("w")].deaf = true
		w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled, Services: from("x")}))
		w.watch(3 * 64)
		w.want("x m e", trace.Delivered)
	}
}
