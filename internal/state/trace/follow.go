package trace

import (
	"slices"

	"github.com/cairn-sdn/cairn/internal/state/foreign"
)

// Limits of one trace. What goes past them ends as Unknown.
const maxWays, maxSteps, maxLabels = 256, 4096, 8

// Follow returns every way that a packet may go.
func Follow(n *Snapshot, p Packet) []Way { return (&follower{Snapshot: n}).follow(p) }

// follower follows one packet at a time. Branches share the memory of steps, as each ends before the next starts.
type follower struct {
	*Snapshot
	// auditing asks for each way once, whichever flows make it, and for what a link that is down would lead to.
	auditing bool
	packet   Packet
	ways     []Way
	// ended holds the steps of all the ways, and current those of the one being followed.
	ended, current []Step
	// twoTags has the answers that carriesTwoTags has given.
	twoTags map[End]bool
	// consulted has the tables in which the last packet's address was looked up.
	consulted []*table
}

func newAuditingFollower(n *Snapshot) *follower {
	return &follower{Snapshot: n, auditing: true, twoTags: map[End]bool{}, current: make([]Step, 0, 64)}
}

// consult notes a table for such a look-up.
func (f *follower) consult(t *table) *table {
	f.consulted = append(f.consulted, t)
	return t
}

// follow overwrites the ways that it returned before.
func (f *follower) follow(p Packet) []Way {
	f.packet, f.ways, f.ended, f.consulted = p, f.ways[:0], f.ended[:0], f.consulted[:0]
	first := carriage{tag: p.Tag}
	if p.Label != 0 {
		first.labels = []uint64{p.Label}
	}
	f.enter(f.current, End{p.Switch, f.Switch(p.Switch).outer(p.Port)}, first)
	return f.ways
}

func (f *follower) end(steps []Step, fate Fate) {
	f.ended = append(f.ended, steps...)
	f.ways = append(f.ways, Way{Steps: slices.Clip(f.ended[len(f.ended)-len(steps):]), Fate: fate})
}

func (f *follower) deliver(steps []Step, port string, c carriage) {
	f.end(steps, Delivered)
	w := &f.ways[len(f.ways)-1]
	w.Port, w.broadcast = port, c.broadcast
}

// enter gives a packet that is no service's yet to the bridge that has its in-port.
func (f *follower) enter(steps []Step, in End, c carriage) {
	at, sw := Step{End: in, Bridge: foreign.Cairns, entered: true, carriage: c}, f.Switch(in.Switch)
	toTwin := func(tag Tag) {
		f.look(steps, Step{End: End{in.Switch, in.Port + foreign.TwinSuffix}, entered: true, carriage: c.taggedAs(tag)})
	}
	switch shared := sw.shared[in.Port]; {
	case sw.isOpaque() && !sw.facts.Has("", foreign.HandsOver):
		f.end(append(steps, Step{End: in, entered: true}), Unknown)
	case in.Port == foreign.HandOver:
		f.claim(steps, at, "")
	case !sw.facts.Has(in.Port, foreign.Adopted):
		// A switch that is no bridge does not say which ports are the services'.
		if !sw.isBridge && f.claimOf(&at, in.Port) != nil {
			f.claim(steps, at, in.Port)
		} else {
			f.look(steps, Step{End: in, entered: true, carriage: c})
		}
	case sw.facts.Has(in.Port, foreign.Twinned) && f.passesTwin(c):
		toTwin(c.tag)
	case sw.links[in.Port].far != End{}:
		f.end(append(steps, at), NoTwin)
	case c.tag.Known && slices.Contains(shared, c.tag.VLAN):
		toTwin(c.tag)
	case !c.tag.Known && len(shared) > 0:
		for _, vlan := range shared {
			toTwin(Tag{vlan, true})
		}
	default:
		f.claim(steps, at, in.Port)
	}
}

func (c carriage) taggedAs(tag Tag) carriage {
	c.tag = tag
	return c
}

// passesTwin reports whether a frame is unlike Cairn's own, which pass between no link and its twin.
func (f *follower) passesTwin(c carriage) bool {
	return !c.marked && f.packet.typeIn(&c) != typeLinkFrame
}

// output sends a packet to a port of the operator's bridge.
func (f *follower) output(steps []Step, port string, c carriage) {
	at := &steps[len(steps)-1]
	sw := f.Switch(at.Switch)
	c.tracked, c.readdressed = false, false
	switch outer := sw.outer(port); {
	case !sw.facts.Sends(port) && (outer != port || port == foreign.ToCairn):
		f.end(steps, PortDown)
	case port == foreign.ToCairn && sw.facts.Has("", foreign.HandsOver):
		c.veiled = c.innerTags > 0
		f.claim(steps, Step{End: End{at.Switch, foreign.HandOver}, Bridge: foreign.Cairns, carriage: c}, "")
	case outer == port, sw.facts.Has(outer, foreign.Twinned) && f.passesTwin(c):
		f.send(steps, outer, c)
	case len(sw.shared[outer]) > 0 && (!c.tag.Known || slices.Contains(sw.shared[outer], c.tag.VLAN)):
		f.send(steps, outer, c)
	default:
		f.end(steps, NoTwin)
	}
}

// send puts a packet that is no service's on a port's wire.
func (f *follower) send(steps []Step, port string, c carriage) {
	at := steps[len(steps)-1].End
	facts := f.Switch(at.Switch).facts
	far, up, ok := f.link(at.Switch, port)
	switch {
	case up == ok && !facts.Sends(port):
		f.end(steps, PortDown)
		return
	case !ok:
		if f.deliver(steps, port, c); facts.Has(port, foreign.Onward) {
			f.end(steps, Unknown)
		}
	case !up:
		f.end(steps, LinkDown)
	}
	if up || ok && f.auditing {
		if c.tagged && f.auditing && !f.packet.hasTwoTags() && f.carriesTwoTags(far) {
			f.end(steps, Unknown)
		}
		c.tagged, c.departed, c.veiled, c.doubtful = false, false, c.innerTags > 0, c.doubtful || !up
		f.enter(steps, far, c)
	}
}

// carriesTwoTags reports whether a frame with two VLAN tags, which no flow for IP or labels takes, may get anywhere from a port.
func (f *follower) carriesTwoTags(from End) bool {
	carries, known := f.twoTags[from]
	if !known {
		carries = slices.ContainsFunc([]string{typeVLAN, typeOuterVLAN}, func(ethType string) bool {
			ways := newAuditingFollower(f.Snapshot).follow(Packet{End: from, EthType: ethType})
			return slices.ContainsFunc(ways, func(w Way) bool { return w.Fate == Delivered || w.Fate == Looped || w.Fate == Unknown })
		})
		f.twoTags[from] = carries
	}
	return carries
}
