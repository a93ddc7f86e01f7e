package fabric

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/lawful"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// Terms is what a version asks of one service's rules.
type Terms struct {
	lawful.Terms
	Identity
	// Roles are those that its packets must pass, in order.
	Roles []plan.Role
	// Breach is the one that its ends make of any path.
	Breach lawful.Breach
	// Digest is the segment.Chain's Terms under its constraints.
	Digest uint64

	fabric *Fabric
}

// Terms returns those of a service.
func (f *Fabric) Terms(s *plan.Service) *Terms {
	t := &Terms{Terms: lawful.TermsOf(f.plan, *s), Identity: f.Identity(s), fabric: f}
	t.Roles, t.Breach = f.roles(s), t.Ends()
	if s.Constraints != "" {
		t.Digest = max(1, first64(sha256.Sum256([]byte(s.Constraints))))
	}
	return t
}

// roles returns those that a service's policy asks for.
func (f *Fabric) roles(s *plan.Service) []plan.Role {
	if s.Line {
		return lawful.Policy(f.plan, s).List()
	}
	regions := [2]string{f.plan.Switch(s.From).Region, f.plan.Switch(s.To).Region}
	known, ok := f.policies.Load(regions)
	if !ok {
		known, _ = f.policies.LoadOrStore(regions, lawful.Via(f.plan, regions[0], regions[1]).List())
	}
	return known.([]plan.Role)
}

func first64(sum [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(sum[:]) }

func circuit(at plan.Attachment) segment.Circuit {
	return segment.Circuit{Port: at.Port, VLAN: segment.VLAN(at.VLAN)}
}

// ClaimOf returns the traffic that a service takes at its first switch.
func ClaimOf(s *plan.Service) segment.Claim {
	return segment.Claim{Circuit: circuit(s.In), Payload: segment.Payload{Prefix: s.Prefix}}
}

// IngressOf returns where a service's first rule belongs.
func IngressOf(s *plan.Service) Place { return OriginOf(s).Place() }

// Origin is where a service takes its packets. No two have the same.
type Origin struct {
	Switch ident.Switch
	segment.Claim
}

// OriginOf returns a service's.
func OriginOf(s *plan.Service) Origin { return Origin{s.From, ClaimOf(s)} }

// OriginIn returns that of the service which a rule says that it is of. It is not ok if it names none.
func OriginIn(r *segment.Rule) (_ Origin, ok bool) {
	if len(r.Chain.Stops) == 0 {
		return Origin{}, false
	}
	return Origin{r.Chain.Stops[0].Switch, segment.Claim{Circuit: r.Chain.From, Payload: r.Payload}}, true
}

// Place returns where the service's first rule belongs.
func (o Origin) Place() Place { return Place{o.Switch, segment.IngressKey(o.Claim)} }

// Identity is what all tags of a service bind: the seed, its owner, its claim and its last port. Its name is not part of it. So when a service
// is put in the place of one with the same ends, as for a new to_mac, the old chain carries until the new one does. With no last port that
// holds for another last switch too, which only the chain then binds. A port may have passed to another customer, and a hand-over cannot.
type Identity struct {
	service *plan.Service
	of      *Fabric
}

// Identity returns that of a service.
func (f *Fabric) Identity(s *plan.Service) Identity { return Identity{s, f} }

// The last byte of what is hashed is a leg's index, or this.
const forClass = 0xff

// hash also binds who the chain's stops are, since a recovery can give a switch's number to another.
func (id Identity) hash(number uint32, c *segment.Chain, last byte) uint64 {
	seed := id.of.seedAfter(c.Renewals())
	s, b := id.service, append(make([]byte, 0, 256), seed[:]...)
	var to ident.Switch
	if s.Out.Port != "" {
		to = s.To
	}
	for _, n := range [...]uint32{uint32(s.Owner), uint32(to), uint32(s.Out.VLAN), uint32(len(s.Out.Port)), uint32(s.From)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = c.Append(binary.BigEndian.AppendUint32(append(append(b, s.Out.Port...), segment.IngressKey(ClaimOf(s))...), number))
	for _, stop := range c.Stops {
		b = binary.BigEndian.AppendUint64(b, id.of.name(stop.Switch))
	}
	return first64(sha256.Sum256(append(b, last)))
}

// FirstSerial returns the least of a chain whose tags are from the newest seed. An earlier chain only carries until it is replaced.
func (id Identity) FirstSerial() uint64 { return id.of.FirstSerial() }

// FirstSerial is that of any service.
func (f *Fabric) FirstSerial() uint64 { return segment.FirstSerial(f.renewals) }

// Leg returns the one that starts at a stop of a chain, under the service's present or former number.
func (id Identity) Leg(number uint32, c *segment.Chain, stop int) segment.Leg {
	return segment.Leg{Service: number, Index: uint8(stop), Tag: id.hash(number, c, byte(stop)) >> (64 - segment.TagBits)}
}

// Stop returns which of its chain's stops a switch's rule is for, if the controllers made it for these ends. No switch can make up such a rule
// at another stop, or for another chain.
func (id Identity) Stop(sw ident.Switch, r *segment.Rule) (stop int, ok bool) {
	s, stops := id.service, r.Chain.Stops
	if r.Arrival != nil {
		stop = int(r.Arrival.Index) + 1
	}
	switch last := len(stops) - 1; {
	case stop > last || stops[stop].Switch != sw || stops[0].Switch != s.From || stops[last].Switch != s.To && s.Out.Port != "" || (stop == last) != (r.Deliver != nil):
	case r.Chain.Renewals() > id.of.renewals:
	case r.Payload.Prefix != s.Prefix || r.Chain.From != circuit(s.In) || r.Ingress != nil && *r.Ingress != r.Chain.From:
	case r.Arrival != nil && *r.Arrival != id.Leg(r.Service, &r.Chain, stop-1):
	case r.Deliver != nil:
		return stop, r.Deliver.Circuit == circuit(s.Out)
	default:
		return stop, r.Send.Leg == id.Leg(r.Service, &r.Chain, stop)
	}
	return 0, false
}

// Class returns that of the packets of a chain that was made under these constraints. An owner's services that only avoid the same things share
// one. What a cost or a partner allows depends on the path, so there each chain has its own.
func (t *Terms) Class(c *Chain) segment.Class { return t.class(c.Number, &c.Chain) }

func (t *Terms) class(number uint32, c *segment.Chain) segment.Class {
	if t.Limits == nil {
		return segment.Unconstrained
	}
	hash := t.hash(number, c, forClass)
	if t.Limits.MaxCost == 0 && t.Service.DiverseFrom() == "" {
		seed := t.fabric.seedAfter(0) // A class is no secret, and its backups outlast a renewal.
		hash = first64(sha256.Sum256(append(seed[:], t.Service.Constraints...)))
	}
	// The high bits name the owner, or one could search for constraints that have another's class. The first few leave more bits to the hash.
	const few, fewBits, manyBits = 16, 27, 19
	owner := segment.Class(t.Service.Owner)
	class := max(owner<<fewBits|segment.Class(hash>>(64-fewBits)), segment.Unprotected+1)
	if owner >= few {
		class = 1<<31 | (owner-few)<<manyBits | segment.Class(hash>>(64-manyBits))
	}
	if t.fabric.view.Rules() < evidence.Rules5 {
		return class
	}
	return class.WithOnce(t.OneBackupALeg())
}

// OneBackupALeg reports whether the service's packets may take no more, since their costs would add up. Before rules 5, controllers
// of the last release may be deciding too.
func (t *Terms) OneBackupALeg() bool {
	return t.Limits != nil && t.Limits.MaxCost > 0 && t.fabric.view.Rules() >= evidence.Rules5
}

// Rule returns the one for a stop of a chain. Hops are those of the leg that starts there.
func (t *Terms) Rule(c *segment.Chain, stop int, hops segment.Hops) segment.Rule {
	s := t.Service
	r := segment.Rule{Service: s.ID, Payload: segment.Payload{Prefix: s.Prefix}, Chain: *c}
	if stop == 0 {
		r.Ingress, r.Screen = new(circuit(s.In)), &segment.Inspection{Tenant: TenantOf(s)}
	} else {
		r.Arrival = new(t.Leg(s.ID, c, stop-1))
	}
	if c.Stops[stop].Filter {
		r.Filter = &segment.Inspection{Tenant: TenantOf(s), Translated: t.Translates(c, stop)}
	}
	if stop == len(c.Stops)-1 {
		r.Deliver = &segment.Delivery{Circuit: circuit(s.Out), MAC: s.ToMAC}
	} else {
		r.Send = &segment.Send{Leg: t.Leg(s.ID, c, stop), Class: t.class(s.ID, c), Hops: hops}
	}
	return r
}

// Translates reports whether a lawful chain's packets have passed a NAT by the time that a stop is done with them.
func (t *Terms) Translates(c *segment.Chain, stop int) bool {
	return slices.ContainsFunc(c.Stops[:stop+1], func(at segment.Stop) bool { return at.Filter && t.Plan.Switch(at.Switch).Role == netfile.NAT })
}

// TenantOf returns what an owner's services between two ends have in common, in either direction. It tells owners apart, since two may share the patch port.
func TenantOf(s *plan.Service) [16]byte {
	end := func(sw ident.Switch, at plan.Attachment) []byte {
		b := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(make([]byte, 0, 32), uint32(sw)), at.VLAN)
		return append(append(b, byte(len(at.Port))), at.Port...)
	}
	a, b := end(s.From, s.In), end(s.To, s.Out)
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	sum := sha256.Sum256(append(append(binary.BigEndian.AppendUint32(make([]byte, 0, 96), uint32(s.Owner)), a...), b...))
	return [16]byte(sum[:])
}
