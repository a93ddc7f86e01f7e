package forwarding_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/forwarding"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// BenchmarkFirewallCutOff lays 40,000 services, and cuts off the busiest firewall. It decides one round in eight, as
// controllers that are behind do. The switches report at once.
func BenchmarkFirewallCutOff(b *testing.B) {
	made, err := gen.Generate("tenth", 1, gen.Overrides{Services: new(40_000), Seconds: new(1)})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		w := newWorld(b, made.Network)
		restore := func(name string) {
			var took time.Duration
			most, waits := 0, 0
			for down := 1; down > 0; w.deliverInOneBlock() {
				w.Pass(7 * forwarding.Tick)
				w.round.View = w.View
				began := time.Now()
				w.decide()
				took += time.Since(began)
				down = w.deriver.Summary().Down
				most, waits = max(most, down), waits+down
			}
			b.ReportMetric(float64(most), name+"-services")
			b.ReportMetric(float64(waits)/float64(most), name+"-rounds/service")
			b.ReportMetric(float64(took.Milliseconds()), name+"-ms")
		}
		restore("lay")
		passing, busiest, router := map[uint32]int{}, uint32(0), w.routers.At(w.View)
		for _, s := range w.View.Plan().Services()[:2000] {
			if r, _ := router.Route(uint32(s.From), uint32(s.To)); r.Waypoint != route.NoWaypoint {
				sw := r.Switches[r.Waypoint]
				if passing[sw]++; passing[sw] > passing[busiest] {
					busiest = sw
				}
			}
		}
		for _, link := range w.View.Plan().LinksOf(ident.Switch(busiest)) {
			w.cut(link)
		}
		restore("cut")
	}
}

// deliverInOneBlock keeps block time from running on with the number of switches.
func (w *world) deliverInOneBlock() {
	var reports []*evidence.Entry
	for sw, d := range w.devices {
		for _, change := range d.inbox {
			d.install(change)
		}
		reports, d.inbox, d.unreported = append(reports, w.S[sw].Reports(d.unreported)...), nil, nil
	}
	w.Commit(reports...)
}
