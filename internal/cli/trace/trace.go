// Package trace follows packets through flow entries, whoever installed them, and finds the loops,
// black holes, missing fences and firewall bypasses that they make.
//
// It knows an entry's table, priority, destination, port and label. An entry with further conditions
// may match or not, so both cases are followed. So is each of several outputs, and each of several
// entries with one priority. Whatever it cannot follow ends a way of its own, as [Unknown].
package trace

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits of one trace. What goes past them ends as Unknown.
const maxWays, maxSteps, maxLabels = 256, 4096, 8

// Network is one version's flows and links.
type Network interface {
	// Table returns a switch's flows.
	Table(sw string) *Table
	// Link returns the far end of the link at a port, if there is one, planned or not.
	Link(sw, port string) (far End, up, ok bool)
}

// End is a port of a switch.
type End struct{ Switch, Port string }

// Packet is a packet as it comes to a switch. The port may be empty, and the label 0.
type Packet struct {
	End
	Label uint64
	Dst   netip.Addr
	// EthType is set, as in "0x0806", for a frame that is not IP. Such a frame has no Dst.
	EthType string
}

// typeUnder returns the packet's Ethernet type while that is its outermost label, or 0.
func (p *Packet) typeUnder(label uint64) string {
	switch {
	case label != 0:
		return typeMPLS
	case p.EthType != "":
		return p.EthType
	case p.Dst.Is6():
		return typeIPv6
	}
	return typeIPv4
}

func (p *Packet) hasTwoTags() bool { return p.EthType == typeVLAN || p.EthType == typeOuterVLAN }

// Fate is how a packet's way ends.
type Fate string

// The fates.
const (
	// Delivered packets left by a port that has no link, or were handed over by a service's last rule on a
	// switch that, unlike a bridge, needs no flow for its hosts.
	Delivered Fate = "delivered"
	Dropped   Fate = "dropped"
	Unmatched Fate = "no flow matches"
	LinkDown  Fate = "sent to a link that is down"
	Looped    Fate = "loops"
	// TurnedBack packets are lost, as a switch skips an output to the port that they came in by.
	TurnedBack Fate = "lost by an output to its in-port"
	// Unknown is the fate of a packet that is left to an action that is only text, such as NORMAL, or
	// that is past the limits of one trace.
	Unknown Fate = "cannot be followed"
)

// Step is one look-up in a table.
type Step struct {
	End
	table uint32
	wrapping
	entry *entry
	// doubtful says that the packet has crossed a link that is down in the view, which may yet carry it, or
	// has gone on from a table in which no flow matched.
	doubtful bool
}

// wrapping is what the way so far has put round a packet, or taken off it.
type wrapping struct {
	labels []uint64
	// tagged says that this switch has pushed a VLAN tag, which may be the packet's second.
	tagged bool
	// unknown says that a label or a tag has come off a frame that may hold anything.
	unknown bool
	// addressed says that the sender cannot have left a part of a service's label in the destination address:
	// a flow has set it, or the frame came in labelled, and so was the fence's matter.
	addressed bool
}

// Flow returns the entry that matched, or nil.
func (s Step) Flow() *pb.Flow {
	if s.entry == nil {
		return nil
	}
	return s.entry.flow()
}

// Way is one way that a packet may go. It has at least one step.
type Way struct {
	Steps []Step
	Fate  Fate
}

// Last returns the switch at which the way ends.
func (w Way) Last() string { return w.Steps[len(w.Steps)-1].Switch }

func (w Way) doubtful() bool { return w.Steps[len(w.Steps)-1].doubtful }

// handedOver reports whether the packet is delivered, or would be if a service's last switch had a flow for its host.
func (w Way) handedOver() bool {
	last := len(w.Steps) - 1
	if w.Fate != Unmatched || w.Steps[last].table != rule.LocalTable {
		return w.Fate == Delivered
	}
	before := w.Steps[last-1].entry
	return before != nil && before.isRule()
}

// Switches returns the switches that the packet comes to, in order.
func (w Way) Switches() (names []string) {
	for _, s := range w.Steps {
		if s.table == 0 {
			names = append(names, s.Switch)
		}
	}
	return names
}

// Follow returns every way that a packet may go.
func Follow(n Network, p Packet) []Way { return (&follower{Network: n}).follow(p) }

type follower struct {
	Network
	// auditing asks for each way once, whichever entries make it, and for what a link that is down would lead to.
	auditing bool
	packet   Packet
	ways     []Way
	// ended holds the steps of all the ways, and current those of the one being followed.
	ended   []Step
	current [16]Step
}

// follow overwrites the ways that it returned before.
func (f *follower) follow(p Packet) []Way {
	f.packet, f.ways, f.ended = p, f.ways[:0], f.ended[:0]
	first := Step{End: p.End}
	if p.Label != 0 {
		first.labels, first.addressed = []uint64{p.Label}, true
	}
	f.look(f.current[:0], first)
	return f.ways
}

func (f *follower) end(steps []Step, fate Fate) {
	f.ended = append(f.ended, steps...)
	f.ways = append(f.ways, Way{slices.Clip(f.ended[len(f.ended)-len(steps):]), fate})
}

// look goes on from a look-up. Branches share the memory of steps, as each ends before the next starts.
func (f *follower) look(steps []Step, at Step) {
	switch {
	case slices.ContainsFunc(steps, func(s Step) bool { return s.End == at.End && s.table == at.table && slices.Equal(s.labels, at.labels) }):
		f.end(append(steps, at), Looped)
		return
	case len(f.ways) >= maxWays || len(steps) == maxSteps || len(at.labels) > maxLabels, at.unknown && len(at.labels) == 0:
		f.end(append(steps, at), Unknown)
		return
	}
	table := f.Table(at.Switch)
	if f.auditing && at.table == 0 && !at.addressed && table.ruleTails[top(at.labels)] {
		f.end(append(steps, at), Unknown) // The sender can make that rule's label of it.
	}
	found, sure := table.matching(at.table, at.Port, top(at.labels), &f.packet), false
	var followed []*entry
	for i, e := range found {
		if sure && e.priority < found[i-1].priority {
			break
		}
		sure = sure || e.certain(top(at.labels))
		if f.auditing && slices.ContainsFunc(followed, e.actsAs) {
			continue
		}
		if at.entry = e; len(f.ways) >= maxWays {
			f.end(append(steps, at), Unknown)
			return
		}
		if f.act(append(steps, at)); f.auditing && i+1 < len(found) {
			followed = append(followed, e)
		}
	}
	if sure {
		return
	}
	at.entry = nil
	way := Way{append(steps, at), Unmatched}
	if way.handedOver() && !table.trapped {
		way.Fate = Delivered
	}
	f.end(way.Steps, way.Fate)
	// A bridge's table can be set to pass a miss on to the next, and OpenFlow 1.4 does not show that setting.
	if next, ok := table.tableAfter(at.table); ok && f.auditing && table.trapped {
		f.look(way.Steps, Step{End: at.End, table: next, wrapping: at.wrapping, doubtful: true})
	}
}

func top(labels []uint64) uint64 {
	if len(labels) == 0 {
		return 0
	}
	return labels[len(labels)-1]
}

// act carries out the actions of the last step.
func (f *follower) act(steps []Step) {
	at := steps[len(steps)-1]
	w, ways, fate := at.wrapping, len(f.ways), Dropped
	below := func() []uint64 { return slices.Clip(w.labels[:max(len(w.labels)-1, 0)]) }
	for _, a := range at.entry.actions {
		switch kind := a.Kind.(type) {
		case *pb.Action_PushLabel:
			w.labels = append(slices.Clip(w.labels), kind.PushLabel)
		case *pb.Action_SetLabel:
			w.labels = append(below(), kind.SetLabel)
		case *pb.Action_PopLabel:
			w.labels, w.unknown = below(), !f.packet.Dst.IsValid()
		case *pb.Action_GotoTable:
			f.look(steps, Step{End: at.End, table: kind.GotoTable, wrapping: w, doubtful: at.doubtful})
		case *pb.Action_Output:
			if kind.Output != at.Port || at.entry.isRule() {
				f.send(steps, kind.Output, w)
			} else if fate != Unknown {
				fate = TurnedBack
			}
		default:
			switch text := a.GetOther(); {
			case text == rule.ClearInPort:
				at.Port = ""
			case text == outputInPort && at.Port != "":
				f.send(steps, at.Port, w)
			case setsAddress(text) && len(w.labels) == 0:
				w.addressed = true
			case text == popVLAN:
				w.unknown = w.unknown || f.packet.hasTwoTags()
			case strings.HasPrefix(text, pushVLAN):
				w.tagged = true
			case !isHarmless(text, len(w.labels) > 0):
				fate = Unknown
			}
		}
	}
	if len(f.ways) == ways || fate == Unknown {
		f.end(steps, fate)
	}
}

func (f *follower) send(steps []Step, port string, w wrapping) {
	at := steps[len(steps)-1]
	far, up, ok := f.Link(at.Switch, port)
	switch {
	case !ok:
		f.end(steps, Delivered)
	case !up:
		f.end(steps, LinkDown)
	}
	if up || ok && f.auditing {
		if w.tagged && f.auditing && !f.packet.hasTwoTags() && f.carriesTwoTags(far) {
			f.end(steps, Unknown)
		}
		w.tagged = false
		f.look(steps, Step{End: far, wrapping: w, doubtful: at.doubtful || !up})
	}
}

// carriesTwoTags reports whether a frame with two VLAN tags, which no flow for IP or labels takes, may get anywhere from a port.
func (f *follower) carriesTwoTags(from End) bool {
	for _, ethType := range []string{typeVLAN, typeOuterVLAN} {
		ways := (&follower{Network: f.Network, auditing: true}).follow(Packet{End: from, EthType: ethType})
		if slices.ContainsFunc(ways, func(w Way) bool { return w.Fate == Delivered || w.Fate == Looped || w.Fate == Unknown }) {
			return true
		}
	}
	return false
}
