package trace

import (
	"net/netip"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

func (t *Table) addTrait(p rule.PortTrait) {
	put((*map[rule.PortTrait]int)(&t.traits), p, 1)
	if of := (rule.PortTrait{Port: p.Port, Trait: p.Trait}); p.Trait == rule.IPv4Gateway || p.Trait == rule.IPv6Gateway {
		put(&t.gateways, of, append(t.gateways[of], p.Address))
	}
}

func (t *Table) has(port string, trait rule.Trait, address netip.Addr) bool {
	return t.traits[rule.PortTrait{Port: port, Trait: trait, Address: address}] > 0
}

// someHostPortHas reports whether a packet whose in-port is not given may have come by one with a trait.
func (t *Table) someHostPortHas(trait rule.Trait) bool {
	for p := range t.traits {
		if _, linked := t.links[p.Port]; p.Trait == trait && p.Port != "" && !linked {
			return true
		}
	}
	return false
}

// answersTo reports whether a router takes the frames that come by a port for a gateway.
func (t *Table) answersTo(in End, gateway netip.Addr) bool {
	return t.has(in.Port, rule.OwnAddress, gateway) || !t.disowns(in, &Packet{Dst: gateway})
}
