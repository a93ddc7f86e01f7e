package forwarding_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAPolicyThatNoSwitchOfAPathHearsIsCountedUntilOneDoes(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"w", "m", "e"} {
		w := wired(t, "w-m:1 m-e:1 m-fw:1")
		expect := func(services int) {
			t.Helper()
			for range 2 * 64 {
				if w.step(); w.deriver.Summary().Exposure != (forwarding.Exposure{Services: services}) {
					t.Fatalf("%s: %+v; want %d services", first, w.deriver.Summary().Exposure, services)
				}
			}
		}
		expect(0)
		for _, d := range w.devices {
			d.deaf = true
		}
		w.Commit(w.Change(&pb.PlanEdit{Policies: firewalled}))
		expect(1)
		w.devices[w.id(first)].deaf = false
		w.step()
		expect(0)
	}
}

func TestAPathThroughARevokedFirewallIsABreachUntilAnySwitchStopsIt(t *testing.T) {
	t.Parallel()
	w := wired(t, "w-fw:1 fw-e:1")
	w.demand("firewall")
	w.settle()
	w.devices[w.id("w")].deaf, w.devices[w.id("fw")].deaf = true, true
	fw := w.View.Plan().Switch(w.id("fw"))
	w.Commit(w.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: fw.Name, Region: fw.Region, Role: string(fw.Role), Revoke: true}}}))
	for _, breaches := range []int{1, 0} {
		if w.runPurely(1); w.deriver.Summary().Exposure.Services != breaches {
			t.Fatalf("%+v; want %d in breach", w.deriver.Summary(), breaches)
		}
	}
}
