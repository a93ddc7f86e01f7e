package rule

// Label is what a service's packet carries from one rule to the next. From the top, its bits are:
//
//	27  the service
//	 1  whether the packet is IPv6
//	 3  the stage
//	22  the rank, which falls at every rule
//	 2  the form, 1, which keeps the low 20 bits from being one of MPLS's reserved labels
//	 9  a salt, which tells a service's detours apart.
//
// In any stage but Cleared, the bits below the stage are laid out to name a [Waypoint].
//
// A label holds only what a rule is judged by. All else about a service, such as its ends, is found by its number.
// journal/label-layout.md shows how tenants, several waypoints and the reuse of numbers fit.
type Label uint64

const (
	saltBits, formBits, rankBits, stageBits = 9, 2, 22, 3

	plainForm = 1

	rankShift    = saltBits + formBits
	stageShift   = rankShift + rankBits
	familyShift  = stageShift + stageBits
	serviceShift = familyShift + 1

	// MaxService is the highest service number that a label can hold.
	MaxService = 1<<(64-serviceShift) - 1
	// TopRank is above the rank of every label.
	TopRank = 1 << rankBits

	// ServiceMask selects a label's service.
	ServiceMask Label = MaxService << serviceShift
	// FamilyBit is set in the label of an IPv6 packet.
	FamilyBit Label = 1 << familyShift
	// StageMask selects a label's stage.
	StageMask Label = (1<<stageBits - 1) << stageShift
)

// Stage says where a packet is in relation to its waypoint's filter.
type Stage uint8

// The stages. Rules that an earlier release left may have the values between.
const (
	// Cleared is that of a packet under no policy.
	Cleared Stage = 0
	// Awaiting is that of a packet on its way to the waypoint.
	Awaiting Stage = 5
	// Filtering is that of a packet which the waypoint has handed to its filter. No link carries such a label.
	Filtering Stage = 6
	// Passed is that of a packet which the filter has given back.
	Passed Stage = 7
)

// After returns the stage in which a rule gives a packet on, to the filter or else to a link.
func (s Stage) After(filter bool) Stage {
	switch {
	case filter:
		return Filtering
	case s == Filtering:
		return Passed
	}
	return s
}

// Bits returns the stage in its place in a label.
func (s Stage) Bits() Label { return Label(s) << stageShift }

// NewLabel puts a label together that names no waypoint. It keeps only the low bits of the salt.
func NewLabel(service uint32, ipv6 bool, stage Stage, rank, salt uint32) Label {
	return upperBits(service, ipv6, stage) | Label(rank)<<rankShift | plainForm<<saltBits | Label(salt%(1<<saltBits))
}

func upperBits(service uint32, ipv6 bool, stage Stage) Label {
	l := Label(service)<<serviceShift | stage.Bits()
	if ipv6 {
		l |= FamilyBit
	}
	return l
}

// Service returns the number of the label's service, or 0 if the label is none of ours.
func (l Label) Service() uint32 { return uint32(l >> serviceShift) }

// IPv6 reports whether the packet under the label is IPv6, and not IPv4.
func (l Label) IPv6() bool { return l&FamilyBit != 0 }

// Stage returns where the packet is in relation to its filter.
func (l Label) Stage() Stage { return Stage(l & StageMask >> stageShift) }

// Rank returns a number that falls at every rule.
func (l Label) Rank() uint32 {
	if l.named() {
		return uint32(l >> shortSaltBits % (1 << shortRankBits))
	}
	return uint32(l >> rankShift % TopRank)
}

// WellFormed reports whether a label has one of the two layouts. Nothing is known of where any other leads.
func (l Label) WellFormed() bool {
	return l.named() || l.Stage() == Cleared && l>>saltBits%(1<<formBits) == plainForm
}

func (l Label) named() bool { return l.Stage() >= Awaiting }
