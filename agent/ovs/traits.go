package ovs

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

var onwardTypes = []ovsdb.OptionalText{"patch", "bareudp", "erspan", "geneve", "gre", "gtpu", "ip6erspan", "ip6gre", "lisp", "srv6", "stt", "vxlan"}

// blocked reports whether either kind of spanning tree keeps a row of the table Port from forwarding.
func blocked(r ovsdb.Row) bool {
	return slices.ContainsFunc([]string{r.Status["stp_state"], r.RSTPStatus["rstp_port_state"]}, func(state string) bool {
		return state != "" && !strings.EqualFold(state, "forwarding")
	})
}

func (s *session) traitsOf(name string) []rule.Trait {
	traits := s.hindrances(name)
	port, present := s.ports.named[name]
	if w := &s.waypoint; present && w.shuts(atIngress, port) || name == "" && w.ingress.state == filterLost && w.canScreen() {
		traits = append(traits, rule.ShutAtIngress)
	}
	if present && s.waypoint.shuts(atWaypoint, port) {
		traits = append(traits, rule.ShutAtWaypoint)
	}
	fails := func(how rule.Trait) bool {
		return !present || slices.Contains(traits, rule.Dark) || slices.Contains(traits, how)
	}
	if w := &s.waypoint; name != "" && (name == w.ToAppliance && fails(rule.Mute) || name == w.FromAppliance && fails(rule.Deaf)) {
		traits = append(traits, rule.CutOff)
	}
	if name != "" && name == s.waypoint.ToAppliance {
		traits = append(traits, rule.Appliance)
	}
	return traits
}

// hindrances returns what Open vSwitch checks of a port, whatever the flows say.
func (s *session) hindrances(name string) (traits []rule.Trait) {
	p, present := s.ports.named[name]
	dark := !p.Live && p.Address != [6]byte{} // Open vSwitch can read neither of an interface in another namespace, and still forwards by it.
	switch {
	case !present || p.Number.Reserved(), dark && !s.inFlows[p.Number]: // Most switches have many spare ports.
		return nil
	case dark || s.links[p.Number].blocked || p.NoForward && p.NoReceive:
		return []rule.Trait{rule.Dark}
	case p.NoForward:
		traits = append(traits, rule.Mute)
	case p.NoReceive:
		traits = append(traits, rule.Deaf)
	}
	if s.links[p.Number].width.Tight() {
		traits = append(traits, rule.OneLabel)
	}
	if s.links[p.Number].onward {
		traits = append(traits, rule.Onward)
	}
	if s.links[p.Number].protected {
		traits = append(traits, rule.Protected)
	}
	return traits
}

// noteForTraits takes in the ports that a flow names. Those of the fence name them all.
func (s *session) noteForTraits(f openflow.Flow) {
	note := func(n openflow.PortNumber, named bool) {
		if !named || s.inFlows[n] || isFencePart(f) {
			return
		}
		if s.inFlows[n] = true; s.sink != nil {
			s.tellTraits(s.ports.numbered[n].Name)
		}
	}
	in, named := f.Match.Number(openflow.InPort)
	note(openflow.PortNumber(in), named)
	for _, a := range f.Actions {
		note(a.Output())
	}
}

func (s *session) tellAllTraits() {
	s.tellTraits("")
	for port := range s.ports.named {
		s.tellTraits(port)
	}
}

// tellTraits reports how a port's have changed. It needs the session's lock.
func (s *session) tellTraits(port string) {
	was, is := s.traits[port], s.traitsOf(port)
	for _, trait := range is {
		if !slices.Contains(was, trait) {
			s.warn(s.sink.SetFlow(rule.PortTrait{Port: port, Trait: trait}.Flow(), 0))
		}
	}
	for _, trait := range was {
		if !slices.Contains(is, trait) {
			s.warn(s.sink.DeleteFlow(rule.PortTrait{Port: port, Trait: trait}.Flow(), 0))
		}
	}
	if s.traits[port] = is; is == nil {
		delete(s.traits, port)
	}
}
