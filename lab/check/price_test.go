package check_test

import (
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestCheckerAndViewAgreeOnLinksThatTakeThePlansCost(t *testing.T) {
	d := smallDrill(t, 1, 1)
	raised, rewired := new(pb.PlanEdit), new(pb.PlanEdit)
	for link := range 40 {
		a, b := d.end(link, 0), d.end(link, 1)
		if a.Switch == b.Switch {
			continue
		}
		d.commit(d.reportUp(link, evidence.PlanCost))
		port := &pb.PlanPort{Switch: a.Switch, Port: a.Port}
		raised.Unwire, rewired.Unwire = append(raised.Unwire, port), append(rewired.Unwire, port)
		raised.Wire = append(raised.Wire, &pb.PlanLink{A: a.Switch, APort: a.Port, B: b.Switch, BPort: b.Port, Floor: uint32(1 + 7*link)})
		// Every other link is then planned to a port that it is not cabled to.
		farPort := b.Port + []string{"", "x"}[link%2]
		rewired.Wire = append(rewired.Wire, &pb.PlanLink{A: a.Switch, APort: a.Port, B: b.Switch, BPort: farPort, Floor: 3})
	}
	for _, edit := range []*pb.PlanEdit{raised, rewired} {
		d.ask(d.w.Queries[:50]...)
		d.commit(d.change(edit))
	}
	d.ask(d.w.Queries[:50]...)
	out := d.write()
	d.expectClean(must.Get(check.Run(filepath.Join(out, "history"), check.WithExports(filepath.Join(out, "export")))))
}

func TestCheckerAndViewAgreeOnDucts(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.commit(d.change(&pb.PlanEdit{Wire: []*pb.PlanLink{
		{A: 0, APort: "p", B: 1, BPort: "q", Floor: 1, Ducts: "a"}, {A: 2, APort: "r", B: 1, BPort: "s", Floor: 1, Ducts: "a;b"},
	}}))
	d.commit(d.change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 1, Port: "q"}}}))
	out := d.write()
	d.expectClean(must.Get(check.Run(filepath.Join(out, "history"), check.WithExports(filepath.Join(out, "export")))))
}
