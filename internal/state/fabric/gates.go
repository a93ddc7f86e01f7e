package fabric

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// WrongGates returns the ports at which a switch, by its own last word, takes headers from a revoked switch or over a link that the
// plan lacks. Its agent shuts those as soon as it hears of the plan.
func (f *Fabric) WrongGates(sw ident.Switch) (ports []string) {
	if f.ForwardsSince(sw) == 0 || f.node(sw).revoked || f.ports != nil && f.ports.miswired[sw] == 0 && !f.bordersRevoked(sw) {
		return nil
	}
	prefix := fact.AppendPortKey(nil, sw, "")
	for key, record := range f.view.Tree().Scan(merkle.Prefix(prefix)) {
		p, _ := fact.DecodePortOf(sw, string(key[len(prefix):]), record) // The view wrote it.
		if !p.SaysUp() || f.Has(sw, segment.GateShut, p.Name) || f.Has(sw, segment.NoRoom, p.Name) {
			continue
		}
		if id, planned := f.plan.LinkAt(sw, p.Name); !planned || f.plan.Across(id, sw) != p.Peer.Switch || f.plan.Switch(p.Peer.Switch).Revoked && !f.shuts(sw, id) {
			ports = append(ports, p.Name)
		}
	}
	return ports
}

func (f *Fabric) bordersRevoked(sw ident.Switch) bool {
	return f.ports.anyRevoked && slices.ContainsFunc(f.plan.LinksOf(sw), func(id uint32) bool { return f.nodes[f.plan.Across(id, sw)].revoked })
}
