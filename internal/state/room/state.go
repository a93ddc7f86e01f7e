package room

import (
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// State is how a service stands with its bandwidth. Room that is free goes to those that are Returning or Starting, then to those
// that are Overbooking, and then to all who ask for it, by their fact.Right's Rank.
type State uint8

// The states. Those from Holding on have a path, and keep its room though it is down.
const (
	// Unsold ones have no bandwidth, or can have no path.
	Unsold State = iota
	// Asking ones have had no answer, and Waiting ones were refused.
	Asking
	Waiting
	// Starting ones were admitted, and have some of their rules.
	Starting
	// Returning ones have lost their rules, to a boot or a change, and not the rate that they were granted.
	Returning

	// Holding ones have their bandwidth.
	Holding
	// Raising ones ask for more than they have, and Capped ones were refused that.
	Raising
	Capped
	// Overbooking ones were given a path with no room, after a failure. They give way first, and can ask for nothing.
	Overbooking
)

// Entered reports whether a service has a path.
func (s State) Entered() bool { return s >= Holding }

// Asks reports whether it has less than its bandwidth, and wants that.
func (s State) Asks() bool { return s != Unsold && s != Holding && s != Overbooking }

// Rules is what the view has of a service's rules.
type Rules struct {
	// Ingress is nil if it has none. Entered says that it leads into a lawful chain, and Staged that a chain is laid which it may turn to.
	Ingress         *fabric.Held
	Entered, Staged bool
}

// StateOf returns that of a service with a bandwidth.
func StateOf(s *plan.Service, right fact.Right, r Rules) State {
	refused := r.Ingress != nil && r.Ingress.Refused.Rate == uint64(s.Bandwidth)
	switch {
	case r.Entered && r.Ingress.Overbooks():
		return Overbooking
	case r.Entered && r.Ingress.Rate >= uint64(s.Bandwidth):
		return Holding
	case r.Entered && refused:
		return Capped
	case r.Entered:
		return Raising
	case right.Granted != 0:
		return Returning
	case r.Staged:
		return Starting
	case refused && r.Ingress.Parked():
		return Waiting
	}
	return Asking
}
