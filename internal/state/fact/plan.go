package fact

import (
	"slices"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

// Head reads the plan's roster, promise, pardons and drains. It gives nil only after an error.
// The result is shared, and must not be changed.
func (r *Reader) Head() *plan.Head {
	head, ok := record(r, PlanKey(plan.HeadKey()), decodeHead)
	if !ok {
		r.fail(ErrRecord)
	}
	return head
}

// lastHead spares unpacking the roster's keys again, which costs ten times a proof. After a conviction
// every switch is sent a proof that reads the head. It is keyed by the record's content, so it changes no result.
var lastHead atomic.Pointer[decodedHead]

type decodedHead struct {
	record string
	head   *plan.Head
}

func decodeHead(record []byte) (*plan.Head, error) {
	if last := lastHead.Load(); last != nil && last.record == string(record) {
		return last.head, nil
	}
	head, err := plan.DecodeHead(record)
	if err == nil {
		lastHead.Store(&decodedHead{string(record), head})
	}
	return head, err
}

// Enrolment reads a switch's name, role and keys. It gives nil if there is no such switch.
func (r *Reader) Enrolment(sw ident.Switch) *plan.Switch {
	s, _ := record(r, PlanKey(plan.EnrolmentKey(sw)), plan.DecodeSwitch)
	return s
}

// Named reads the number of the switch with that name.
func (r *Reader) Named(name string) (sw ident.Switch, ok bool) {
	return record(r, PlanKey(plan.NameKey(name)), plan.DecodeName)
}

// Wiring reads a switch's planned links, in byte order of port name.
func (r *Reader) Wiring(sw ident.Switch) []plan.Wire {
	wires, _ := record(r, PlanKey(plan.WiringKey(sw)), plan.DecodeWiring)
	return wires
}

// Ducts reads those of a planned link.
func (r *Reader) Ducts(l plan.Link) string {
	ducts, _ := r.get(PlanKey(plan.DuctsKey(l)))
	return string(ducts)
}

// Capacity reads that of a planned link, which is 0 for no limit.
func (r *Reader) Capacity(l plan.Link) plan.Rate {
	capacity, _ := record(r, PlanKey(plan.CapacityKey(l)), plan.DecodeCapacity)
	return capacity
}

// Standing reads the standing of a member of the roster in head.
func (r *Reader) Standing(head *plan.Head, m ident.Member) Standing {
	if head == nil || head.Roster.Member(m) == nil {
		return Standing{}
	}
	return r.Controller(m).Standing(head.Roster.Member(m).FirstIncarnation, head.Pardon(m))
}

// TermsOf returns what a plan says at some block time of l, whose Floor is 0 if it
// is not planned. a and b are the enrolments of its ends.
func TermsOf(l plan.Link, a, b *plan.Switch, drains []plan.Drain, time int64) Terms {
	return Terms{
		Floor:   l.Floor,
		Revoked: a == nil || b == nil || a.Revoked || b.Revoked,
		Retired: a != nil && b != nil && a.Revoked && b.Revoked,
		Drained: slices.ContainsFunc(drains, func(d plan.Drain) bool { return d.Holds(time) && d.Covers(l) }),
	}
}

// LinkAt asks for the link at a port, at the block time of the version: the link
// that is up there, or else the planned one. A is the port asked for. It gives nil
// if there is neither.
func LinkAt(sw ident.Switch, port string, time int64) Query[*Link] {
	return func(r *Reader) *Link {
		if evidence.CheckPort(port) != nil {
			return nil
		}
		var wire plan.Wire
		wires := r.Wiring(sw)
		if i := slices.IndexFunc(wires, func(w plan.Wire) bool { return w.Port == port }); i >= 0 {
			wire = wires[i]
		}
		a := r.stateOf(r.Port(sw, port))
		if a.Up && (a.Peer.Switch != wire.Peer || a.Peer.Name != wire.PeerPort) {
			wire = plan.Wire{Port: port, Peer: a.Peer.Switch, PeerPort: a.Peer.Name}
		}
		head := r.Head()
		if wire.Port == "" || head == nil {
			return nil
		}
		terms := TermsOf(wire.Link(sw), r.Enrolment(sw), r.Enrolment(wire.Peer), head.Drains, time)
		return &Link{a.Port, r.Port(wire.Peer, wire.PeerPort), terms, r.Stream(sw).Contested || r.Stream(wire.Peer).Contested}
	}
}
