package plan

import (
	"cmp"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// Circuit is a switch's port and VLAN, by which a tenant is attached.
type Circuit struct {
	Switch ident.Switch
	Attachment
	// Line says that it is an end of an Ethernet line.
	Line bool
}

// Circuits returns those of the service's ends that name a port.
func (s Service) Circuits() (circuits []Circuit) {
	for _, c := range [...]Circuit{{s.From, s.In, s.Line}, {s.To, s.Out, s.Line}} {
		if c.Port != "" {
			circuits = append(circuits, c)
		}
	}
	return circuits
}

// Uses reports whether one of the operators' services starts or ends at a circuit.
func (p *Plan) Uses(circuit Circuit) bool { return p.holders().Uses(circuit) }

// Uses is the same for any services.
func (h Holders) Uses(circuit Circuit) bool { return h.users()[circuit] != [2]*Service{} }

// Excluding returns the name of one of the operators' services that an end excludes, other than the one with a name, or "".
func (p *Plan) Excluding(end Circuit, name string) string { return p.holders().Excluding(end, name) }

// Excluding is the same for any services.
func (h Holders) Excluding(end Circuit, name string) string {
	for _, rival := range end.Rivals() {
		for _, s := range h.users()[rival] {
			if s != nil && s.Name != name {
				return s.Name
			}
		}
	}
	return ""
}

// users has the first and the last of the services at each circuit, and at each port.
func (h Holders) users() map[Circuit][2]*Service {
	x := h.index
	x.listing.Do(func() {
		x.circuits = map[Circuit][2]*Service{}
		for i := range h.services {
			s := &h.services[i]
			for _, c := range s.Circuits() {
				for _, key := range [...]Circuit{c, c.Any()} {
					x.circuits[key] = [2]*Service{cmp.Or(x.circuits[key][0], s), s}
				}
			}
		}
	})
	return x.circuits
}
