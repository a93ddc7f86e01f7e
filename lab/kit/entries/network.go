package entries

import (
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Switch is a table, and the ports of each of its numbers as its agent last gave them.
type Switch struct {
	Table
	Adjacencies map[segment.Adjacency][]string
}

// Network is the switches that a test follows packets through. It has no lock.
type Network struct {
	Switches []Switch
	// Beyond returns the switch that a port is cabled to.
	Beyond func(sw int, port string) int
	// starts has, by a service's number, each place at which its packets have ever been taken in.
	starts map[uint32][]Start
}

// Circuit is a customer's port and VLAN. The zero value is the hand-over.
type Circuit struct {
	Port string
	VLAN uint32
}

// Start is where some packets enter.
type Start struct {
	Switch int
	Circuit
	Prefix netip.Prefix
}

// Hop is an adjacency's ports, and those of them that the switch uses.
type Hop struct{ Ports, Used []string }

// Journey is the way that the rules give a packet, if all links are up.
type Journey struct {
	// Path has the switches that it crosses, and Filters those that hand it to their filters.
	Path, Filters []int
	Hops          []Hop
	// Out is where it leaves the last switch, if it is Delivered.
	Out               Circuit
	Delivered, Looped bool
	// Rate is that of the policer at its ingress, or 0.
	Rate uint64
}

func circuit(c segment.Circuit) Circuit { return Circuit{c.Port, uint32(c.VLAN)} }

// Install is a switch's Table.Install. It returns the starts of each service that has been given a rule.
func (n *Network) Install(sw int, set, remove []*pb.Flow) (touched []Start) {
	n.Switches[sw].Install(set, remove)
	if n.starts == nil {
		n.starts = map[uint32][]Start{}
	}
	for _, f := range set {
		e, _ := segment.EntryOf(f)
		item, _ := e.Item()
		r, isRule := item.(segment.Rule)
		if !isRule {
			continue
		}
		if at := (Start{sw, circuit(r.Chain.From), r.Payload.Prefix}); r.Ingress != nil && !slices.Contains(n.starts[r.Service], at) {
			n.starts[r.Service] = append(n.starts[r.Service], at)
		}
		touched = append(touched, n.starts[r.Service]...)
	}
	return touched
}

// item returns nil unless the table has that key.
func (t *Table) item(key string) segment.Item {
	i, found := t.held.Find(key)
	if !found {
		return nil
	}
	_, value, _ := t.held.Row(i)
	item, _ := segment.Entry{Key: key, Value: value}.Item()
	return item
}

// Follow sends a packet that bears no more than a header does: the hops, and the leg that their end demands.
func (n *Network) Follow(from Start) Journey {
	type place struct {
		sw  int
		key string
	}
	claim := segment.Claim{Circuit: segment.Circuit{Port: from.Port, VLAN: segment.VLAN(from.VLAN)}, Payload: segment.Payload{Prefix: from.Prefix}}
	j, at := Journey{Path: []int{from.Switch}}, place{from.Switch, segment.IngressKey(claim)}
	for met := map[place]bool{}; !met[at] && !j.Looped; {
		met[at] = true
		r, taken := n.Switches[at.sw].item(at.key).(segment.Rule)
		if !taken {
			return j
		}
		if r.Ingress != nil {
			j.Rate = r.Rate
		}
		if r.Filter != nil {
			j.Filters = append(j.Filters, at.sw)
		}
		if r.Deliver != nil {
			j.Out, j.Delivered = circuit(r.Deliver.Circuit), true
			return j
		}
		if !n.takeLeg(&j, r.Send.Hops) {
			return j
		}
		at = place{j.Path[len(j.Path)-1], segment.ArrivalKey(r.Send.Leg)}
	}
	j.Looped = true
	return j
}

// takeLeg reports whether the packet comes to the end of the hops. They have a loop if they come to a switch twice.
func (n *Network) takeLeg(j *Journey, hops segment.Hops) bool {
	first := len(j.Path) - 1
	for _, a := range hops {
		at := j.Path[len(j.Path)-1]
		hop := Hop{Ports: n.Switches[at].Adjacencies[a]}
		if len(hop.Ports) == 0 {
			return false
		}
		hop.Used = hop.Ports
		if m, narrowed := n.Switches[at].item(segment.Members{Adjacency: a}.Entry().Key).(segment.Members); narrowed {
			hop.Used = m.Ports
		}
		next := n.Beyond(at, hop.Ports[0])
		j.Looped = j.Looped || slices.Contains(j.Path[first:], next)
		j.Path, j.Hops = append(j.Path, next), append(j.Hops, hop)
	}
	return true
}
