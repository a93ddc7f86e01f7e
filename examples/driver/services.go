package main

import (
	"encoding/json"
	"net/netip"
	"slices"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/table"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// packet is a service's. Its form on a link is the driver's own choice, and here it is JSON.
//
// A real switch must take one only from its neighbours, as an agent.TokenFencer does. The toy trusts its sockets.
type packet struct {
	To   netip.Addr
	Text string
	Leg  table.Leg
	Hops table.Hops
	// Probe is set only in a ping's packet.
	Probe []byte
}

var _ interface {
	agent.SegmentRouter
	agent.Prober
} = (*toy)(nil)

// conditions says that the toy carries services, and that it has no filter to be a waypoint with.
func conditions() []*pb.Flow {
	return []*pb.Flow{table.Condition{Kind: table.Forwards}.Entry().Flow(), table.Condition{Kind: table.FilterLost}.Entry().Flow()}
}

func (t *toy) SetAdjacencies(ports map[agent.Adjacency][]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.adjacencies = ports
}

func (t *toy) Choose(change *pb.RuleChange) (set, remove []*pb.Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	steps, _ := t.decided.Apply(change) // A malformed decision has none.
	for _, s := range steps {
		if s.Remove {
			remove = append(remove, s.Flow())
		} else {
			set = append(set, s.Flow())
		}
	}
	return set, remove
}

// Install takes effect at once, and so reports at once. The backups are never needed, as a socket always has light.
func (t *toy) Install(set, remove []*pb.Flow) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.table = t.decided.Table()
	for _, f := range set {
		_ = t.agent.SetFlow(f, 0) // A decision's flows are well formed.
	}
	for _, f := range remove {
		_ = t.agent.DeleteFlow(f, 0)
	}
}

func (t *toy) Rule(key string) *table.Rule {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.table.Rules, func(r table.Rule) bool { return r.Entry().Key == key }); i >= 0 {
		return &t.table.Rules[i]
	}
	return nil
}

// SendProbe needs no hash, as the toy sends all by the first of parallel links.
func (t *toy) SendProbe(leg *table.Send, _ uint64, content []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.forward(packet{Leg: leg.Leg, Hops: leg.Hops, Probe: content})
}

// admit takes a customer's packet, if the narrowest claim on it has a rule. It needs the lock.
func (t *toy) admit(from table.Circuit, p packet) {
	for _, r := range t.table.Rules {
		narrower := func(c table.Claim) bool {
			return c.Circuit == from && c.Payload.Prefix.Contains(p.To) && c.Payload.Prefix.Bits() > r.Payload.Prefix.Bits()
		}
		if r.Ingress != nil && *r.Ingress == from && r.Payload.Prefix.Contains(p.To) && !slices.ContainsFunc(t.table.Nested, narrower) {
			t.follow(r, p)
		}
	}
}

func (t *toy) follow(r table.Rule, p packet) {
	switch {
	case r.Filter != nil:
	case r.Send != nil:
		p.Leg, p.Hops = r.Send.Leg, r.Send.Hops
		t.forward(p)
	default:
		t.deliver(r.Deliver.Circuit, p)
	}
}

// shuts reports whether a port is to admit no service's packet. It needs the lock.
func (t *toy) shuts(port string) bool {
	return slices.ContainsFunc(t.table.Members, func(m table.Members) bool {
		return len(m.Ports) == 0 && slices.Contains(t.adjacencies[m.Adjacency], port)
	})
}

// forward takes a packet's next hop, or ends its leg. It needs the lock.
func (t *toy) forward(p packet) {
	if len(p.Hops) == 0 {
		if p.Probe != nil {
			t.agent.ProbeArrived(p.Leg, p.Probe)
		} else if i := slices.IndexFunc(t.table.Rules, func(r table.Rule) bool { return r.Arrival != nil && *r.Arrival == p.Leg }); i >= 0 {
			t.follow(t.table.Rules[i], p)
		}
		return
	}
	ports := t.adjacencies[p.Hops[0]]
	if i := slices.IndexFunc(t.table.Members, func(m table.Members) bool { return m.Adjacency == p.Hops[0] }); i >= 0 {
		ports = t.table.Members[i].Ports
	}
	if p.Hops = p.Hops[1:]; len(ports) > 0 && t.ports[ports[0]] != nil {
		text, _ := json.Marshal(p) // It never fails.
		t.write(ports[0], servicePacket, text)
	}
}
