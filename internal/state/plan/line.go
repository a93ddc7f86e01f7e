package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

var errLineTooSoon = errors.New("an Ethernet line has to wait until the upgrade is finalized")

// makeLine turns a service as it was stated into an Ethernet line, and reports whether it can be one.
func (s *Service) makeLine() bool {
	s.Line, s.In.VLAN, s.Out.VLAN = true, cmp.Or(s.In.VLAN, WholePort), cmp.Or(s.Out.VLAN, WholePort)
	ends := s.Circuits()
	return len(ends) == 2 && !ends[0].Excludes(ends[1]) && !s.Prefix.IsValid() && s.ToMAC == [6]byte{}
}

// Reversed returns a line's other direction.
func (s Service) Reversed() Service {
	s.From, s.To, s.In, s.Out, s.Back = s.To, s.From, s.Out, s.In, !s.Back
	return s
}

// Directions returns the service, and for a line its way back too. Each has rules of its own, under the one name and number.
func (s Service) Directions() []Service {
	if s.Line {
		return []Service{s, s.Reversed()}
	}
	return []Service{s}
}

// Excludes reports whether two ends would share frames that a line must have to itself.
func (c Circuit) Excludes(other Circuit) bool {
	return slices.ContainsFunc(c.Rivals(), func(rival Circuit) bool { return rival == other || rival == other.Any() })
}

// Rivals lists the circuits that an end excludes. In one that IsAny, only the switch and the port count.
func (c Circuit) Rivals() []Circuit {
	if c.VLAN == WholePort {
		return []Circuit{c.Any()}
	}
	rivals := []Circuit{{c.Switch, Attachment{c.Port, WholePort}, true}, {c.Switch, c.Attachment, true}}
	if c.Line {
		rivals = append(rivals, Circuit{c.Switch, c.Attachment, false})
	}
	return rivals
}

// Any returns the circuit that stands for any on c's port. No service has it, as only a line takes a whole port.
func (c Circuit) Any() Circuit { return Circuit{c.Switch, Attachment{c.Port, WholePort}, false} }

// IsAny reports whether one of some Rivals stands for every circuit on its port.
func (c Circuit) IsAny() bool { return c == c.Any() }

func (p *Plan) checkLines() error {
	for _, s := range p.services {
		if !s.Line {
			continue
		}
		for _, c := range s.Circuits() {
			if other := p.Excluding(c, s.Name); other != "" {
				return fmt.Errorf("the line %s needs its circuit at %s:%s to itself, and the service %s has an end there", s.Name, p.Switch(c.Switch).Name, c.Port, other)
			}
		}
	}
	return nil
}
