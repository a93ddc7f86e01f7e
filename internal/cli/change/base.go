package change

import "github.com/cairn-sdn/cairn/internal/state/plan"

// Base returns the plan that the draft follows.
func (d *Draft) Base() *plan.Plan { return d.base }
