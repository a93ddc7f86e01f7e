package change_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/costs"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// routerOf does without the links of a plan's one drain.
func routerOf(p *plan.Plan) *route.Router {
	table := costs.New(p.NumLinks()).Edit()
	for id := range uint32(p.NumLinks()) {
		if drains := p.Drains(); len(drains) == 0 || !drains[0].Covers(p.Link(id)) {
			table.Set(id, p.Link(id).Floor)
		}
	}
	return must.Get(route.New(p.Topology())).At(table.Table())
}

// routesWithout counts by search the routes between switches other than skipped.
func routesWithout(p *plan.Plan, skipped string) (count int) {
	router := routerOf(p)
	skip, skips := p.Named(skipped)
	for src := range uint32(p.NumSwitches()) {
		for dst := range uint32(p.NumSwitches()) {
			if _, ok := router.Route(src, dst); ok && src != dst && (!skips || src != uint32(skip) && dst != uint32(skip)) {
				count++
			}
		}
	}
	return count
}

func TestADrainIsRefusedExactlyWhenTheRouterLosesRoutes(t *testing.T) {
	refused := 0
	const seeds = 300
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 1))
		n := randomNetwork(r)
		n.Services = nil
		n.Switches[r.IntN(5)].Role = netfile.Firewall
		n.Policies = []netfile.Policy{{FromRegion: n.Switches[0].Region, ToRegion: n.Switches[1].Region, Via: netfile.Firewall}}
		base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1, N: 4})).Plan
		target, skipped := n.Links[r.IntN(len(n.Links))].Ends()[0], ""
		if r.IntN(2) == 0 {
			target.Name, skipped = "", target.Switch
		}
		now := time.UnixMicro(base.Founded())
		p := must.Get(change.Drain(base, now, target, time.Hour, ""))
		lost, err := routesWithout(base, skipped)-routesWithout(p.Next, skipped), change.CheckDrain(p, now, byRoutes)
		if (lost > 0) != change.IsObjection(err) || lost > 0 && !strings.Contains(err.Error(), fmt.Sprintf("lose %d routes: it ", lost)) {
			t.Fatalf("seed %d: draining %v loses %d routes, and got %v", seed, target, lost, err)
		}
		refused += min(lost, 1)
	}
	if refused == 0 || refused == seeds {
		t.Errorf("%d of %d drains were refused", refused, seeds)
	}
}

func TestADrainIsRefusedExactlyWhenAServiceLosesItsRoute(t *testing.T) {
	alone, spared := 0, 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		n := randomNetwork(r)
		n.Switches[r.IntN(5)].Role = netfile.Firewall
		n.Policies = []netfile.Policy{{FromRegion: n.Switches[0].Region, ToRegion: n.Switches[1].Region, Via: netfile.Firewall}}
		n.Services = []netfile.Service{{Name: "pay", Prefix: netip.MustParsePrefix("10.0.0.0/8"), From: n.Switches[0].Name, To: n.Switches[r.IntN(5)].Name}}
		base := must.Get(bootstrap.New(n, bootstrap.Options{Seed: 1, N: 4})).Plan
		target := n.Links[r.IntN(len(n.Links))].Ends()[0]
		if r.IntN(2) == 0 {
			target.Name = ""
		}
		now := time.UnixMicro(base.Founded())
		p := must.Get(change.Drain(base, now, target, time.Hour, ""))
		lost, err := must.Get(change.EffectOf(p, now)).Services.Lost, change.CheckDrain(p, now, byRoutes)
		pay := base.Services()[0]
		_, had := routerOf(base).Route(uint32(pay.From), uint32(pay.To))
		_, has := routerOf(p.Next).Route(uint32(pay.From), uint32(pay.To))
		if want := had && (!has || target == netfile.Port{Switch: n.Services[0].From}); want != (lost > 0) {
			t.Fatalf("seed %d: the preview of draining %v loses %d services, and by the router that is wrong", seed, target, lost)
		}
		if named := change.IsObjection(err) && strings.Contains(err.Error(), "their traffic: pay"); named != (lost > 0) {
			t.Fatalf("seed %d: draining %v loses %d services, and got %v", seed, target, lost, err)
		}
		if spared += 1 - lost; lost > 0 && !strings.Contains(err.Error(), "routes") {
			alone++
		}
	}
	if alone == 0 || spared == 0 {
		t.Errorf("%d drains were refused for the service alone, and %d spared it", alone, spared)
	}
}
