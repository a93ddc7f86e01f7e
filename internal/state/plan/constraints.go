package plan

import (
	"slices"

	"github.com/cairn-sdn/cairn/proto/pb"
)

// Constraints limits the paths of a service. It is an encoded pb.ServiceConstraints with its lists
// in order, so that equal constraints compare equal. It is empty if there are none.
type Constraints string

// ConstraintsOf encodes constraints, which may be nil.
func ConstraintsOf(c *pb.ServiceConstraints) Constraints {
	if c == nil {
		return ""
	}
	set := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	return Constraints(encode(&pb.ServiceConstraints{
		AvoidSwitches: set(c.AvoidSwitches), AvoidLinks: set(c.AvoidLinks), AvoidDucts: set(c.AvoidDucts), MaxCost: c.MaxCost, DiverseFrom: c.DiverseFrom,
	}))
}

// Wire decodes the constraints. It gives nil if there are none.
func (c Constraints) Wire() *pb.ServiceConstraints {
	if c == "" {
		return nil
	}
	wire := new(pb.ServiceConstraints)
	_ = wire.UnmarshalVT([]byte(c)) // ConstraintsOf encoded it.
	return wire
}
