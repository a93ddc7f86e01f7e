package main

import "time"

// Mute is a span in which a link had its light, and lost all frames one way.
type Mute struct {
	Span
	Link int
}

// way is a link, and the switch that sends on it.
type way struct{ link, from int }

// The record's lock guards these.
var (
	muted     = map[way]bool{}
	lastFrame = map[way]moment{}
)

// flight is a frame on a cable.
type flight struct {
	way
	frame []byte
	due   moment
}

var inFlight = make(chan flight, 1<<16)

// carryFrames keeps their order, as a cable does. A farewell that came after the next agent's first frames would give it no time.
func carryFrames() {
	for f := range inFlight {
		time.Sleep(f.due - now())
		mu.Lock()
		near, far, lost := devices[f.from], devices[rec.Links[f.link].beyond(f.from)], island.Load()
		if value(f.link) != 0 && far.agent != nil && !muted[f.way] && (lost == nil || (*lost)[near.ip()] == (*lost)[far.ip()]) {
			noteFrame(f.way)
			far.agent.Deliver(port(f.link), f.frame)
		}
		mu.Unlock()
	}
}

// noteFrame records each silence that could have cost a link its keep-alives, whatever its cause.
func noteFrame(w way) {
	if last, ok := lastFrame[w]; ok && *keepAlive > 0 && now()-last > 2**keepAlive {
		rec.Gaps[w.link] = append(rec.Gaps[w.link], Span{last, now()})
	}
	lastFrame[w] = now()
}

// oneWay breaks some links in one direction, and leaves their light.
func (n *nemesis) oneWay() (mend func()) {
	mu.Lock()
	defer mu.Unlock()
	t0 := now()
	for range 6 {
		i := n.IntN(len(rec.Links))
		muted[way{i, rec.Links[i].Ends[n.IntN(2)]}] = true
	}
	return func() {
		mu.Lock()
		defer mu.Unlock()
		for w := range muted {
			rec.Mutes = append(rec.Mutes, Mute{Span{t0, now()}, w.link})
		}
		clear(muted)
	}
}

// isSpare says whether a link is one of the few that the plan lacks at times.
func isSpare(link int) bool { return link%20 == 19 }

// keepAlives allows four keep-alives each way, and then time for a report and a fresh read.
func (v *verdict) keepAlives() {
	for _, m := range v.Mutes {
		for _, a := range v.answers {
			if l, has := a.Links[m.Link]; has && v.vouched(a) && a.Began > m.Began+8*v.KeepAlive+2*time.Second && a.Ended < m.Ended {
				v.expect("P85 a link that fails one way is reported down", !l.Up, "%v has link %d up, which is mute in %v", a, m.Link, m.Span)
			}
		}
	}
}
