package segment

// Adjacency is a switch's number for one link, or for its parallel links of one planned cost to one neighbour. A number
// never comes to name another link, or to lead to another neighbour. Numbers start at 1, and low ones take less room in a header.
type Adjacency uint16

// Hops lists the adjacency that each switch of a way takes, from the first.
type Hops []Adjacency

// The room in a header, in units of [Hops.Size]. Every link that carries services has room for both at once.
const (
	MaxLegSize    = 78
	MaxBackupSize = 40
	// MaxOnceSize is that of the longest leg whose packets bear their class in one place, where a switch can change it.
	MaxOnceSize = 20
)

// The highest numbers that have the sizes 1, 2 and 4.
const (
	MaxShortAdjacency  Adjacency = 10
	MaxMediumAdjacency           = MaxShortAdjacency + 3*16
	MaxAdjacency                 = MaxMediumAdjacency + 4096
)

// Nowhere is the one number that no link is given. A packet that comes to it is dropped, as at any number that is not in use.
const Nowhere = MaxAdjacency

// Size is the room that the number takes in a header.
func (a Adjacency) Size() int {
	switch {
	case a <= MaxShortAdjacency:
		return 1
	case a <= MaxMediumAdjacency:
		return 2
	}
	return 4
}

// Size is the room that the hops take in a header.
func (h Hops) Size() (size int) {
	for _, a := range h {
		size += a.Size()
	}
	return size
}

// Class selects the backups that a packet may take. It stands for what its services must keep away from.
type Class uint32

const (
	// Unconstrained is the class of the services that may go anywhere.
	Unconstrained Class = 0
	// Unprotected is the class for which no backup is ever laid.
	Unprotected Class = 1
)

// onceBits are all set in a class that is Once.
const onceBits Class = 7

// Once reports whether a packet of the class takes at most one backup on a leg of up to [MaxOnceSize]: the first makes it Unprotected.
func (c Class) Once() bool { return c&onceBits == onceBits }

// WithOnce returns the nearest class that is Once, or that is not.
func (c Class) WithOnce(once bool) Class {
	if once {
		return c | onceBits
	} else if c.Once() {
		return c - 1
	}
	return c
}

// Turn is a hop, and the one after it or 0 at the end of a leg.
type Turn struct{ Hop, Next Adjacency }

// Backup is a fast reroute. A switch takes it by itself while no link of the adjacency Failed is live.
type Backup struct {
	Failed Adjacency
	// Next is the hop after Failed in the packet's header: the backup goes round the neighbour, to where Next leads.
	// If it is 0, the backup goes round the link to the neighbour, and takes the packets that no other backup takes.
	// Only such a backup serves the last hop of a leg.
	Next  Adjacency
	Class Class
	Hops  Hops
}

// Members narrows an adjacency of parallel links to some of its ports, as when another is drained or costs more.
// With no ports it shuts the adjacency's links: they send no service's packet, and admit none, whatever their gates.
type Members struct {
	Adjacency Adjacency
	Ports     []string
}
