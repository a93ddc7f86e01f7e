package fact

// Status says whether a link may carry routes, and if not, why.
type Status uint8

// The statuses. Where several apply, a link has the first.
const (
	// Down means that the two ends' newest statements are not the same "up".
	Down Status = iota
	// Unplanned links are up between ports that the plan does not wire together.
	Unplanned
	// BelowFloor links are up at a cost under the plan's floor.
	BelowFloor
	// Revoked links are up, but the plan has revoked an end. If it has revoked both, neither can report the
	// link down, so it has this status whatever else applies.
	Revoked
	// Contested links are up, but the key of an end has two holders.
	Contested
	// Drained links are up, but they or an end are drained.
	Drained
	Usable
)

var statusText = [...]string{
	Down:       "down",
	Unplanned:  "quarantined: not in the planned wiring",
	BelowFloor: "quarantined: below its cost floor",
	Revoked:    "an end is revoked",
	Contested:  "an end's key is contested",
	Drained:    "drained",
	Usable:     "usable",
}

// String explains the status.
func (s Status) String() string { return statusText[s] }

// Quarantined reports whether the link is up against the plan, which calls for an alarm.
func (s Status) Quarantined() bool { return s == Unplanned || s == BelowFloor }

// Terms is what the plan says, at one time, of a link between two ports.
type Terms struct {
	// Floor is the least cost allowed, or 0 if the plan does not wire the ports together.
	Floor uint32
	// Revoked says that an end is revoked, and Retired that both are.
	Revoked, Retired, Drained bool
}

// Link is two ports, and what their statements and the plan make of them.
type Link struct {
	A, B Port
	Terms
	// Contested is whether either end's Stream is.
	Contested bool
}

// Status is the one rule for whether a link is usable.
func (l *Link) Status() Status {
	switch {
	case !Joined(&l.A, &l.B):
		return Down
	case l.Retired:
		return Revoked
	case l.Floor == 0:
		return Unplanned
	case l.A.Cost < l.Floor:
		return BelowFloor
	case l.Revoked:
		return Revoked
	case l.Contested:
		return Contested
	case l.Drained:
		return Drained
	}
	return Usable
}

// Cost returns the cost that both ends signed, or 0 if the link is down.
func (l *Link) Cost() uint32 {
	if !Joined(&l.A, &l.B) {
		return 0
	}
	return l.A.Cost
}
