package plan

import (
	"cmp"
	"fmt"
)

// CheckReferences refuses a plan in which one of the operators' services names a link, a duct or a partner that has gone
// since an earlier plan. Editing a plan checks only the services that it edits, and stored blocks rely on that.
func (p *Plan) CheckReferences(earlier *Plan) error {
	check := func(in *Plan, s Service) error { return cmp.Or(in.checkConstraints(s), in.checkPair(s)) }
	for _, s := range p.services {
		if s.Constraints == "" {
			continue
		}
		if err := check(p, s); err != nil && check(earlier, s) == nil {
			return fmt.Errorf("service %s relies on what this change takes away, so change or remove it too: %w", s.Name, err)
		}
	}
	return nil
}
