package sim

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// lastMile is the way from a switch to its site, and datagramSize what one datagram holds of a message.
	lastMile, datagramSize = 500 * time.Microsecond, 1392
	// streamTrips is how many one-way trips a message takes by a stream. A question and its answer share the two round trips that open it.
	streamTrips = 3
)

// Access is the network between the agents and the controllers. Switches are dealt to the three sites in turn.
type Access struct {
	// Loss and Duplication are the chances of each for a datagram. Jitter bounds an extra delay, by which datagrams overtake each other.
	Loss, Duplication float64
	Jitter            time.Duration
	// Unplugged nodes are out of the switches' reach.
	Unplugged map[*Node]bool
	// Lines has the switches whose own lines have faults.
	Lines map[*Switch]*Line
	// FrameJitter bounds an extra delay on the links between switches, by which frames overtake each other.
	FrameJitter time.Duration
	// Tap, unless nil, is shown each frame on those links.
	Tap func(frame []byte)
}

// Traffic counts the agents' reports: how many were signed, how often they were sent, and how often controllers submitted any.
// Messages counts all between agents and controllers, either way.
type Traffic struct{ Signed, Sent, Submitted, Refused, Messages int }

// travel carries a message between a switch and a node, either way. What arrives is decoded from its bytes.
func travel[M any, P interface {
	*M
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](s *Switch, n *Node, stream bool, m P, arrive func(P)) {
	w, nw := s.world, &s.world.Network
	wire, _ := m.MarshalVT() // It never fails.
	w.Traffic.Messages++
	if w.record(n, []ident.Member{0}, wire); nw.Access.Unplugged[n] {
		return
	}
	delay := lastMile + nw.oneWay(int(s.ID)%3, nw.site(n))
	decode := func() {
		if m := P(new(M)); m.UnmarshalVT(wire) == nil {
			arrive(m)
		}
	}
	if l := nw.Access.Lines[s]; l != nil {
		d := &l.Up
		if _, down := any(m).(*pb.HomeMessage); down {
			d = &l.Down
		}
		if l.Unreachable[n] || stream && (l.NoStreams || l.Up.Cut || l.Down.Cut) {
			return
		}
		if stream {
			d.stream(w, n, &streamed{len(wire), func(whole bool) {
				if whole {
					w.After(streamTrips*delay, decode)
				} else if d == &l.Down {
					s.agent.machine.Arriving(w.clock(), n.Signer.ID)
				}
			}})
			return
		}
		wait, passes := d.datagrams(w, len(wire))
		if delay += wait; !passes {
			return
		}
	}
	if stream {
		w.After(streamTrips*delay, decode)
		return
	}
	for left := len(wire); left >= 0; left -= datagramSize {
		if w.happens(nw.Access.Loss) {
			return
		}
	}
	for again := true; again; again = w.happens(nw.Access.Duplication) {
		w.After(delay+w.Within(1+nw.Access.Jitter), decode)
	}
}

// Unplug cuts a group off from all other nodes, and from the switches.
func (nw *Network) Unplug(group ...*Node) {
	nw.Isolate(group...)
	for _, n := range group {
		nw.Access.Unplugged[n] = true
	}
}
