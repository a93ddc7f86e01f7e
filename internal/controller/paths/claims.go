package paths

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fabric"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// A claim that lies within another has an entry of its own, so that the wider one leaves its packets alone even while it has no rule.
// The entry stays for as long as a service has the claim, since a switch may still have a wider rule that the view does not show.

// nestedBits bounds the entries that go with one step to 2^nestedBits.
const nestedBits = 9

// compareClaims puts all that lies within a claim right after it.
func compareClaims(a *service, b segment.Claim) int {
	return cmp.Or(cmp.Compare(a.In.Port, b.Circuit.Port), cmp.Compare(segment.VLAN(a.In.VLAN), b.Circuit.VLAN),
		a.Prefix.Addr().Compare(b.Payload.Prefix.Addr()), cmp.Compare(a.Prefix.Bits(), b.Payload.Prefix.Bits()))
}

func (s *service) claim() segment.Claim { return fabric.ClaimOf(&s.Service) }

// serviceAt returns the one with an origin, or nil.
func (x *index) serviceAt(o fabric.Origin) *service {
	if int(o.Switch) < len(x.stations) { // A rule may name any.
		claims := x.stations[o.Switch].claims
		if i, has := slices.BinarySearchFunc(claims, o.Claim, compareClaims); has {
			return claims[i]
		}
	}
	return nil
}

func (x *index) claim(s *service, has bool) {
	st := &x.stations[s.From]
	i, _ := slices.BinarySearchFunc(st.claims, s.claim(), compareClaims)
	// A new one changes nothing unless it lies within another, or another within it, or it may have its entry already.
	if !has || len(st.former) > 0 || st.nested || i > 0 && st.claims[i-1].claim().Covers(s.claim()) || i < len(st.claims) && s.claim().Covers(st.claims[i].claim()) {
		x.reclaimed.put(s.From, true)
	}
	if has {
		st.claims, st.nested = slices.Insert(st.claims, i, s), x.reclaimed.has(s.From)
	} else {
		st.claims = slices.Delete(st.claims, i, i+1)
	}
}

// claimsRead is how a switch's nested entries differ from what its services need.
type claimsRead struct {
	lacking []segment.Claim
	former  []string
}

func (x *index) readClaims(sw ident.Switch) (read claimsRead) {
	claims := x.stations[sw].claims
	x.Entries(sw, segment.KindNested, func(e segment.Entry, _ int64) bool {
		if item, err := e.Item(); err == nil {
			if _, claimed := slices.BinarySearchFunc(claims, item.(segment.Claim), compareClaims); !claimed {
				read.former = append(read.former, e.Key)
			}
		}
		return len(read.former) < maxEnforced // A stolen key may have reported a million.
	})
	var widest segment.Claim
	for i, s := range claims {
		if c := s.claim(); i == 0 || !widest.Covers(c) {
			widest = c
		} else if !x.Reports(sw, c.Entry()) {
			read.lacking = append(read.lacking, c)
		}
	}
	return read
}

func (x *index) reclaim(sw ident.Switch, read claimsRead) {
	st := &x.stations[sw]
	for _, key := range st.former {
		x.condemn(fabric.Place{Switch: sw, Key: key}, -1)
	}
	for _, key := range read.former {
		x.condemn(fabric.Place{Switch: sw, Key: key}, +1)
	}
	st.lacking, st.former = read.lacking, read.former
	x.unnested.put(sw, len(st.lacking) > 0)
}

func nesting(sw ident.Switch, c segment.Claim) step { return step{sw, segment.Step{Entry: c.Entry()}} }

// nestings returns the steps that give a switch the first of the claims that it lacks.
func (x *index) nestings(sw ident.Switch) (steps []step) {
	lacking := x.stations[sw].lacking
	for _, c := range lacking[:min(len(lacking), maxEnforced)] {
		steps = append(steps, nesting(sw, c))
	}
	return steps
}

// handingOver returns the removal of a former claim, with the entries of the claims that now have its packets.
// They go along even if the view shows them: it may show half of an earlier change, which removed the very claim that is wanted again.
func (x *index) handingOver(remove step) []step {
	item, err := remove.Item()
	if err != nil {
		return []step{remove}
	}
	former := item.(segment.Claim)
	steps := x.within(remove.sw, former)
	for c := former; c.Payload.Prefix.Bits() > 0; {
		c = widened(c, c.Payload.Prefix.Bits()-1)
		if x.serviceAt(fabric.Origin{Switch: remove.sw, Claim: c}) != nil {
			return append(steps, nesting(remove.sw, c), remove)
		}
	}
	return append(steps, remove)
}

// within returns the steps that must go with a claim's first ingress rule, or with the removal of its entry: the entries of the widest
// claims within it. If those are too many, it gives the blocks that they lie in. No service has those, so they are handed over in turn.
func (x *index) within(sw ident.Switch, wide segment.Claim) (steps []step) {
	if !wide.Payload.Prefix.IsValid() { // A line shares its circuit with none.
		return nil
	}
	claims := x.stations[sw].claims
	i, claimed := slices.BinarySearchFunc(claims, wide, compareClaims)
	if claimed {
		i++
	}
	var inner []segment.Claim
	for ; i < len(claims) && wide.Covers(claims[i].claim()); i++ {
		if c := claims[i].claim(); len(inner) == 0 || !inner[len(inner)-1].Covers(c) {
			inner = append(inner, c)
		}
	}
	if len(inner) > 1<<nestedBits {
		for i, c := range inner {
			inner[i] = widened(c, min(c.Payload.Prefix.Bits(), wide.Payload.Prefix.Bits()+nestedBits))
		}
	}
	for _, c := range slices.Compact(inner) {
		steps = append(steps, nesting(sw, c))
	}
	return steps
}

func widened(c segment.Claim, bits int) segment.Claim {
	c.Payload.Prefix = netip.PrefixFrom(c.Payload.Prefix.Addr(), bits).Masked()
	return c
}
