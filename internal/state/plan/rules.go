package plan

import (
	"fmt"
	"math"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Rules returns the version of the rules that the operators have signed for. New blocks are made under it.
func (h *Head) Rules() evidence.Rules { return max(h.rules, evidence.BaseRules) }

// Rules is Head.Rules.
func (p *Plan) Rules() evidence.Rules { return p.head.Rules() }

func (p *Plan) editRules(edit *pb.PlanEdit) error {
	if edit.Rules == 0 {
		return nil
	}
	next := evidence.Rules(min(edit.Rules, math.MaxUint8))
	if next <= p.Rules() {
		return fmt.Errorf("the cluster is under rules version %d already, and cannot move to version %d", p.Rules(), next)
	}
	p.head.rules = next
	return next.Check()
}
