package forwarding

import (
	"cmp"
	"iter"
	"net/netip"
	"slices"
	"unique"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/route"
	"github.com/cairn-sdn/cairn/internal/state/rule"
)

// place is a rule's switch and label. That of a service's ingress rule has the label 0.
type place struct {
	sw    ident.Switch
	label rule.Label
}

func (p place) compare(o place) int {
	if p.sw != o.sw {
		return cmp.Compare(p.sw, o.sw)
	}
	return cmp.Compare(p.label, o.label)
}

// rank returns what the labels that a rule gives must be below.
func (p place) rank() uint32 {
	if p.label == 0 {
		return rule.TopRank
	}
	return p.label.Rank()
}

// entry is a rule that the view has.
type entry struct {
	place
	// way is its action, less Next. The millions of rules have few between them.
	way  unique.Handle[rule.Action]
	Next rule.Label
	// date is the time of the block that reported it.
	date int64
	// print is its decision.Fingerprint. In a service that has yet to be sorted, 0 says that the rule has gone.
	print           uint32
	Deliver, Filter bool
	// used says that it is on the path.
	used bool
}

// note is a change of a service's rules, and those before it that have yet to be sorted in.
type note struct {
	entry
	before *note
}

func (e *entry) setAction(a rule.Action) {
	e.Next, e.Deliver, e.Filter, a.Next = a.Next, a.Deliver, a.Filter, 0
	e.way = unique.Make(a)
}

func (e *entry) action() rule.Action {
	a := e.way.Value()
	a.Next = e.Next
	return a
}

// ingress is a rule that takes unlabelled packets.
type ingress struct {
	entry
	prefix netip.Prefix
	from   rule.Attachment
}

// entrance is where an ingress rule is.
type entrance struct {
	sw     ident.Switch
	prefix netip.Prefix
	from   rule.Attachment
}

func (e entrance) match() rule.Match { return rule.Match{Prefix: e.prefix, From: e.from} }

func (in *ingress) entrance() entrance { return entrance{in.sw, in.prefix, in.from} }

// hop is a place on a path.
type hop struct {
	place
	// rule is nil if the switch lacks it, and then the path ends.
	rule *entry
	// wire is where the rule sends packets, or nil. The hop is at wire.users[slot].
	wire *wire
	slot int32
	// exempt says that the packets take no bypass from here.
	exempt bool
}

// service is a number that the plan or some rule has, and its certified rules.
type service struct {
	// Of one that is not planned, the ends and the prefix are guessed from its rules.
	plan.Service
	planned bool
	// role is the one that its policy asks for, or empty.
	role plan.Role
	// shift is the one that its path is proven to have.
	shift uint32
	// limits is nil unless it is planned, and has constraints.
	limits *limits

	// While unsorted is set, the changes are in notes and at the end of ingresses.
	notes     *note
	rules     []entry
	ingresses []ingress
	// exemptAt has its exemptions, in the order of their switches, and outlets the ports that it is under in constrained.senders.
	exemptAt []exemption
	outlets  []end
	// touched says that all below is to be worked out again.
	unsorted, touched bool

	path []hop
	// arrives says that the path ends in delivery at the last switch, and evades that it may let a
	// packet past the plan's waypoint, as when the policy is newer than the path.
	arrives, evades bool
	// outdated says that the path is to be laid again, though its route may be the same.
	outdated bool
	// laid is the newest date on the path, and spareLaid that off it.
	laid, spareLaid int64
	state           State
	why             Reason
	ticket
	asRipe, asSevered                       ticket
	parked, inUntidy, inUnturned, inLeaving bool
	// flaws counts the wires of a path that works by their flaws.
	flaws                 [flawKinds]int32
	inPathless, inSevered bool
	// restricts says that it had constraints when its path was last followed.
	restricts bool
	// counted is its part of the agenda's used and spare.
	counted [2]int32

	// route is the router's answer in the era routed. In the era settled, the path was found to need no move.
	route           *route.Route
	routed, settled uint64
}

func byID(a, b *service) int { return cmp.Compare(a.ID, b.ID) }

func (s *service) entrance() entrance { return entrance{s.From, s.Prefix, rule.Attachment(s.In)} }

func (s *service) match(at place) rule.Match {
	if at.label == 0 {
		return s.entrance().match()
	}
	return rule.Match{Label: at.label}
}

// stage returns that of a packet as it comes to the first switch.
func (s *service) stage() rule.Stage {
	if s.role == "" {
		return rule.Cleared
	}
	return rule.Awaiting
}

// sort takes in the changes. Making each in its place would be quadratic in what a stolen key can report.
func (s *service) sort() {
	if !s.unsorted {
		return
	}
	noted := 0
	for n := s.notes; n != nil; n = n.before {
		noted++
	}
	if all := len(s.rules) + noted; all > cap(s.rules) {
		s.rules = append(slices.Grow([]entry(nil), all), s.rules...)
	}
	for ; s.notes != nil; s.notes = s.notes.before {
		s.rules = append(s.rules, s.notes.entry)
	}
	slices.Reverse(s.rules[len(s.rules)-noted:])
	s.unsorted = false
	s.rules = latest(s.rules, func(a, b entry) int { return a.compare(b.place) }, func(e *entry) bool { return e.print != 0 })
	s.ingresses = latest(s.ingresses, func(a, b ingress) int {
		return cmp.Or(cmp.Compare(a.sw, b.sw), a.prefix.Addr().Compare(b.prefix.Addr()), cmp.Compare(a.prefix.Bits(), b.prefix.Bits()),
			cmp.Compare(a.from.Port, b.from.Port), cmp.Compare(a.from.VLAN, b.from.VLAN))
	}, func(in *ingress) bool { return in.print != 0 })
}

// latest sorts a list, and keeps the last of equal items if that is live.
func latest[T any](list []T, compare func(a, b T) int, live func(*T) bool) []T {
	slices.SortStableFunc(list, compare)
	kept := list[:0]
	for i := range list {
		if (i+1 == len(list) || compare(list[i], list[i+1]) != 0) && live(&list[i]) {
			kept = append(kept, list[i])
		}
	}
	if cap(kept) > len(kept)+len(kept)/4+2 {
		return append([]T(nil), kept...)
	}
	return kept
}

// find returns the rule at a place, or nil.
func (s *service) find(at place) *entry {
	if at.label != 0 {
		if i, ok := slices.BinarySearchFunc(s.rules, at, func(e entry, at place) int { return e.compare(at) }); ok {
			return &s.rules[i]
		}
	} else if i := slices.IndexFunc(s.ingresses, func(in ingress) bool { return in.entrance() == s.entrance() }); i >= 0 {
		return &s.ingresses[i].entry
	}
	return nil
}

func (s *service) last() *hop { return &s.path[len(s.path)-1] }

// entered reports whether the service has its ingress rule.
func (s *service) entered() bool { return s.path[0].rule != nil }

// drops reports whether the first switch is known to drop the service's packets.
func (s *service) drops() bool { return s.entered() && s.path[0].rule.action() == rule.Action{} }

// oldIngresses reports whether packets can enter by a rule that the plan no longer asks for.
func (s *service) oldIngresses() bool {
	return len(s.ingresses) > 1 || len(s.ingresses) == 1 && !s.entered()
}

func (s *service) onPath(at place) bool {
	return slices.ContainsFunc(s.path, func(h hop) bool { return h.place == at })
}

func (s *service) hasSpare() bool { return s.spares() > 0 }

func (s *service) spares() int {
	used := len(s.path) - 1
	if used > 0 && s.last().rule == nil {
		used--
	}
	return len(s.rules) - used
}

// spare yields the labels' rules that are off the path, in order.
func (s *service) spare() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		if !s.hasSpare() {
			return
		}
		for i := range s.rules {
			if e := &s.rules[i]; !e.used && !yield(e) {
				return
			}
		}
	}
}

// ripe reports whether rules have been laid beside the path, and each leads to another or delivers. It is a guess that
// they are a whole detour, which only sets the order of a round's work.
func (s *service) ripe() bool {
	const maxRules = 128 // The test is quadratic.
	if s.spareLaid <= s.laid || len(s.rules) > maxRules {
		return false
	}
	return !slices.ContainsFunc(s.rules, func(e entry) bool {
		return e.date > max(s.laid, s.spareLaid-window) && !e.Deliver && !slices.ContainsFunc(s.rules, func(next entry) bool { return next.label == e.Next })
	})
}

// crosses reports whether the path arrives, over those links.
func (s *service) crosses(links []uint32) bool {
	for _, h := range s.path {
		if h.wire == nil {
			continue
		}
		if len(links) == 0 || links[0] != h.wire.link {
			return false
		}
		links = links[1:]
	}
	return s.arrives && !s.outdated && len(links) == 0
}

// carries reports whether packets get from a hop to the next, or will once a bypass is mended.
func (h hop) carries() bool {
	return h.wire == nil || h.wire.state != cut && (h.wire.state < bypassed || !h.exempt)
}

func carryAll(hops []hop) bool {
	return !slices.ContainsFunc(hops, func(h hop) bool { return !h.carries() })
}

// works reports whether packets get from path[from] to path[to]. To be delivered, they must get to one past the end.
func (s *service) works(from, to int) bool {
	return (to < len(s.path) || s.arrives) && carryAll(s.path[from:to])
}

// walk appends the path, and judges it. It goes on over links that are down, so that a detour can rejoin the path.
func (x *index) walk(path []hop, s *service, wireAt func(end) *wire) []hop {
	s.arrives, s.evades, s.outdated, s.laid, s.spareLaid = false, false, false, 0, 0
	s.shift = x.provenShift(s)
	for i := range s.rules {
		s.rules[i].used = false
	}
	for at, more := (place{sw: s.From}), true; more; {
		h := hop{place: at, rule: s.find(at), exempt: s.exempt(at.sw)}
		if more = h.rule != nil; more {
			if i := len(path); i < len(s.path) && s.path[i].wire != nil && s.path[i].wire.end == (end{at.sw, h.rule.action().Port}) {
				h.wire = s.path[i].wire
			}
			s.laid, h.rule.used = max(s.laid, h.rule.date), true
			at, more = x.onward(s, &h, wireAt)
		}
		path = append(path, h)
	}
	for i := range s.rules {
		if e := &s.rules[i]; !e.used {
			s.spareLaid = max(s.spareLaid, e.date)
		}
	}
	return path
}

// retrace takes a copy of a path in place of its own, if that has the same wires.
func (s *service) retrace(path []hop) bool {
	same := slices.EqualFunc(s.path, path, func(a, b hop) bool { return a.wire == b.wire })
	for i := 0; same && i < len(path); i++ {
		s.path[i].place, s.path[i].rule, s.path[i].exempt = path[i].place, path[i].rule, path[i].exempt
	}
	return same
}

// onward judges a hop's rule, and returns where its packets come to, if the path goes on.
func (x *index) onward(s *service, h *hop, wireAt func(end) *wire) (place, bool) {
	next, kept := h.rule.Next, x.keepsStage(s, h.rule)
	if h.rule.Deliver {
		s.arrives, s.evades, h.wire = kept, !kept, nil
		return place{}, false
	}
	// A path that still has a filter which its policy no longer asks for works until it is laid again.
	s.evades = next != 0 && (!x.vouches(s, next) || !kept && s.role != "")
	if !kept || s.evades || next.Rank() >= h.rank() || next.Service() != s.ID || next.IPv6() != s.Prefix.Addr().Is6() {
		h.wire = nil
		return place{}, false
	}
	if h.rule.Filter {
		s.outdated = s.outdated || s.role == "" || x.cutOffAt(uint32(h.sw)) || next.Waypoint() != x.nameFor(s, h.sw)
		return place{h.sw, next}, true
	}
	if h.wire == nil {
		h.wire = wireAt(end{h.sw, h.rule.action().Port})
	}
	return place{h.wire.far.sw, next}, h.wire.planned
}
