package plan

import (
	"bytes"
	"encoding/binary"
	"iter"
	"net/netip"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Claim is the traffic that a service takes, as a key: its first switch, port, VLAN, address family, address and
// prefix length. So all that lies within a prefix follows it.
type Claim []byte

// claimTail is the size of a Claim's address and length.
const claimTail = 16 + 1

// ClaimsAt returns the start of every Claim at a switch.
func ClaimsAt(sw ident.Switch) Claim {
	return binary.BigEndian.AppendUint32(make([]byte, 0, 48), uint32(sw))
}

// Claim returns the service's.
func (s Service) Claim() Claim { return s.inlet(s.In).of(s.Prefix) }

// SpanSize is the size of every Span.
const SpanSize = 4 + 1 + 2 + 1 + claimTail

// Span returns the claim that the service would have with no port. One that has none can overlap it only within that.
func (s Service) Span() Claim { return s.inlet(Attachment{}).of(s.Prefix) }

// inlet is a Claim up to its address family.
type inlet []byte

func (s Service) inlet(at Attachment) inlet {
	return binary.BigEndian.AppendUint16(appendText(ClaimsAt(s.From), at.Port), at.VLAN)
}

func (in inlet) of(prefix netip.Prefix) Claim {
	address := prefix.Addr().As16()
	return slices.Concat(Claim(in), Claim{byte(prefix.Addr().BitLen())}, address[:], Claim{byte(prefix.Bits())})
}

func (c Claim) split() (inlet, netip.Prefix) {
	family, address := len(c)-claimTail-1, netip.AddrFrom16([16]byte(c[len(c)-claimTail:]))
	if c[family] == 32 {
		address = address.Unmap()
	}
	return inlet(c[:family:family]), netip.PrefixFrom(address, int(c[len(c)-1]))
}

// Claims is an ordered set of claims. It gives the first from a key on and its holder, or nil.
type Claims[T any] func(from Claim) (Claim, T)

// Overlapping yields the holders of the claims that have a packet in common with a service's. Besides one step for each,
// it takes a few for each port and VLAN that could hold any.
func (seek Claims[T]) Overlapping(s Service) iter.Seq[T] {
	return func(yield func(T) bool) {
		if s.In.Port != "" {
			_ = seek.within(s.inlet(Attachment{}), s.Prefix, yield) && seek.within(s.inlet(s.In), s.Prefix, yield)
			return
		}
		at := ClaimsAt(s.From)
		for found, _ := seek(at); bytes.HasPrefix(found, at); {
			in, _ := found.split()
			if !seek.within(in, s.Prefix, yield) {
				return
			}
			found, _ = seek(append(Claim(in), 0xff))
		}
	}
}

// Portless is Overlapping for the claims that have no port.
func (seek Claims[T]) Portless(s Service) iter.Seq[T] {
	return func(yield func(T) bool) { seek.within(s.inlet(Attachment{}), s.Prefix, yield) }
}

func (seek Claims[T]) within(in inlet, prefix netip.Prefix, yield func(T) bool) bool {
	above := netip.PrefixFrom(prefix.Addr(), 0).Masked()
	for from := in.of(above); ; {
		found, holder := seek(from)
		if !bytes.HasPrefix(found, in) {
			return true
		}
		switch _, other := found.split(); {
		case other.Overlaps(prefix):
			if from = append(slices.Clip(found), 0); !yield(holder) {
				return false
			}
		case prefix.Addr().Less(other.Addr()):
			return true
		default: // Skip to the shortest prefix past it that covers ours.
			for !other.Addr().Less(above.Addr()) {
				above = netip.PrefixFrom(prefix.Addr(), above.Bits()+1).Masked()
			}
			from = in.of(above)
		}
	}
}

// claimIndex orders some services by their claims, a switch at a time and only once that is asked for.
type claimIndex struct {
	once     sync.Once
	bySwitch map[ident.Switch]*switchClaims

	listing  sync.Once
	circuits map[Circuit][2]*Service
}

type switchClaims struct {
	once          sync.Once
	claims, spans []heldClaim
}

type heldClaim struct {
	Claim
	service *Service
}

// Holders is some services, by the traffic and the circuits that they take.
type Holders struct {
	services []Service
	index    *claimIndex
}

// HoldersOf keeps the services, which must not change afterwards.
func HoldersOf(services []Service) Holders { return Holders{services, new(claimIndex)} }

func (p *Plan) holders() Holders { return Holders{p.services, p.claims} }

// Claims returns those of the operators' services that start at a switch.
func (p *Plan) Claims(sw ident.Switch) Claims[*Service] { return p.holders().Claims(sw) }

// Spans returns their spans.
func (p *Plan) Spans(sw ident.Switch) Claims[*Service] { return among(p.holders().claimsAt(sw).spans) }

// Claims returns those of the services that start at a switch.
func (h Holders) Claims(sw ident.Switch) Claims[*Service] { return among(h.claimsAt(sw).claims) }

func (h Holders) claimsAt(sw ident.Switch) *switchClaims {
	x := h.index
	x.once.Do(func() {
		x.bySwitch = map[ident.Switch]*switchClaims{}
		for i := range h.services {
			s := &h.services[i]
			if s.Line { // It has its circuits to itself.
				continue
			}
			at := x.bySwitch[s.From]
			if at == nil {
				at = new(switchClaims)
				x.bySwitch[s.From] = at
			}
			at.claims = append(at.claims, heldClaim{service: s})
		}
	})
	at := x.bySwitch[sw]
	if at == nil {
		return new(switchClaims)
	}
	at.once.Do(func() {
		for i, held := range at.claims {
			at.claims[i].Claim, at.spans = held.service.Claim(), append(at.spans, heldClaim{held.service.Span(), held.service})
		}
		slices.SortFunc(at.claims, byClaim)
		slices.SortStableFunc(at.spans, byClaim)
	})
	return at
}

func byClaim(a, b heldClaim) int { return bytes.Compare(a.Claim, b.Claim) }

func among(claims []heldClaim) Claims[*Service] {
	return func(from Claim) (Claim, *Service) {
		if i, _ := slices.BinarySearchFunc(claims, heldClaim{Claim: from}, byClaim); i < len(claims) {
			return claims[i].Claim, claims[i].service
		}
		return nil, nil
	}
}
