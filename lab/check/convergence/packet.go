package convergence

import (
	"fmt"
	"slices"
	"time"
)

// probe is a packet that is sent again whenever something that it met has changed.
type probe struct {
	send func()
	// trip numbers its journeys, and changed is when one last went otherwise than the one before.
	trip    uint32
	changed time.Duration
}

// watchers lists the probes that met a link or an entry. Those of earlier trips are dropped as room is needed.
type watchers []watcher

type watcher struct {
	probe *probe
	trip  uint32
}

func (w watcher) stale() bool { return w.trip != w.probe.trip }

func (ws *watchers) add(p *probe) {
	if len(*ws) == cap(*ws) {
		*ws = slices.DeleteFunc(*ws, watcher.stale)
		*ws = slices.Grow(*ws, len(*ws))
	}
	*ws = append(*ws, watcher{p, p.trip})
}

// touch has the next review send the probes again, each once.
func (r *replay) touch(ws *watchers) {
	for _, w := range *ws {
		if !w.stale() {
			w.probe.trip++
			r.touched = append(r.touched, w.probe)
		}
	}
	*ws = (*ws)[:0]
}

// hop is a link, and the switch that sends over it.
type hop struct{ from, link int32 }

// loss is where a packet ended, and when the failure that it ran into began, if it ran into one.
type loss struct {
	sw     int
	why    string
	failed time.Duration
}

func (r *replay) explain(l loss) string {
	return fmt.Sprintf("%s %s", r.network.Switches[l.sw].Name, l.why)
}

type journey struct {
	path                    []hop
	delivered, justBypassed bool
	loss                    loss
	fault                   string
}

func (r *replay) lookUp(p *probe, sw int, at slot) *entry {
	e := r.entry(sw, at)
	e.watchers.add(p)
	return e
}

func (r *replay) lit(p *probe, link int32) bool {
	r.byLink[link].add(p)
	return r.truth.Up(int(link))
}

// send follows one packet of a service.
func (r *replay) send(s *service) (j journey) {
	type place struct {
		sw int
		slot
	}
	met, passed := make([]place, 0, 64), 0
	j.path = make([]hop, 0, len(s.path))
	in, out := s.doors()
	for at := (place{s.from, slot{ofPrefix, r.number(in)}}); !slices.Contains(met, at); {
		e := r.lookUp(&s.probe, at.sw, at.slot)
		met, j.loss = append(met, at), loss{at.sw, "has no rule that forwards it", e.wiped}
		switch at.slot = (slot{ofLabel, e.label}); e.verb {
		case filter:
			if r.network.Switches[at.sw].Role == s.via.At(passed) {
				passed++
			}
		case deliver:
			missed := s.via.At(passed)
			if j.delivered = missed == "" && at.sw == s.to && r.truth.Alive(at.sw); missed != "" {
				j.fault = "delivered packets that had passed no " + string(missed)
			} else if e.label != r.number(out) {
				j.delivered, j.fault = false, "delivered packets to another port or VLAN"
			}
			return j
		case output:
			h := hop{int32(at.sw), e.link}
			if j.path = append(j.path, h); r.lit(&s.probe, e.link) {
				at.sw = r.across(at.sw, int(e.link))
				continue
			}
			round := r.sendRound(&s.probe, h)
			if !round.delivered {
				j.loss, j.fault = round.loss, round.fault
				if !slices.Contains(s.path, h) { // It has been moved onto the cut.
					j.loss.failed = max(j.loss.failed, r.fell[e.link])
				}
				return j
			}
			at.sw, j.justBypassed = round.loss.sw, j.justBypassed || r.fell[e.link] == r.now
		default:
			return j
		}
	}
	j.fault = "formed a loop"
	return j
}

// sendRound follows a packet that finds a link dark. It is delivered, at its loss's switch, if that takes
// it out of the bypass, whether or not that is the link's far end.
func (r *replay) sendRound(p *probe, dark hop) (j journey) {
	sw := int(dark.from)
	e := r.lookUp(p, sw, slot{ofDarkness, uint64(dark.link)})
	j.loss = loss{sw, "sends it to a dark link with no bypass", e.wiped}
	for ring, ttl := e.label, e.ttl; e.verb == output && ttl > 0; {
		h := hop{int32(sw), e.link}
		if slices.Contains(j.path, h) {
			j.fault = "formed a loop in a bypass"
			return j
		}
		if j.path = append(j.path, h); !r.lit(p, e.link) {
			j.loss = loss{sw, "sends it to a dark link of its bypass", r.fell[e.link]}
			return j
		}
		if sw = r.across(sw, int(e.link)); ttl == 1 {
			e = r.lookUp(p, sw, slot{kind: ofLastHop})
			j.delivered = e.verb == unwrap
		} else if e = r.lookUp(p, sw, slot{ofRing, ring}); e.lowers {
			ttl--
		}
		j.loss = loss{sw, "has no rule for its bypass", e.wiped}
	}
	return j
}
