package fact

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Member reads the name and key of a present or former controller. It is zero if there has been none.
func (r *Reader) Member(m ident.Member) plan.Controller {
	c, _ := record(r, PlanKey(plan.MemberKey(m)), func(value []byte) (plan.Controller, error) { return plan.DecodeController(m, value) })
	return c
}
