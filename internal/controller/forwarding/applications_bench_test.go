package forwarding_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// BenchmarkApplications has an application put 2,000 services of each kind on the reference network, all at once. It gives
// the rounds until no more of them come up, and the time of a round meanwhile and while a link's cost changes in each.
func BenchmarkApplications(b *testing.B) {
	const count = 2000
	net := must.Get(gen.Generate("meridian", 1, gen.Overrides{Services: new(count), Seconds: new(1)})).Network
	rows := net.Services
	net.Services = nil
	for _, kind := range []string{"plain", "avoiding", "paired", "tight", "walled-in"} {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				w := newWorld(b, net)
				a := w.Grant(&pb.PlanGrant{Name: "a"})
				for some := range slices.Chunk(w.putsOf(kind, rows), 20) {
					if outcome := a.Write(some...); outcome.Refusal != 0 {
						b.Fatal(outcome.Reason)
					}
				}
				round := func() time.Duration {
					defer w.deliverInOneBlock()
					began := time.Now()
					w.decide()
					return time.Since(began)
				}
				var laying, after []time.Duration
				carrying, rounds := 0, 0
				for len(laying) < rounds+64 {
					if laying = append(laying, round()); w.deriver.Summary().Carrying > carrying {
						carrying, rounds = w.deriver.Summary().Carrying, len(laying)
					}
				}
				for link := range uint32(64) {
					w.raise(link, 1)
					after = append(after, round())
				}
				median := func(all []time.Duration) float64 {
					return slices.Sorted(slices.Values(all))[len(all)/2].Seconds() * 1000
				}
				b.ReportMetric(float64(carrying), "carrying")
				b.ReportMetric(float64(rounds), "rounds")
				b.ReportMetric(median(laying[:rounds+1]), "ms/laying-round")
				b.ReportMetric(median(after), "ms/later-round")
			}
		})
	}
}

func (w *world) putsOf(kind string, rows []netfile.Service) (puts []*pb.Operation) {
	for i, row := range rows {
		var c *pb.ServiceConstraints
		switch r, _ := w.routers.At(w.View).Route(uint32(w.id(row.From)), uint32(w.id(row.To))); {
		case kind == "paired":
			row, c = rows[i&^1], &pb.ServiceConstraints{DiverseFrom: fmt.Sprint(i ^ 1)}
		case kind == "tight": // The second of the pair has no room for a way of its own.
			r, _ = w.routers.At(w.View).Route(uint32(w.id(rows[i&^1].From)), uint32(w.id(rows[i&^1].To)))
			row, c = rows[i&^1], &pb.ServiceConstraints{DiverseFrom: fmt.Sprint(i ^ 1), MaxCost: r.Cost + r.Cost/50}
		case kind == "walled-in": // Every search fails.
			c = new(pb.ServiceConstraints)
			for _, link := range w.Plan.LinksOf(w.id(row.To)) {
				c.AvoidLinks = append(c.AvoidLinks, row.To+":"+w.Plan.Link(link).From(w.id(row.To)).Port)
			}
			c.AvoidLinks = c.AvoidLinks[:min(len(c.AvoidLinks), plan.MaxAvoided)]
		case kind == "avoiding" && len(r.Links) > 0:
			l := w.Plan.Link(r.Links[len(r.Links)/2])
			c = &pb.ServiceConstraints{AvoidLinks: []string{w.Plan.Switch(l.A).Name + ":" + l.APort}}
		}
		puts = append(puts, putWith(fmt.Sprint(i), fmt.Sprintf("10.%d.%d.0/24", i/256, i%256), row.From, row.To, c))
	}
	return puts
}
