package main

import (
	"math/rand/v2"
	"slices"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// wholePort is the VLAN of a line's end that has none.
const wholePort = 4095

func (s Service) isLine() bool { return s.Prefix == client.EthernetLine }

// makeLine turns a put into a line. Its ends are mostly at a few ports, which IP services use too.
func makeLine(rng *rand.Rand, s *pb.ServiceSpec) {
	s.Prefix = client.EthernetLine
	for _, end := range []*pb.ServiceEnd{s.From, s.To} {
		if end.Port == "" {
			end.Port, end.Vlan = pick(rng, "t1", "t10"), pick[uint32](rng, 0, 1, 100, 4094)
		}
	}
}

// directions returns a service, and for a line its way back too.
func (s Service) directions() []Service {
	if !s.isLine() {
		return []Service{s}
	}
	back := s
	back.From, back.In, back.To, back.Out = s.To, s.Out, s.From, s.In
	return []Service{s, back}
}

// overlaps says whether two ends at one switch take some of the same frames.
func overlaps(a, b Tenant) bool {
	return a.Port != "" && a.Port == b.Port && (a.VLAN == b.VLAN || a.VLAN == wholePort || b.VLAN == wholePort)
}

// waypoints returns the roles that a service must pass, and whether its policies can be met at all.
func (s State) waypoints(of Service) (roles []string, possible bool) {
	there, back := s.roles(number(of.From), number(of.To)), s.roles(number(of.To), number(of.From))
	if !of.isLine() {
		return there, true
	}
	if slices.Reverse(back); len(back) > len(there) {
		there, back = back, there
	}
	for _, role := range there {
		if len(back) > 0 && back[0] == role {
			back = back[1:]
		}
	}
	return there, len(back) == 0
}

// needsFirewall says whether the one policy that never changes covers a way between two switches.
func needsFirewall(from, to int, line bool) bool {
	return region(from) == "west" && region(to) == "east" || line && region(from) == "east" && region(to) == "west"
}

func (v *verdict) lines() {
	for _, c := range v.Carried {
		for _, back := range v.Carried {
			if c.Name == back.Name && back.Back && !c.Back {
				reverse := slices.Clone(back.Walk.Path)
				slices.Reverse(reverse)
				v.expect("P231 a line has one path", c.Walk.Delivered == back.Walk.Delivered && (!c.Walk.Delivered || slices.Equal(c.Walk.Path, reverse)), "in the end %+v and %+v", c, back)
			}
		}
	}
}
