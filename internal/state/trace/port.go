package trace

import (
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/rule"
)

func (t *Table) addTrait(p rule.PortTrait) {
	put((*map[rule.PortTrait]int)(&t.traits), p, 1)
	if what, unread := strings.CutPrefix(string(p.Trait), string(rule.Unread)); unread {
		t.unread = append(t.unread, what)
	}
	if of := (rule.PortTrait{Port: p.Port, Trait: p.Trait}); p.Trait == rule.IPv4Gateway || p.Trait == rule.IPv6Gateway {
		put(&t.gateways, of, append(t.gateways[of], p))
	}
}

func (t *Table) unanswered(gateway rule.PortTrait) bool {
	gateway.Trait = rule.Unanswered
	return t.traits[gateway] > 0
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

// mayComeBy is that for any packet.
func (t *Table) mayComeBy(port string, trait rule.Trait) bool {
	return t.traits.Has(port, trait) || port == "" && t.someHostPortHas(trait)
}

// answersTo reports whether a router takes the frames that come by a port for a gateway.
func (t *Table) answersTo(in End, gateway rule.PortTrait) bool {
	gateway.Port, gateway.Trait = in.Port, rule.OwnAddress
	return t.traits[gateway] > 0 || gateway.Address.IsValid() && !t.disowns(in, &Packet{Dst: gateway.Address})
}
