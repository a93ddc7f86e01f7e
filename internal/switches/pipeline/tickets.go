package pipeline

import "github.com/cairn-sdn/cairn/internal/state/segment"

// Ticket is what a packet bears through a filter or an appliance, and says how it goes on.
type Ticket struct {
	// Zone is the tenant's, for connection tracking. Step tells that tenant's rules apart.
	Zone, Step uint16
}

// Visit is one rule's use of the ingress filter or the waypoint.
type Visit struct {
	Tenancy
	Service uint32
	Payload segment.Payload
	Rule    RuleID
}

// Tenancy is what has a zone. A tenant has one at the ingress filter and another at the waypoint, so that a connection
// which the first has let by is new to the second.
type Tenancy struct {
	Tenant [16]byte
	Screen bool
}

// Tickets are those that a switch has given out. The zero value has none. They are a value, and encoding/gob can store them.
type Tickets struct {
	Held map[Visit]Ticket
	// Latest has each tenancy's zone, and the step that it was given last.
	Latest map[Tenancy]Ticket
	// These are the numbers of the zones that were given out last.
	LastWaypoint, LastScreen uint16
	// Secret is a random number, by which [Mask] scrambles addresses. The driver draws it once.
	Secret uint64
	// Resting has the VLANs that have been given up since their turn last came. Each misses one, as an appliance may still have its connections.
	Resting VLANs
}

// VLANs is a set of an appliance's.
type VLANs [maxVLAN/8 + 1]byte

// put adds the VLAN of a waypoint's zone, if it has one, or removes it. It reports whether the set had it.
func (s *VLANs) put(zone uint16, in bool) (had bool) {
	n, has := Ticket{Zone: zone}.VLAN()
	if !has {
		return false
	}
	bit := byte(1) << (n % 8)
	had, s[n/8] = s[n/8]&bit != 0, s[n/8]&^bit
	if in {
		s[n/8] |= bit
	}
	return had
}

// Used returns the VLANs that are to rest if the tickets are lost.
func (t *Tickets) Used() VLANs {
	used := t.Resting
	for _, latest := range t.Latest {
		used.put(latest.Zone, true)
	}
	return used
}

// The zones below 32768 are left to the operator. Cairn's are numbered from 1, above one of two bases.
// At an appliance, that number is the tenant's VLAN, so those that can be one are used first.
const (
	waypointZones, screenZones = 0x8000, 0xc000
	maxZones, maxVLAN          = 0x3fff, 4094

	// At an appliance a line's step is the tag's priority, which is 0 for IP packets.
	stepBits, lastLineStep = 13, 7
	// In a mark, the values above lastStep are those of lines.
	lastStep = 1<<stepBits - 1<<lineBits - 1
)

func visitOf(r *segment.Rule, screen bool) (v Visit, visits bool) {
	inspection := r.Filter
	if screen {
		inspection = r.Screen
	}
	if inspection == nil {
		return v, false
	}
	return Visit{Tenancy{inspection.Tenant, screen}, r.Service, r.Payload, IDOf(r)}, true
}

// For returns the tickets for a switch's rules, and the zones that have a new tenant. A rule keeps the ticket that it has.
// Numbers are given out in turn, so one that was given up rests for as long as it can: a packet may still bear it.
func (t Tickets) For(rules []segment.Rule) (next Tickets, fresh []uint16) {
	next = Tickets{map[Visit]Ticket{}, map[Tenancy]Ticket{}, t.LastWaypoint, t.LastScreen, t.Secret, t.Resting}
	zones, taken := map[uint16]bool{}, map[Ticket]bool{}
	for _, latest := range t.Latest {
		zones[latest.Zone] = true
	}
	for _, ticket := range t.Held {
		taken[ticket] = true
	}
	for i := range rules {
		for _, screen := range []bool{true, false} {
			v, visits := visitOf(&rules[i], screen)
			if _, done := next.Held[v]; !visits || done {
				continue
			}
			latest, known := next.Latest[v.Tenancy]
			if !known {
				latest, known = t.Latest[v.Tenancy]
			}
			if !known {
				if latest.Zone, known = next.newZone(screen, zones); !known {
					continue
				}
				zones[latest.Zone], fresh = true, append(fresh, latest.Zone)
			}
			ticket, held := t.Held[v]
			if !held || ticket.Step > lastStep {
				if ticket, held = latest.newStep(v.Payload, taken); held {
					latest, taken[ticket] = ticket, true
				}
			}
			if next.Latest[v.Tenancy] = latest; held {
				next.Held[v] = ticket
			}
		}
	}
	for tenancy, latest := range t.Latest {
		if _, stays := next.Latest[tenancy]; !stays {
			next.Resting.put(latest.Zone, true)
		}
	}
	return next, fresh
}

func (t *Tickets) newZone(screen bool, taken map[uint16]bool) (zone uint16, found bool) {
	base, last, limits := uint16(waypointZones), &t.LastWaypoint, []uint16{maxVLAN, maxVLAN, maxZones} // The second round finds those that rested.
	if screen {
		base, last, limits = screenZones, &t.LastScreen, limits[2:]
	}
	for _, limit := range limits {
		for i := range limit {
			if n := (*last+i)%limit + 1; !taken[base+n] && !t.Resting.put(base+n, false) {
				*last = n
				return base + n, true
			}
		}
	}
	return 0, false
}

func (t Ticket) newStep(p segment.Payload, taken map[Ticket]bool) (_ Ticket, found bool) {
	first, last := uint16(1), uint16(lastLineStep)
	if p.Prefix.IsValid() {
		first, last = lastLineStep+1, lastStep
	}
	for range last - first + 1 {
		if t.Step++; t.Step < first || t.Step > last {
			t.Step = first
		}
		if !taken[t] {
			return t, true
		}
	}
	return t, false
}

func (t Ticket) atScreen() bool { return t.Zone >= screenZones }

// VLAN returns the tenant's at an appliance, if there was one left for it.
func (t Ticket) VLAN() (_ segment.VLAN, has bool) {
	n := t.Zone - waypointZones
	return segment.VLAN(n), n <= maxVLAN
}
