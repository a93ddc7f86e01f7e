package fabric

import (
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/segment"
)

// WrongGates returns the ports at which a switch, by its own last word, takes headers from a revoked switch or over a link that the
// plan lacks. Its agent shuts those as soon as it hears of the plan.
func (f *Fabric) WrongGates(sw ident.Switch) (ports []string) {
	if f.ForwardsSince(sw) == 0 || f.plan.Switch(sw).Revoked {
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
