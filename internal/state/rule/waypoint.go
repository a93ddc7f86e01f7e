package rule

// Waypoint names the one switch whose filter a packet must pass. All the labels of a path name the same, so any
// one rule tells where its packets meet their policy.
type Waypoint uint32

// A label that names a waypoint has these bits below its stage, from the top:
//
//	20  the waypoint
//	 9  the rank. It is never 0, so the low 20 bits are none of MPLS's reserved labels.
//	 4  the salt
const (
	shortSaltBits, shortRankBits, waypointBits = 4, 9, 20

	waypointShift = shortSaltBits + shortRankBits

	// NoWaypoint is that of a path under no policy.
	NoWaypoint Waypoint = 0
	// MaxWaypoint is the highest name.
	MaxWaypoint Waypoint = 1<<waypointBits - 1
)

// TopRank returns what is above the rank of every label that names w.
func (w Waypoint) TopRank() uint32 {
	if w == NoWaypoint {
		return TopRank
	}
	return 1 << shortRankBits
}

// Label is NewLabel for a label that names w.
func (w Waypoint) Label(service uint32, ipv6 bool, stage Stage, rank, salt uint32) Label {
	if w == NoWaypoint {
		return NewLabel(service, ipv6, stage, rank, salt)
	}
	return upperBits(service, ipv6, stage) | Label(w)<<waypointShift | Label(rank)<<shortSaltBits | Label(salt%(1<<shortSaltBits))
}

// Waypoint returns what the label names.
func (l Label) Waypoint() Waypoint {
	if !l.named() {
		return NoWaypoint
	}
	return Waypoint(l>>waypointShift) & MaxWaypoint
}

// Under a policy of several roles a path has a leg for each, whose labels name that leg's waypoint. The rule after a filter starts the
// next leg, in the stage Awaiting, and only the last leg has the stage Passed. The legs divide the ranks among them, the first
// taking the highest, so any one label shows which role its waypoint must have.

// Band returns the ranks that those of one of so many legs lie between.
func (w Waypoint) Band(leg, legs int) (floor, top uint32) {
	width := w.TopRank() / uint32(legs)
	return width * uint32(legs-1-leg), width * uint32(legs-leg)
}

// Leg returns the one of so many that a label is for, counting from 0.
func (l Label) Leg(legs int) int {
	if legs <= 1 {
		return 0
	}
	_, width := l.Waypoint().Band(legs-1, legs)
	return max(0, legs-1-int(l.Rank()/width))
}
