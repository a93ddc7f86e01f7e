package bridge

import (
	"cmp"
	"math"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/state/foreign"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// site is all that a switch's flows and conditions depend on, but for what the controllers decide.
type site struct {
	sight
	ingress, waypoint filterState
	// linesShut has the ports with a line whose flows the ingress filter refuses.
	linesShut map[string]bool
}

// filter keeps the number of a filter that is lost. With none, the pipeline would take the port to have no filter.
func (s *site) filter(n openflow.PortNumber, joined bool, f filterState) pipeline.Filter {
	// With no reassembly, fragments would pass a translation unchanged.
	return pipeline.Filter{Port: n, Shut: !joined || !f.usable, Fragments: !s.Userspace || !f.translates}
}

func (s *site) screen(filtered bool) pipeline.Filter {
	if !filtered {
		return pipeline.Filter{}
	}
	return s.filter(layout.IngressNumber, s.Ingress, s.ingress)
}

// appliance returns the names of its ports, which are empty while they are not adopted.
func (s *site) appliance() (to, from string) {
	for name, p := range s.Ports {
		if p.Role.Sends() {
			to = name
		}
		if p.Role.Receives() {
			from = name
		}
	}
	return to, from
}

func (s *site) number(name string) openflow.PortNumber {
	if _, present := s.present[name]; present {
		return s.Ports[name].Number
	}
	return 0
}

// mtu leaves it to the kernel's datapath, which drops each frame by itself, and may still cut a large packet into segments.
func (s *site) mtu(ofPort int) pipeline.MTU {
	if !s.Userspace {
		return 0
	}
	return pipeline.MTU(min(ofPort, math.MaxUint16))
}

// edgeMTU is for frames with no header of Cairn's. The measure would take one that is still to be cut for too large.
func (s *site) edgeMTU(ofPort int) pipeline.MTU {
	if s.Offloads {
		return 0
	}
	return s.mtu(ofPort)
}

// pipeline returns the switch's ports for the compiler.
func (s *site) pipeline() pipeline.Switch {
	sw := pipeline.Switch{Links: map[string]pipeline.Link{}, Ports: map[string]pipeline.Port{}}
	sw.Kernel, sw.TwoTags = !s.Userspace, s.TwoTags
	for name := range s.present {
		switch p := s.Ports[name]; p.Role {
		case layout.Link:
			l := s.links[name].Pipeline()
			mtu := cmp.Or(int(s.links[name].FarMTU), p.MTU)
			l.Number, l.Twin, l.MTU, l.TwinMTU = p.Number, p.TwinNumber, s.mtu(mtu), s.edgeMTU(mtu)
			sw.Links[name] = l
		case layout.Tenant:
			sw.Ports[name] = pipeline.Port{Number: p.Number, Shared: p.Shared, Twin: p.TwinNumber, Screen: s.screen(p.Filtered), MTU: s.edgeMTU(p.MTU)}
		}
	}
	if s.Handover {
		sw.Handover = pipeline.Port{Number: layout.HandoverNumber, Screen: s.screen(s.HandoverFiltered)}
	}
	to, from := s.appliance()
	sw.Waypoint.MTU = s.edgeMTU(s.Ports[to].MTU)
	if !s.Appliance || s.Ports[from].Filtered {
		sw.Waypoint.Filter = s.filter(layout.WaypointNumber, s.Waypoint, s.waypoint)
	}
	if sw.Waypoint.ToAppliance, sw.Waypoint.FromAppliance = s.number(to), s.number(from); s.Appliance && min(s.number(to), s.number(from)) == 0 {
		sw.Waypoint = pipeline.Waypoint{} // It passes nothing.
	}
	return sw
}

// need is something that a rule needs of the switch: a circuit's port, that port's ingress filter, a line's flows there, or the waypoint.
type need struct {
	kind needKind
	port string
}

type needKind uint8

const (
	needsPort needKind = iota
	needsScreen
	needsLineFlows
	needsWaypoint
)

func needsOf(r *segment.Rule) (needs []need) {
	if r.Ingress != nil {
		if needs = append(needs, need{needsPort, r.Ingress.Port}); r.Screen != nil {
			needs = append(needs, need{needsScreen, r.Ingress.Port})
		}
		if r.Screen != nil && !r.Payload.Prefix.IsValid() {
			needs = append(needs, need{needsLineFlows, r.Ingress.Port})
		}
	}
	if r.Filter != nil {
		needs = append(needs, need{kind: needsWaypoint})
	}
	if r.Deliver != nil {
		needs = append(needs, need{needsPort, r.Deliver.Circuit.Port})
	}
	return needs
}

// fault returns the condition for which a need is not met, or a zero one.
func (s *site) fault(n need, sw *pipeline.Switch) segment.Condition {
	port := sw.Ports[n.port]
	if n.port == "" {
		port = sw.Handover
	}
	lost := func(f pipeline.Filter, state filterState) bool { return f.Port != 0 && (f.Shut || !state.hasFlows) }
	switch {
	case n.kind == needsPort && port.Number == 0:
		return segment.Condition{Kind: segment.PortMissing, Port: n.port}
	case n.kind == needsPort && n.port != "" && !s.present[n.port]:
		return segment.Condition{Kind: segment.PortDark, Port: n.port}
	case n.kind == needsScreen && lost(port.Screen, s.ingress), n.kind == needsLineFlows && s.linesShut[n.port]:
		return segment.Condition{Kind: segment.FilterLost, Port: cmp.Or(n.port, foreign.HandOver)}
	case n.kind == needsWaypoint && lost(sw.Waypoint.Filter, s.waypoint):
		return segment.Condition{Kind: segment.FilterLost}
	case n.kind == needsWaypoint:
		to, from := s.appliance()
		for _, name := range []string{to, from} {
			if s.Appliance && !s.present[name] {
				return segment.Condition{Kind: segment.ApplianceCutOff, Port: name}
			}
		}
	}
	return segment.Condition{}
}
