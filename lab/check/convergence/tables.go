package convergence

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// The forms of Cairn's flows, as docs/reference/flows.md gives them.
const (
	localTable, filterTable, protectionTable = 1, 250, 252
)

const never time.Duration = math.MinInt64

// slot is what a flow applies to.
type slot struct {
	kind slotKind
	id   uint64
}

type slotKind uint64

const (
	ofPrefix   slotKind = iota // by its number in tables.doors
	ofLabel                    // a service's
	ofRing                     // a bypass's label
	ofDarkness                 // at a link
	ofLastHop                  // of any bypass
)

type verb uint8

const (
	drop verb = iota
	output
	filter
	deliver
	unwrap
)

// action is what a flow does. The zero action drops, as a missing flow does.
type action struct {
	// label is pushed or set, or is the number of the door that it delivers by.
	label uint64
	link  int32
	verb  verb
	// ttl is what a protection sets, and lowers whether a bypass's rule counts its hop.
	ttl    uint8
	lowers bool
}

// entry is a slot that holds a flow, or that a packet has looked for.
type entry struct {
	action
	// wiped is when a loss of power emptied it, unless it has been written since.
	wiped    time.Duration
	watchers watchers
}

type tables struct {
	entries []map[slot]*entry
	doors   map[door]uint64
}

func newTables(switches int) tables {
	return tables{make([]map[slot]*entry, switches), map[door]uint64{{}: 0}}
}

func (t *tables) entry(sw int, at slot) *entry {
	e := t.entries[sw][at]
	if e == nil {
		if e = (&entry{wiped: never}); t.entries[sw] == nil {
			t.entries[sw] = map[slot]*entry{}
		}
		t.entries[sw][at] = e
	}
	return e
}

// number gives each way in or out of a service one of its own.
func (t *tables) number(e door) uint64 {
	id, known := t.doors[e]
	if !known {
		id = uint64(len(t.doors))
		t.doors[e] = id
	}
	return id
}

// door is a port, the view's text for a VLAN, and on the way in a prefix.
type door struct{ port, vlan, prefix string }

func (s *service) doors() (in, out door) {
	in, out = door{s.FromPort, "", string(evidence.PrefixBytes(s.Prefix))}, door{port: s.ToPort}
	if s.FromPort != "" {
		in.vlan = fmt.Sprintf("vlan_vid=0x%04x", min(s.FromVLAN, 1)<<12|s.FromVLAN)
	}
	if s.ToPort != "" {
		out.vlan = fmt.Sprint("set_vlan:", s.ToVLAN)
	}
	return in, out
}

// wipe empties a switch's table of rules. The driver's own flow is back when it starts, and is not reported again.
func (r *replay) wipe(sw int) {
	for at, e := range r.entries[sw] {
		if e.action != (action{}) && at.kind != ofLastHop {
			e.action, e.wiped = action{}, r.now
			r.touch(&e.watchers)
		}
	}
}

// observe applies an observation, and reports whether it was of a rule that the controllers lay.
func (r *replay) observe(sw int, o *pb.Observation) bool {
	at, ours := r.slotOf(sw, cmp.Or(o.GetFlowSet(), o.GetFlowDelete()))
	if !ours {
		return false
	}
	e, next := r.entry(sw, at), r.actionOf(sw, o.GetFlowSet())
	if e.wiped = never; e.action != next {
		e.action = next
		r.touch(&e.watchers)
	}
	if next == (action{}) && len(e.watchers) == 0 {
		delete(r.entries[sw], at)
	}
	return at.kind != ofLastHop
}

// slotOf goes by table and priority, since the report of a removal has no cookie.
func (r *replay) slotOf(sw int, f *pb.Flow) (slot, bool) {
	switch priority, match := f.GetPriority(), f.GetMatch(); {
	case f.GetTable() == protectionTable && priority == 60300:
		link, wired := r.linkAt(sw, match.GetInPort())
		return slot{ofDarkness, uint64(link)}, wired
	case f.GetTable() != 0:
	case priority >= 60000 && priority <= 60128, priority >= 60400 && priority <= 60528:
		return slot{ofPrefix, r.number(door{match.GetInPort(), match.GetOther(), string(match.GetPrefix())})}, true
	case priority == 60200:
		return slot{ofLabel, match.GetLabel()}, true
	case priority == 60300:
		return slot{ofRing, match.GetLabel()}, true
	case priority == 60301:
		return slot{kind: ofLastHop}, true
	}
	return slot{}, false
}

func (r *replay) actionOf(sw int, f *pb.Flow) (a action) {
	var vlan string
	for _, step := range f.GetActions() {
		a.label |= step.GetPushLabel() | step.GetSetLabel()
		ttl, setsTTL := strings.CutPrefix(step.GetOther(), "set_mpls_ttl:")
		switch {
		case strings.HasPrefix(step.GetOther(), "set_vlan:"):
			vlan = step.GetOther()
		case step.GetOutput() != "" && vlan != "":
			a.verb, a.label = deliver, r.number(door{port: step.GetOutput(), vlan: vlan})
		case step.GetOutput() != "":
			if link, wired := r.linkAt(sw, step.GetOutput()); wired {
				a.verb, a.link = output, int32(link)
			}
		case step.GetGotoTable() == filterTable:
			a.verb = filter
		case step.GetGotoTable() == localTable:
			a.verb = deliver
		case step.GetOther() == "look_again":
			a.verb = unwrap
		case step.GetOther() == "dec_mpls_ttl":
			a.lowers = true
		case setsTTL:
			n, _ := strconv.ParseUint(ttl, 10, 8) // A packet with a TTL of 0 is lost.
			a.ttl = uint8(n)
		}
	}
	return a
}
