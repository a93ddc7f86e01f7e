package ovs

import (
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/frame"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

// Cairn's groups have the numbers from firstGroup to lastGroup. The last is always live, and each other is a protected port's.
const firstGroup, lastGroup openflow.GroupID = 0xca12_0000, 0xca12_ffff

func groupOf(n openflow.PortNumber) openflow.GroupID { return firstGroup + openflow.GroupID(uint16(n)) }

// group returns the fast-failover group of a protection. It leaves out a way whose far gate is not known to be open. Its last
// resort takes no notice of BFD, since a bridge that stalls loses all its sessions at once, and no link.
func (s *session) group(p protection) openflow.Group {
	token, direct := s.wayOut(p.Port)
	viaToken, round := s.wayOut(p.Via)
	ways := []openflow.Bucket{
		{WatchPort: p.Port, Actions: []openflow.Action{setSource(token), openflow.Output(p.Port)}},
		s.watching(p.Via,
			openflow.PushMPLS(typeMPLS), openflow.SetField(openflow.Exactly(openflow.MPLSLabel, uint32(p.Ring))), openflow.SetMPLSTTL(p.Hops),
			setSource(viaToken), openflow.Output(p.Via),
		),
	}
	switch {
	case !round && token == noToken: // Anyone may be on the cable.
		return openflow.FastFailover(groupOf(p.Port), openflow.Bucket{WatchGroup: lastGroup})
	case !round:
		ways = ways[:1]
	case !direct:
		ways = ways[1:]
	}
	return openflow.FastFailover(groupOf(p.Port), append(ways, openflow.Bucket{WatchGroup: lastGroup, Actions: ways[0].Actions})...)
}

// wayOut returns the token for the frames that leave by a port, and whether the far end admits them.
func (s *session) wayOut(n openflow.PortNumber) (_ agent.Token, admitted bool) {
	g, ok := s.gateAt(s.ports.numbered[n].Name)
	if !ok {
		return noToken, false
	}
	return g.Out, s.links[n].far&frame.AdmitsNone == 0
}

// mendGroups returns the groups and overrides that are not as their protections call for, and the protections that an earlier agent has left.
func (s *session) mendGroups() (j job) {
	for n := range s.ports.numbered {
		f := s.rules[protection{Port: n}.flow().Key()]
		p, protected := protectionOf(f)
		if j.changes = append(j.changes, s.mendOverride(n, protected)...); protected {
			if !sameEffect(f, p.flow()) {
				j.changes = append(j.changes, openflow.Change{Flow: p.flow()})
			}
			if g := s.group(p); s.groups[g.ID] != g {
				j.groups = append(j.groups, g)
			}
		}
	}
	return j
}

// groupsFor returns the groups that go in one bundle with some changes of flows.
func (s *session) groupsFor(changes []openflow.Change) (groups []openflow.Group) {
	for _, c := range changes {
		if n, ok := protects(c.Flow); ok && c.Remove {
			groups = append(groups, openflow.NoGroup(groupOf(n)))
		} else if p, ok := protectionOf(c.Flow); ok {
			groups = append(slices.DeleteFunc(groups, func(g openflow.Group) bool { return g.ID == groupOf(p.Port) }), s.group(p))
		}
	}
	return groups
}

// groupChanged has all of Cairn's groups written again if anyone else has touched one.
func (s *session) groupChanged(event openflow.Event) {
	if e, ok := event.(openflow.GroupChange); ok && (e.ID == openflow.AllGroups || firstGroup <= e.ID && e.ID <= lastGroup) {
		s.mu.Lock()
		defer s.mu.Unlock()
		clear(s.groups)
		s.owe(groupChore)
	}
}
