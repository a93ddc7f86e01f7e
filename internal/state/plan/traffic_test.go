package plan_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func serviceEdit(bits byte, from, to uint32) *pb.PlanEdit {
	return &pb.PlanEdit{Services: []*pb.PlanService{{Name: "web", Prefix: []byte{10, 0, 0, 0, bits}, From: from, To: to}}}
}

func TestAServiceTakesANewNumberWithANewEnd(t *testing.T) {
	p := ring(1).Plan
	for _, step := range []struct {
		edit *pb.PlanEdit
		id   uint32
	}{{serviceEdit(8, 0, 1), 1}, {serviceEdit(16, 0, 1), 1}, {serviceEdit(16, 2, 1), 2}, {serviceEdit(16, 2, 3), 3}, {serviceEdit(8, 0, 1), 4}} {
		change := must.Get(p.NewChange(step.edit, ""))
		change.Submit(ring(1).Reader, noon)
		must.Pass(t, p.Admit(change.Bytes(), p.Founded()))
		p = must.Get(p.After(change))
		if s, _ := p.Service("web"); s.ID != step.id {
			t.Errorf("after %v the number is %d, not %d", step.edit, s.ID, step.id)
		}
	}
}

func TestAMoveUnderTheOldNumberIsOnlyReplayed(t *testing.T) {
	p := ring(1).Plan
	p = must.Get(p.After(must.Get(p.NewChange(serviceEdit(8, 0, 1), ""))))
	var wire pb.PlanChange
	must.Pass(t, wire.UnmarshalVT(must.Get(p.NewChange(serviceEdit(8, 2, 1), "")).Body))
	wire.Edit = must.Get(serviceEdit(8, 2, 1).MarshalVT())
	body := (&plan.Signed{Body: must.Get(wire.MarshalVT())}).Bytes()
	if s, _ := must.Get(p.Apply(body)).Service("web"); s.ID != 2 {
		t.Errorf("as a new change it gives %+v", s)
	}
	if s, _ := must.Get(p.ApplyUnderRules1(body)).Service("web"); s.ID != 1 || s.From != 2 {
		t.Errorf("a replay gives %+v", s)
	}
}
