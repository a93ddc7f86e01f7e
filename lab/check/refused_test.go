package check_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// A cut names the batch of a change that the plan does not admit, and the block leaves the change out.
func TestARefusedPlanChangeIsNoViolation(t *testing.T) {
	d := smallDrill(t, 1, 1)
	offer := func(c *plan.Change, admitted bool) {
		t.Helper()
		entry, report := c.Entry(), d.report(0)
		if err := d.view.Edit().Admit(must.Get(evidence.Parse(entry)), d.now); (err == nil) != admitted {
			t.Fatalf("admitting it: %v", err)
		}
		if d.named = []lanes.ID{d.batch(7, entry, report)}; admitted {
			d.commit(entry, report)
		} else {
			d.commit(report)
		}
		d.ask(d.w.Queries[:20]...)
	}
	sign := func(edit *pb.PlanEdit, ends ...plan.Drain) *plan.Change {
		c := must.Get(d.view.Plan().NewChange(edit, "", ends...))
		for _, key := range d.Operators {
			c.Sign(key)
		}
		c.Submit(d.Reader, time.UnixMicro(d.now))
		return c
	}
	end, far := d.end(40, 1), d.end(40, 0)
	port := &pb.PlanPort{Switch: end.Switch, Port: end.Port}
	drain := func(length time.Duration) *plan.Change {
		return sign(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: port, Until: d.now + length.Microseconds()}}})
	}
	before := d.view.Plan().Hash()
	offer(drain(2*plan.MaxDrain), false)
	offer(drain(time.Hour), true)

	// The drain can stay with only one of the link's ends.
	rewire := &pb.PlanEdit{Unwire: []*pb.PlanPort{port}, Wire: []*pb.PlanLink{
		{A: end.Switch, APort: end.Port, B: far.Switch, BPort: "x", Floor: 3},
		{A: end.Switch, APort: "y", B: far.Switch, BPort: far.Port, Floor: 3},
	}}
	offer(sign(rewire), false)
	knowing := sign(rewire, d.view.Plan().Drains()...)
	knowing.Judged = before
	offer(knowing, false)
	knowing.Judged = d.view.Plan().Hash()
	offer(knowing, true)

	out := d.write()
	report := must.Get(check.Run(filepath.Join(out, "history"), check.WithExports(filepath.Join(out, "export"))))
	if d.expectClean(report); report.Checked["plan changes"] != 2 {
		t.Errorf("it checked %d plan changes", report.Checked["plan changes"])
	}
}

func (d *drill) withdrawal(w *pb.PlanWithdrawal) []byte {
	return must.Get(d.view.Plan().NewOnCallChange(&pb.PlanEdit{Withdrawal: w}, "")).Entry()
}

func TestAWithdrawalIsNoViolation(t *testing.T) {
	d := smallDrill(t, 1, 1)
	d.commit(d.report(0))
	unwanted := must.Get(d.Sign(d.view.Plan(), &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
	d.commit(d.withdrawal(unwanted.Withdraw(d.Operators[2])))
	d.commit(d.report(0))
	d.commit(d.change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}}))
	d.commit(d.withdrawal(must.Get(d.Sign(d.view.Plan(), &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5003}})).Withdraw(d.Operators[0])))
	d.commit(d.report(0))
	out := d.write()
	d.expectClean(must.Get(check.Run(filepath.Join(out, "history"), check.WithExports(filepath.Join(out, "export")))))
}
