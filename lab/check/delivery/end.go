package delivery

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// End is how the services stand when the drill ends.
type End struct {
	// Out counts those that do not work, and LeftOut those of them that have a route with room, within their constraints.
	Out, LeftOut int
	// OffRoute counts those that work by a backup path, or by a path that costs more than their route. One may go by the waypoints of its reverse,
	// and one with a bandwidth round full links.
	OffRoute int
	// Overbooked counts the directions of links whose working paths have more bandwidth than the capacity.
	Overbooked int
	// Protected counts those whose every link has a whole backup path that shares no risk with it. Unprotected
	// counts those with a link that could have one, and has none.
	Protected, Unprotected int
	// Settled is the time from the last event until the last change to a path, or until its links were protected.
	// It is nil if any service is left out, off its route or unprotected, or any link is overbooked.
	Settled *time.Duration
}

// Path is a row of paths.csv.
type Path struct {
	Name string
	// Path has the switches that the service's packets cross, joined by spaces. It is empty if they do not arrive.
	Path string
}

// backupProbe is a probe of the way round one turn, whether or not that is dark.
type backupProbe struct {
	probe
	whole bool
}

// watchBackups probes those of a path's turns that nothing probes yet.
func (r *replay) watchBackups(path []turn) {
	for _, t := range path {
		if r.backupProbes[t] != nil {
			continue
		}
		b := new(backupProbe)
		r.backupProbes[t] = b
		r.launch(&b.probe, func() {
			r.watch(&t.watchers, &b.probe)
			whole := len(t.members) > 0 && !slices.ContainsFunc(t.members, func(link int) bool { return !r.survives(&b.probe, t, link) })
			if whole != b.whole {
				b.whole, b.changed = whole, r.now
			}
		})
	}
}

// survives reports whether a turn's packets would get past an accident that cuts a link and all that share a risk with it.
func (r *replay) survives(p *probe, t turn, link int) bool {
	j, cut := r.start(t.from), func(other int) bool { return r.shareRisk(link, other) }
	if lit, arrived := r.cross(p, j, t.adjacency, cut); lit {
		return arrived
	}
	skipsNext, arrived := r.takeBackup(p, j, t, cut)
	target := t.adjacency
	if skipsNext {
		target = r.adjacency(t.peer, uint64(t.next))
	}
	return arrived && j.fault == "" && target != nil && j.at() == target.peer
}

func (r *replay) judgeEnd(calm time.Duration) {
	spurs := map[int]bool{}
	isSpur := func(link int) bool {
		if _, known := spurs[link]; !known {
			spurs[link] = r.smallerSide(r.truth.Ends(link), func(other int) bool { return r.shareRisk(link, other) }) != nil
		}
		return spurs[link]
	}
	r.judgeRoom(calm)
	var leftOut []string
	last := calm
	for _, s := range r.services {
		j := r.send(s)
		if r.list(s, j.switches); !s.works {
			if r.Out++; r.hasAllowedRoute(s) {
				leftOut = append(leftOut, fmt.Sprintf("%s (%s)", s.Name, r.explain(j.loss)))
			}
			r.abandon(s)
			continue
		}
		s.waypoints = slices.Clone(j.filters)
		r.judgePair(s, true)
		bare, exposed := false, false
		last = max(last, s.changed)
		for _, t := range s.path {
			if b := r.backupProbes[t]; b.whole {
				last = max(last, b.changed)
			} else {
				bare, exposed = true, exposed || !slices.ContainsFunc(t.members, isSpur)
			}
		}
		if exposed {
			r.Unprotected++
		} else if !bare {
			r.Protected++
		}
	}
	if r.LeftOut = len(leftOut); r.LeftOut > 0 {
		r.Violations = append(r.Violations, fmt.Sprintf("%d services that have a route are out at the end, such as %s", r.LeftOut, strings.Join(leftOut[:min(3, r.LeftOut)], ", ")))
	}
	if r.OffRoute = r.countOffRoute(); r.LeftOut+r.OffRoute+r.Unprotected+r.Overbooked == 0 {
		r.Settled = new(last - calm)
	}
}

func (f *fibres) names(switches []int) string {
	names := make([]string, len(switches))
	for i, sw := range switches {
		names[i] = f.network.Switches[sw].Name
	}
	return strings.Join(names, " ")
}
