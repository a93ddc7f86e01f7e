package delivery

import (
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// turn is a hop of a leg, with what else in the header selects its backup. At a leg's last hop, next is 0.
type turn struct {
	*adjacency
	next  uint16
	class uint64
}

// loss is where a packet ended, and when the failure that it ran into began, if it ran into one.
type loss struct {
	sw     int
	why    string
	failed time.Duration
}

const notForwarding, lacksRoom, noRule = "does not forward", "stops it for lack of room", "has no rule that forwards it"

func (r *replay) explain(l loss) string {
	return fmt.Sprintf("%s %s", r.network.Switches[l.sw].Name, l.why)
}

// trail is all that a service's packets cross. It has every live member of a bundle, since each takes some of them.
type trail struct{ switches, links []int }

func (t *trail) at() int { return t.switches[len(t.switches)-1] }

// journey is what became of a packet.
type journey struct {
	trail
	// path has the turns that its own rules gave it, whether or not a backup went round them.
	path []turn
	// filters has the switches whose filters it passed.
	filters []int
	// exit is nil unless it was delivered, at the trail's end.
	exit           *exit
	justFailedOver bool
	// misfit says that a rule for another prefix took it. A switch may or may not drop it there, so it is followed on.
	misfit bool
	loss   loss
	// fault is what no service's terms allow.
	fault string
}

// start returns a journey from a switch. It is good until the next starts.
func (r *replay) start(sw int) *journey {
	j := &r.journey
	*j = journey{trail: trail{append(j.switches[:0], sw), j.links[:0]}, path: j.path[:0], filters: j.filters[:0]}
	return j
}

// lose returns false.
func (j *journey) lose(why string, failed time.Duration) bool {
	j.loss = loss{j.at(), why, failed}
	return false
}

// send follows one packet of a service.
func (r *replay) send(s *service) *journey {
	j := r.start(s.from)
	e := r.lookUp(&s.probe, s.from, s.claim)
	if e.action == nil && s.reserved && r.isTakenByWider(s) {
		j.fault = "left its packets to a wider claim"
	}
	for met := make([]*entry, 0, 8); !slices.Contains(met, e); {
		if met = append(met, e); !r.takeRule(s, j, e, len(met) == 1) || j.exit != nil || !r.takeLeg(s, j, e.action) {
			return j
		}
		e = r.lookUp(&s.probe, j.at(), e.arrival)
	}
	j.fault = "formed a loop"
	j.lose("takes it twice", never)
	return j
}

// isTakenByWider reports whether the narrowest claim that has the packets of a service with no rule is another's rule.
func (r *replay) isTakenByWider(s *service) bool {
	st := &r.stations[s.from]
	r.watch(&st.newLengths, &s.probe)
	for _, length := range slices.Backward(st.lengths) {
		if length > s.Prefix.Bits() {
			continue
		}
		circuits, prefix := []circuit{s.in}, netip.PrefixFrom(s.Prefix.Addr(), length).Masked()
		if length == wholeFrames {
			circuits = append(circuits, circuit{s.in.port, wholePort})
		}
		for _, c := range circuits {
			if r.lookUp(&s.probe, s.from, claimKey(ofIngress, c, prefix)).action != nil {
				return true
			}
			if r.lookUp(&s.probe, s.from, claimKey(ofNested, c, prefix)).action != nil {
				return false
			}
		}
	}
	return false
}

// takeRule reports whether a rule passes the packet on, or delivers it.
func (r *replay) takeRule(s *service, j *journey, e *entry, first bool) bool {
	switch st := &r.stations[j.at()]; {
	case e.action == nil:
		return j.lose(noRule, e.wiped)
	case !st.forwards:
		return j.lose(notForwarding, st.stopped)
	case first && st.isBlocked(s.in.port), e.exit != nil && st.isBlocked(e.exit.port):
		return j.lose("has lost the customer's port", never)
	case first && st.has(filterLost, ""), e.filter && st.cannotFilter():
		return j.lose("has lost its filter", never)
	}
	if j.misfit = j.misfit || e.payload != s.Prefix; e.filter {
		j.filters = append(j.filters, j.at())
	}
	if j.exit = e.exit; j.exit != nil {
		j.lose("delivers it against its terms", never) // if the service does not work
	}
	return true
}

// A packet whose class has all the bits of once is unprotected after a leg's first backup.
const once, unprotected = 7, 1

// takeLeg reports whether the packet comes to the end of a leg's hops.
func (r *replay) takeLeg(s *service, j *journey, leg *action) bool {
	first, spent := len(j.path), false
	// note adds the turn of a hop to the path.
	note := func(sw, i int) turn {
		t := turn{adjacency: r.adjacency(sw, uint64(leg.hops[i])), class: leg.class}
		if i+1 < len(leg.hops) {
			t.next = leg.hops[i+1]
		}
		if t.adjacency != nil {
			if slices.ContainsFunc(j.path[first:], func(o turn) bool { return o.from == sw && o.peer == t.peer }) {
				j.fault = "formed a loop"
			}
			j.path = append(j.path, t)
		}
		return t
	}
	for i := 0; i < len(leg.hops); i++ {
		t := note(j.at(), i)
		if t.adjacency == nil && leg.refused && leg.hops[i] > lastAdjacency {
			return j.lose(lacksRoom, never)
		} else if t.adjacency == nil {
			return j.lose("has no such link", never)
		}
		if lit, arrived := r.cross(&s.probe, j, t.adjacency, nil); arrived {
			continue
		} else if lit {
			return false
		}
		if spent {
			t.class = unprotected
		}
		skipsNext, arrived := r.takeBackup(&s.probe, j, t, nil)
		if t.class, spent = leg.class, leg.class&once == once; !arrived {
			if !slices.Contains(s.path, t) { // It has been moved onto the cut.
				j.loss.failed = max(j.loss.failed, r.lastFell(t.adjacency))
			}
			return false
		}
		if skipsNext {
			i++
			note(t.peer, i)
		}
	}
	return true
}

// cross sends the packet over each live member of an adjacency, but for those that are taken to be cut as well.
// It has arrived only if it does by all of them.
func (r *replay) cross(p *probe, j *journey, a *adjacency, cut func(link int) bool) (lit, arrived bool) {
	r.watch(&a.watchers, p)
	near, far, shut := &r.stations[a.from], &r.stations[a.peer], false
	for _, link := range a.members {
		if !r.lit[link] {
			j.justFailedOver = j.justFailedOver || r.fell[link] == r.now
		} else if (cut == nil || !cut(link)) && !slices.Contains(near.barred, link) {
			lit, j.links = true, append(j.links, link)
			shut = shut || slices.Contains(far.barred, link) || len(near.faults)+len(far.faults) > 0 && (near.isShut(r.portOf(a.from, link)) || far.isShut(r.portOf(a.peer, link)))
		}
	}
	if !lit {
		return false, false
	}
	switch j.switches = append(j.switches, a.peer); {
	case !far.forwards:
		return true, j.lose(notForwarding, far.stopped)
	case shut:
		return true, j.lose("lets no header in by a live link", never)
	}
	return true, true
}

// takeBackup follows a packet that finds a hop dark. It has arrived if it comes to the end of the backup's hops, wherever that is.
func (r *replay) takeBackup(p *probe, j *journey, t turn, cut func(link int) bool) (skipsNext, arrived bool) {
	lookUp := func(next uint16) *entry {
		return r.lookUp(p, t.from, numberedKey(make([]byte, 0, 32), ofBackup, uint64(t.number), uint64(next), t.class))
	}
	e := lookUp(t.next)
	wiped := e.wiped
	if skipsNext = t.next != 0; skipsNext && e.action == nil {
		e, skipsNext = lookUp(0), false
	}
	if e.action == nil {
		return false, j.lose("sends it to a dark link with no backup path", max(wiped, e.wiped))
	}
	first := len(j.switches) - 1
	for _, number := range e.hops {
		a := r.adjacency(j.at(), uint64(number))
		if a == nil {
			return false, j.lose("has no such link", never)
		}
		for i := first + 1; i < len(j.switches); i++ {
			if j.switches[i-1] == a.from && j.switches[i] == a.peer {
				j.fault = "formed a loop in a backup path"
			}
		}
		if lit, arrived := r.cross(p, j, a, cut); !lit {
			return false, j.lose("sends it to a dark link of its backup path", r.lastFell(a))
		} else if !arrived {
			return false, false
		}
	}
	return skipsNext, true
}
