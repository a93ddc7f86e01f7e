package plan_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestARemovedKeyIsNeverListedAgain(t *testing.T) {
	c := ring(1)
	p, pager := c.Plan, keys.Generate[keys.OnCall]().Public().Bytes()
	apply := func(edit *pb.PlanEdit) {
		p = must.Get(plan.FromRecords(must.Get(p.After(must.Get(p.NewChange(edit, "")))).Records()))
	}
	withOperators := func(operators [][]byte) *pb.PlanEdit {
		roster := p.NextRoster()
		roster.Operators = operators
		return &pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}
	}
	founders, enrol := p.NextRoster().Operators, &pb.PlanEdit{Access: []*pb.PlanAccess{{Key: pager, Role: plan.OnCall, Name: "pager"}}}
	apply(enrol)
	apply(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: pager}}})
	apply(withOperators(founders[1:]))
	apply(unwire)
	for _, edit := range []*pb.PlanEdit{enrol, withOperators(founders)} {
		_, err := p.NewChange(edit, "")
		wantError(t, err, "was removed")
	}
	if len(p.Access()) != len(c.Plan.Access()) {
		t.Errorf("it lists %v", p.Access())
	}
}
