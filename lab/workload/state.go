package workload

import "github.com/cairn-sdn/cairn/internal/state/netfile"

// State is the physical truth about a network's switches and links as events
// play out. Switches and links are numbered by their place in the network.
type State struct {
	index    map[string]int
	linkAt   map[netfile.Port]int
	links    []linkState
	switches []switchState
}

type linkState struct {
	ends [2]int
	cost uint32
	cut  bool
}

type switchState struct {
	links []int
	dead  bool
}

// NewState returns the state of n at time 0: everything is up.
func NewState(n *netfile.Network) *State {
	s := &State{
		index:    n.Index(),
		linkAt:   make(map[netfile.Port]int, 2*len(n.Links)),
		links:    make([]linkState, len(n.Links)),
		switches: make([]switchState, len(n.Switches)),
	}
	for i, l := range n.Links {
		s.links[i].cost = l.Cost
		for side, end := range l.Ends() {
			sw := s.index[end.Switch]
			s.linkAt[end], s.links[i].ends[side] = i, sw
			if side == 0 || l.A != l.B {
				s.switches[sw].links = append(s.switches[sw].links, i)
			}
		}
	}
	return s
}

// LinkAt returns the link that is plugged into a port.
func (s *State) LinkAt(name, port string) (link int, ok bool) {
	link, ok = s.linkAt[netfile.Port{Switch: name, Name: port}]
	return link, ok
}

// LinksOf returns a switch's links. The caller must not change the slice.
func (s *State) LinksOf(sw int) []int { return s.switches[sw].links }

// Ends returns a link's two switches, A first.
func (s *State) Ends(link int) [2]int { return s.links[link].ends }

// Alive reports whether a switch is running.
func (s *State) Alive(sw int) bool { return !s.switches[sw].dead }

// Powered reports whether both of a link's switches are running.
func (s *State) Powered(link int) bool {
	ends := s.Ends(link)
	return s.Alive(ends[0]) && s.Alive(ends[1])
}

// Up reports whether a link is uncut and both of its switches are running.
func (s *State) Up(link int) bool { return !s.links[link].cut && s.Powered(link) }

// Cost returns the cost that a link was last given.
func (s *State) Cost(link int) uint32 { return s.links[link].cost }

// Apply plays an event that [ReadEvents] would accept, and returns how many
// updates it gives the switches to report.
func (s *State) Apply(e Event) (updates int) {
	sw := s.index[e.Switch]
	switch e.Kind {
	case LinkDown:
		link, _ := s.LinkAt(e.Switch, e.Port)
		updates = 2 * count(s.Up(link))
		s.links[link].cut = true
	case LinkUp, LinkCost:
		link, _ := s.LinkAt(e.Switch, e.Port)
		s.links[link].cut, s.links[link].cost = false, e.Cost
		updates = count(s.Up(link))
	case FlowAdd, FlowDel:
		updates = count(s.Alive(sw))
	case SwitchDown:
		updates = s.UpLinks(sw)
		s.switches[sw].dead = true
	case SwitchUp:
		s.switches[sw].dead = false
		updates = 1 + s.UpLinks(sw)
	}
	return updates
}

// UpLinks counts a switch's links that are up.
func (s *State) UpLinks(sw int) (n int) {
	for _, link := range s.LinksOf(sw) {
		n += count(s.Up(link))
	}
	return n
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
