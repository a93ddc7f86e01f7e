package plan

import "github.com/cairn-sdn/cairn/internal/signed/ident"

// Circuit is a switch's port and VLAN, by which a tenant is attached.
type Circuit struct {
	Switch ident.Switch
	Attachment
}

// Circuits returns those of the service's ends that name a port.
func (s Service) Circuits() (circuits []Circuit) {
	for _, c := range [...]Circuit{{s.From, s.In}, {s.To, s.Out}} {
		if c.Port != "" {
			circuits = append(circuits, c)
		}
	}
	return circuits
}

// Uses reports whether one of the operators' services starts or ends at a circuit.
func (p *Plan) Uses(circuit Circuit) bool {
	x := p.claims
	x.listing.Do(func() {
		x.circuits = map[Circuit]bool{}
		for _, s := range p.services {
			for _, c := range s.Circuits() {
				x.circuits[c] = true
			}
		}
	})
	return x.circuits[circuit]
}
