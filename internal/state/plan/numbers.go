package plan

import (
	"encoding/binary"
	"slices"
)

// A switch that is out of reach keeps its rules, and they bear their service's number. So a plan must not give out a number
// that another has: one that a recovery lost, or an earlier cluster's. It takes them from a run that starts at a place
// which the cluster's name picks, and each recovery moves on to the run of its epoch.
//
// Numbers have the 27 bits that a header has room for. Earlier releases counted from 1, so no run starts below runLength.
const runLength, runs = 1 << 20, 126

// The plan keeps to the first planRuns from its cluster's place on. The others are the ring of applications' services.
const (
	planRuns = 62
	// RingSize is how many numbers that has.
	RingSize = (runs - planRuns) * runLength
	// ringLeap is the golden section of the ring, so that the places of several epochs lie far apart.
	ringLeap = RingSize * 618034 / 1000000
)

// RingNumber returns the number that is next for an application's service, after so many. Each recovery leaps ahead.
func (h *Head) RingNumber(passed uint64) uint32 {
	place := uint32((passed + h.Roster.LastRecovery*ringLeap) % RingSize)
	return runLength + (h.firstRun()+planRuns*runLength+place)%(runs*runLength)
}

// Order puts services' numbers in the order in which they were given out, the operators' first, until the ring comes round.
func (h *Head) Order(number uint32) uint64 {
	if number < runLength {
		return uint64(number)
	}
	return uint64(runLength + (number+(runs-1)*runLength-h.firstRun())%(runs*runLength))
}

// Rank is Order for a number that is in use after so many of the ring's have been passed. It holds however often the ring comes round.
func (h *Head) Rank(number uint32, passed uint64) uint64 {
	const ringStart = (1 + planRuns) * runLength
	order, now := h.Order(number), passed+h.Roster.LastRecovery*ringLeap
	if order < ringStart || now < order-ringStart {
		return order
	}
	return order + (now-(order-ringStart))/RingSize*RingSize
}

// usesRing reports whether the plan has numbers of the ring, as it can only after an earlier release's recovery into a late epoch.
func (p *Plan) usesRing() bool {
	return p.InRing(p.head.lastService) || slices.ContainsFunc(p.services, func(s Service) bool { return p.InRing(s.ID) })
}

// InRing reports whether a number is of those for applications' services.
func (p *Plan) InRing(number uint32) bool {
	return number >= runLength && (number+(runs-1)*runLength-p.head.firstRun())%(runs*runLength) >= planRuns*runLength
}

// HadServices reports whether the plan has, or ever had, a service.
func (p *Plan) HadServices() bool { return p.ServicesEver() > 0 }

// ServicesEver counts the services that the plan has had, removed ones included.
func (p *Plan) ServicesEver() int { return int(p.head.servicesEver()) }

func (h *Head) servicesEver() uint32 {
	if h.lastService < runLength {
		return h.lastService
	}
	return (h.lastService - h.firstRun()) % runLength
}

func (h *Head) firstRun() uint32 { return binary.BigEndian.Uint32(h.Cluster[:]) % (runs * runLength) }

// startRun goes on counting in the run of an epoch. The services keep the numbers that they have.
func (h *Head) startRun(epoch uint64) {
	h.lastService = runLength + (h.firstRun()+uint32(epoch%runs)*runLength)%(runs*runLength) + h.servicesEver()
}
