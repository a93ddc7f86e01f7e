package lookup

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// StateRange returns the keys of a switch's stream and ports.
func StateRange(sw ident.Switch) merkle.Range {
	return merkle.Range{From: fact.AppendStreamKey(nil, sw), To: fact.AppendFlowPrefix(nil, sw)}
}

// AbsentRange returns the keys that mark switches absent.
func AbsentRange() merkle.Range { return merkle.Prefix(fact.AbsentPrefix()) }

// Network describes every switch and link, from the plan and each switch's StateRange and the AbsentRange.
type Network struct {
	source
	plan    *plan.Plan
	streams []fact.Stream
	absent  []bool
	ports   [][]fact.Port // by switch, in the order of their names
}

// NewNetwork returns a network in which no switch has reported yet.
func NewNetwork(p *plan.Plan, now int64) *Network {
	n := &Network{plan: p, absent: make([]bool, p.NumSwitches()), streams: make([]fact.Stream, p.NumSwitches()), ports: make([][]fact.Port, p.NumSwitches())}
	n.source = source{enrolment: p.Switch, port: n.findPort, drains: p.Drains(), now: now}
	n.contested = func(sw ident.Switch) bool { return n.streams[sw].Contested }
	return n
}

// NetworkOf returns the network of a version that is held whole.
func NetworkOf(v Whole) (*Network, error) {
	n := NewNetwork(v.Plan(), v.Time())
	failures := make([]error, len(n.streams))
	forEach(len(n.streams), func(id int) {
		sw := ident.Switch(id)
		n.absent[sw] = absentAt(v, sw)
		for key, value := range v.Tree().Scan(StateRange(sw)) {
			failures[sw] = cmp.Or(failures[sw], n.Add(merkle.Entry{Key: key, Value: value}))
		}
	})
	return n, cmp.Or(failures...)
}

// Add takes in a record from a StateRange or the AbsentRange of the same version as the plan. Records must come in order.
func (n *Network) Add(e merkle.Entry) (err error) {
	if sw, marked := fact.AbsentSwitch(e.Key); marked && int(sw) < len(n.absent) {
		n.absent[sw] = true
		return nil
	}
	sw, part, ok := fact.Owner(e.Key)
	if !ok || int(sw) >= len(n.streams) {
		return fact.ErrRecord
	}
	if part == fact.PartStream {
		n.streams[sw], err = fact.DecodeStream(e.Value)
		return err
	}
	p, err := fact.DecodePort(e.Key, e.Value)
	n.ports[sw] = append(n.ports[sw], p)
	return err
}

func (n *Network) findPort(sw ident.Switch, name string) fact.Port {
	ports := n.ports[sw]
	if i, ok := slices.BinarySearchFunc(ports, name, func(p fact.Port, name string) int { return strings.Compare(p.Name, name) }); ok {
		return ports[i]
	}
	return fact.Port{End: fact.End{Switch: sw, Name: name}}
}

// Switches returns the switches by id, without their links.
func (n *Network) Switches() []*pb.SwitchInfo {
	all := make([]*pb.SwitchInfo, len(n.streams))
	for id, stream := range n.streams {
		all[id] = n.describeSwitch(ident.Switch(id), stream)
		all[id].Absent = n.absent[id]
	}
	return all
}

// Links returns the planned links by id, and then those that are up against the plan.
func (n *Network) Links() []*pb.LinkInfo {
	all := make([]*pb.LinkInfo, n.plan.NumLinks())
	forEach(len(all), func(id int) {
		l := n.plan.Link(uint32(id))
		all[id] = n.wire(n.findPort(l.A, l.APort), l.From(l.A))
		Planned(all[id], n.plan, uint32(id))
		all[id].Unvouched = all[id].Usable && n.absent[l.A] && n.absent[l.B]
	})
	unplanned := make([][]*pb.LinkInfo, len(n.ports))
	forEach(len(n.ports), func(sw int) {
		for _, p := range n.ports[sw] {
			if p.Peer.Switch < p.Switch {
				continue
			}
			var planned plan.Wire
			if id, ok := n.plan.LinkAt(p.Switch, p.Name); ok {
				planned = n.plan.Link(id).From(p.Switch)
			}
			if link := n.unplanned(p, planned); link != nil {
				unplanned[sw] = append(unplanned[sw], link)
			}
		}
	})
	return append(all, slices.Concat(unplanned...)...)
}
