package trace

import (
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Limits of one trace. What goes past them ends as Unknown.
const maxWays, maxSteps, maxLabels = 256, 4096, 8

// Follow returns every way that a packet may go.
func Follow(n Network, p Packet) []Way { return (&follower{Network: n}).follow(p) }

type follower struct {
	Network
	// auditing asks for each way once, whichever entries make it, and for what a link that is down would lead to.
	auditing bool
	// rejoinAt is the switch at which to stop following a packet that leaves its bypass there.
	rejoinAt string
	packet   Packet
	ways     []Way
	// ended holds the steps of all the ways, and current those of the one being followed.
	ended   []Step
	current [16]Step
	// twoTags has the answers that carriesTwoTags has given.
	twoTags map[End]bool
	// consulted has the tables in which the last packet's address was looked up.
	consulted []*Table
}

// read returns a switch's table for such a look-up.
func (f *follower) read(sw string) *Table {
	t := f.Table(sw)
	f.consulted = append(f.consulted, t)
	return t
}

func newAuditingFollower(n Network) *follower {
	return &follower{Network: n, auditing: true, twoTags: map[End]bool{}}
}

// follow overwrites the ways that it returned before.
func (f *follower) follow(p Packet) []Way {
	f.packet, f.ways, f.ended, f.consulted = p, f.ways[:0], f.ended[:0], f.consulted[:0]
	first := Step{End: p.End, wrapping: wrapping{tag: p.Tag}}
	if p.Label != 0 {
		first.labels, first.addressed = []uint64{p.Label}, true
	}
	f.look(f.current[:0], first)
	return f.ways
}

func (f *follower) end(steps []Step, fate Fate) {
	f.ended = append(f.ended, steps...)
	f.ways = append(f.ways, Way{Steps: slices.Clip(f.ended[len(f.ended)-len(steps):]), Fate: fate})
}

// look goes on from a look-up. Branches share the memory of steps, as each ends before the next starts.
func (f *follower) look(steps []Step, at Step) {
	switch {
	case slices.ContainsFunc(steps, func(s Step) bool {
		return s.End == at.End && s.table == at.table && s.aside == at.aside && s.tracked == at.tracked && (s.again || !at.again) && slices.Equal(s.labels, at.labels)
	}):
		f.end(append(steps, at), Looped)
		return
	case len(f.ways) >= maxWays || len(steps) == maxSteps || len(at.labels) > maxLabels, at.unknown && len(at.labels) == 0:
		f.end(append(steps, at), Unknown)
		return
	}
	table := f.read(at.Switch)
	switch at.onBridge = table.trapped; {
	case at.table == 0 && !table.traits.Takes(at.Port):
		f.end(append(steps, at), NotTaken)
		return
	case table.router && slices.ContainsFunc(at.gateways, func(g rule.PortTrait) bool { return !table.answersTo(at.End, g) }):
		f.end(steps, Unknown)
		return
	case at.table == 0 && at.marked && !at.again && table.fenced:
		f.end(append(steps, at), Dropped)
		return
	case at.table == rule.FilterTable && !table.trapped: // Only a bridge has flows for these two steps.
		f.toFilter(steps, at)
		return
	case at.table == rule.PassTable && !table.trapped && at.aside != 0:
		f.fromFilter(steps, at)
		return
	}
	if table.router && table.mayNotRoute(at.Port, &f.packet) {
		f.end(append(steps, at), Unknown)
	}
	if f.auditing && at.table == 0 && !at.addressed && !at.again && table.ruleTails[top(at.labels)] {
		f.end(append(steps, at), Unknown) // The sender can make that rule's label of it.
	}
	found, sure := table.matching(&at, &f.packet), false
	longer := table.insideOwn(found)
	if len(longer) > 0 {
		at.entry, found = found[0], longer
		f.act(append(steps, at))
	}
	var followed []*entry
	for i, e := range found {
		if sure && e.priority < found[i-1].priority {
			break
		}
		sure = sure || at.meetsAll(e.other) || e.certain(at.fenceLabel()) && !table.mayPassOver(e, found)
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
	if !sure && len(longer) == 0 {
		f.miss(steps, at, table)
	}
}

// miss goes on from a look-up that no entry takes.
func (f *follower) miss(steps []Step, at Step, table *Table) {
	filtering := at.table == rule.LocalTable && at.aside != 0 // A bridge heeds no setting in that look-up, nor in its ingress filter's.
	if at.entry = table.continues[at.table]; at.entry != nil && !filtering && at.table != rule.FilterTable {
		f.act(append(steps, at))
		return
	}
	at.entry = nil
	way := Way{Steps: append(steps, at), Fate: Unmatched}
	switch {
	case f.bar(way.Steps):
		return
	case filtering && !table.trapped:
		f.fromFilter(way.Steps, at)
		return
	case at.screening, at.aside != 0 && table.filters && at.table != rule.PassTable: // With none, nobody has chosen to drop the packet.
		way.Fate = Filtered
	case way.handedOver() && !table.trapped:
		way.Fate = Delivered
	case at.tracked && at.aside == 0: // The flows for the states may leave none out.
		way.Fate = Unknown
	}
	f.end(way.Steps, way.Fate)
	if next, ok := table.tableAfter(at.table); ok && f.auditing && table.missesUnknown && !filtering && at.table != rule.FilterTable {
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
	if f.bar(steps) {
		return
	}
	w, ways, fate, toAppliance := at.wrapping, len(f.ways), Dropped, false
	w.screening = !at.entry.isAgents() && (w.screening || at.table == rule.FilterTable && len(at.labels) == 0)
	if at.aside != 0 || w.screening {
		fate = Filtered
	}
	below := func() []uint64 { return slices.Clip(w.labels[:max(len(w.labels)-1, 0)]) }
	for _, a := range at.entry.actions {
		if !w.countHops(a) {
			break
		}
		switch kind := a.Kind.(type) {
		case *pb.Action_PushLabel:
			if w.labels = append(slices.Clip(w.labels), kind.PushLabel); at.entry.isRule() {
				w.tag = untagged
			}
		case *pb.Action_SetLabel:
			w.labels = append(below(), kind.SetLabel)
		case *pb.Action_PopLabel:
			if w.labels, w.unknown = below(), !f.packet.Dst.IsValid(); at.onBridge && at.entry.isRule() {
				w.unheard = Unaddressed
			}
		case *pb.Action_GotoTable:
			if at.entry.isRule() && kind.GotoTable == rule.LocalTable {
				w.tag, w.departed = untagged, true
			}
			f.look(steps, Step{End: at.End, table: kind.GotoTable, wrapping: w, doubtful: at.doubtful})
		case *pb.Action_Output:
			if toAppliance {
				break
			}
			w := w
			w.tracked, w.screening = false, false
			switch traits := f.Table(at.Switch).traits; {
			case at.entry.isRule(), at.entry.isTunnels():
				f.forward(steps, kind.Output, w)
			case f.Table(at.Switch).router:
				f.route(steps, kind.Output, w)
			case traits.Has(at.Port, rule.Protected) && traits.Has(kind.Output, rule.Protected):
				f.end(steps, Dropped)
			case kind.Output != at.Port:
				f.send(steps, kind.Output, w)
			case fate != Unknown:
				fate = TurnedBack
			}
		default:
			switch text := a.GetOther(); {
			case text == rule.ToFilter:
				f.toFilter(steps, at)
			case text == rule.ToAppliance:
				f.toAppliance(steps, at)
				toAppliance = true
			case text == rule.FromFilter && w.resourced:
				fate = Dropped
			case text == rule.FromFilter:
				f.fromFilter(steps, at)
			case text == rule.LookAgain && at.Switch == f.rejoinAt:
				f.end(steps, Rejoined)
			case text == rule.LookAgain:
				f.look(steps, Step{End: at.End, wrapping: w, doubtful: at.doubtful, again: true})
			case text == rule.DropSome:
				f.end(steps, Dropped)
			case strings.HasPrefix(text, track):
				f.track(steps, text, w)
				w.tracked = false
			case text == rule.ClearInPort:
				at.Port = ""
			case text == outputInPort && at.Port != "":
				f.send(steps, at.Port, w)
			case setsAddress(text) && len(w.labels) == 0:
				w.addressed, w.marked, w.gateways, w.unheard = true, false, nil, ""
			case text == popVLAN:
				w.unknown, w.tag = w.unknown || f.packet.hasTwoTags(), Tag{}
			case strings.HasPrefix(text, pushVLAN):
				w.tagged, w.tag = true, Tag{}
			case strings.HasPrefix(text, rule.SetVLAN), strings.HasPrefix(text, "set_field:vlan_vid="):
				w.tag = Tag{}
			case strings.HasPrefix(text, rule.AddressTo):
				if w.addressed, w.departed, w.gateways, w.unheard = true, true, nil, ""; at.onBridge && text == toEveryone {
					w.unheard = Broadcast
				}
			case setsSource(text):
				w.departed, w.resourced = false, w.aside != 0
			case !isHarmless(text, len(w.labels) > 0):
				fate, w.marked = Unknown, false // It may have written the address.
			case setsPartOfAddress(text):
				w.marked = false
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
	case up == ok && !f.Table(at.Switch).traits.Sends(port):
		f.end(steps, PortDown)
		return
	case !ok:
		f.end(steps, Delivered)
		f.ways[len(f.ways)-1].unheard = w.unheard
		if f.Table(at.Switch).traits.Has(port, rule.Onward) && !at.entry.isRule() { // The plan may end a service there.
			f.end(steps, Unknown)
		}
	case !up:
		f.end(steps, LinkDown)
	}
	if up || ok && f.auditing {
		if w.tagged && f.auditing && !f.packet.hasTwoTags() && f.carriesTwoTags(far) {
			f.end(steps, Unknown)
		}
		w.tagged, w.aside = false, 0
		f.look(steps, Step{End: far, wrapping: w, doubtful: at.doubtful || !up})
	}
}

// carriesTwoTags reports whether a frame with two VLAN tags, which no flow for IP or labels takes, may get anywhere from a port.
func (f *follower) carriesTwoTags(from End) bool {
	carries, known := f.twoTags[from]
	if !known {
		carries = slices.ContainsFunc([]string{typeVLAN, typeOuterVLAN}, func(ethType string) bool {
			ways := newAuditingFollower(f.Network).follow(Packet{End: from, EthType: ethType})
			return slices.ContainsFunc(ways, func(w Way) bool { return w.Fate == Delivered || w.Fate == Looped || w.Fate == Unknown })
		})
		f.twoTags[from] = carries
	}
	return carries
}
