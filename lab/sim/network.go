package sim

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// RoundTrips are the round trips from the first site to the second, from the first to the third, and from the second to the third.
type RoundTrips [3]time.Duration

// The round trips of the two set-ups.
var (
	Reference = RoundTrips{10 * time.Millisecond, 20 * time.Millisecond, 25 * time.Millisecond}
	National  = RoundTrips{25 * time.Millisecond, 45 * time.Millisecond, 60 * time.Millisecond}
)

func (nw *Network) oneWay(a, b int) time.Duration {
	if a == b {
		return 100 * time.Microsecond
	}
	return nw.world.config.RoundTrips[a+b-1] / 2
}

// Network carries messages between nodes. By default it is like TCP between three sites.
type Network struct {
	// Loss and Duplication are the chances of each for a message.
	Loss, Duplication float64
	// Jitter bounds an extra delay, with which messages may overtake each other.
	Jitter time.Duration
	// Filter, if set, returns what arrives in place of a message, or nil for nothing.
	Filter func(from, to *Node, m *pb.PeerMessage) *pb.PeerMessage
	Access Access

	world *World
	cut   map[[2]*Node]bool
	rules []Rule
}

// Rule stops messages of some kinds for a while.
type Rule struct {
	Kinds Kinds
	// From and To are the senders and receivers. Nil means all.
	From, To []*Node
	For      time.Duration
	// Hold has the messages arrive when the rule ends. By delays each by that much. With neither they are lost.
	Hold bool
	By   time.Duration

	until time.Duration
}

func (r *Rule) covers(from, to *Node, kind Kinds) bool {
	return r.Kinds&kind != 0 && (r.From == nil || slices.Contains(r.From, from)) && (r.To == nil || slices.Contains(r.To, to))
}

// Impose adds a rule.
func (nw *Network) Impose(r Rule) {
	w := nw.world
	w.log("kinds %015b from %v to %v are stopped for %v, hold %t", r.Kinds, r.From, r.To, r.For, r.Hold)
	r.until = w.now + r.For
	nw.rules = append(slices.DeleteFunc(nw.rules, func(r Rule) bool { return r.until <= w.now }), r)
}

func newNetwork(w *World) Network {
	return Network{world: w, cut: map[[2]*Node]bool{}, Access: Access{Unplugged: map[*Node]bool{}}}
}

// Cut loses what one node sends to another.
func (nw *Network) Cut(from, to *Node) { nw.cut[[2]*Node{from, to}] = true }

// Isolate cuts a group off from all other nodes, in both directions.
func (nw *Network) Isolate(group ...*Node) {
	nw.world.log("%v are cut off", group)
	inside := map[*Node]bool{}
	for _, n := range group {
		inside[n] = true
	}
	for _, a := range group {
		for _, b := range nw.world.Nodes {
			if !inside[b] {
				nw.Cut(a, b)
				nw.Cut(b, a)
			}
		}
	}
}

// Heal undoes all cuts, rules, loss, duplication and jitter.
func (nw *Network) Heal() {
	nw.world.log("the network heals")
	clear(nw.cut)
	nw.rules, nw.Access = nil, Access{Unplugged: map[*Node]bool{}}
	nw.Loss, nw.Duplication, nw.Jitter = 0, 0, 0
}

// site places members as the reference set-up does: for seven, 3+2+2.
func (nw *Network) site(n *Node) int {
	count := nw.world.config.Controllers
	return (int(n.Signer.ID) - 1) % count * 3 / count
}

func (nw *Network) send(from *Node, e replica.Envelope) {
	w := nw.world
	if w.config.Transcript != nil {
		w.log("%v -> %v %s", from, e.To, Describe(e.Message))
	}
	// Receivers get what decodes from the sender's bytes, as they would from a socket.
	wire, _ := e.Message.MarshalVT() // It never fails.
	w.record(from, e.To, wire)
	m := new(pb.PeerMessage)
	if m.UnmarshalVT(wire) != nil {
		return
	}
	for _, id := range e.To {
		for _, to := range w.Nodes {
			if to.Signer.ID == id && !nw.cut[[2]*Node{from, to}] {
				nw.carry(from, to, m)
			}
		}
	}
}

// hangUp tells the nodes in a node's reach that it has closed its connections.
func (nw *Network) hangUp(from *Node) {
	for _, to := range nw.world.Nodes {
		if to.Signer.ID != from.Signer.ID && !nw.cut[[2]*Node{from, to}] {
			nw.world.After(nw.oneWay(nw.site(from), nw.site(to))+time.Microsecond, func() { to.Deliver(replica.HungUp{From: from.Signer.ID}) })
		}
	}
}

func (nw *Network) carry(from, to *Node, m *pb.PeerMessage) {
	w := nw.world
	if nw.Filter != nil {
		m = nw.Filter(from, to, m)
	}
	if m == nil || w.happens(nw.Loss) {
		return
	}
	var held time.Duration
	for _, r := range nw.rules {
		if r.until > w.now && r.covers(from, to, KindOf(m)) {
			switch {
			case r.Hold:
				held = max(held, r.until-w.now)
			case r.By > 0:
				held = max(held, r.By)
			default:
				return
			}
		}
	}
	nw.deliver(from, to, m, held)
}

// deliver has a message arrive that was held for so long.
func (nw *Network) deliver(from, to *Node, m *pb.PeerMessage, held time.Duration) {
	w := nw.world
	for again := true; again; again = w.happens(nw.Duplication) {
		delay := held + nw.oneWay(nw.site(from), nw.site(to))
		if nw.Jitter > 0 {
			delay += w.Within(nw.Jitter)
		}
		w.After(delay, func() {
			introduce(from, to)
			to.Deliver(replica.Received{From: from.Signer.ID, Message: m})
		})
	}
}

// introduce does what the mesh does for a caller that the callee takes for a stranger. Faulty nodes do not help.
func introduce(from, to *Node) {
	theirs, known := from.Status.Lineage, to.Status.Lineage
	if from.Faulty || theirs == nil || known == nil || known.Roster().Member(from.Signer.ID) != nil {
		return
	}
	for _, change := range theirs.News(known.Roster().Epoch, from.Status.Newest) {
		to.Deliver(replica.Introduced{Change: change})
	}
}
