package main

import (
	"slices"
	"strings"
	"time"
)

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

// mayBeDown says whether a link's frames stopped between one of its steps and a later time.
func (v *verdict) mayBeDown(link int, step, until moment) bool {
	return slices.ContainsFunc(v.Gaps[link], func(g Span) bool { return g.Began < until && g.Ended+4*v.KeepAlive > step })
}

// isSpare says whether a link is one of the few that the plan lacks at times.
func isSpare(link int) bool { return link%20 == 19 }

// mayBeShunned says whether the one end that still says "up" was revoked between one of a link's steps and a later time.
// The other end cannot finish a handshake with it, as a new cost or a new boot needs, and reports the link down.
// An answer says nothing of a link that is neither planned nor up, so then either end may be that one.
func (v *verdict) mayBeShunned(link int, l LinkV, step, until moment) bool {
	ends := []string{l.StillUp}
	if link < len(v.Links) && isSpare(link) && l == (LinkV{}) {
		ends = []string{sw(v.Links[link].Ends[0]), sw(v.Links[link].Ends[1])}
	}
	return slices.ContainsFunc(v.Changes, func(c Change) bool {
		revoked, revokes := strings.CutPrefix(c.Edits, "--revoke ")
		return revokes && slices.Contains(ends, revoked) && c.Began < until && c.Ended > step
	})
}

// bootedAnew says whether an end of a link signed the first report of a boot between one of the link's steps and a later time.
func (v *verdict) bootedAnew(link int, step, until moment) bool {
	if link >= len(v.Links) {
		return false
	}
	boots := map[int]uint64{}
	for _, r := range v.Signed {
		if r.Pos.Boot > boots[r.Switch] && slices.Contains(v.Links[link].Ends[:], r.Switch) {
			if boots[r.Switch] = r.Pos.Boot; r.At > step && r.At < until {
				return true
			}
		}
	}
	return false
}

// mayHaveLapsed says whether an end restarted with a new key after one of a link's steps, and so long before a later time that
// the other end may have stopped waiting. It trusts the new key only after a handshake, for which both need the controllers.
func (v *verdict) mayHaveLapsed(link int, step, until moment) bool {
	const grace, restart = 10 * time.Second, time.Second
	return link < len(v.Links) && slices.ContainsFunc(v.Changes, func(c Change) bool {
		rekeys := func(end int) bool { return strings.HasSuffix(c.Edits, "/"+sw(end)+".pub") }
		return c.Outcome == "certified" && step < c.Ended+restart && until > c.Ended+grace && slices.ContainsFunc(v.Links[link].Ends[:], rekeys) &&
			!v.bothServed(link, Span{c.Ended + restart, c.Ended + grace})
	})
}

// bothServed says whether each end of a link got receipts in both halves of a span.
func (v *verdict) bothServed(link int, during Span) bool {
	middle := (during.Began + during.Ended) / 2
	for _, end := range v.Links[link].Ends {
		for _, half := range []Span{{during.Began, middle}, {middle, during.Ended}} {
			if !slices.ContainsFunc(v.Receipts, func(r Report) bool { return r.Switch == end && r.At > half.Began && r.At < half.Ended }) {
				return false
			}
		}
	}
	return true
}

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
