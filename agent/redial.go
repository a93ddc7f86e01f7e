package agent

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// The pause before dialling again is random up to a bound, which doubles from redialFirst to
	// redialLimit. A switch with no home at all is in more of a hurry, and more so with changes to report.
	redialFirst, redialLimit  = 250 * time.Millisecond, 6 * time.Second
	redialAlone, redialUrgent = 2 * time.Second, 500 * time.Millisecond
	// oneAtATime is how long a dial holds back the switch's others, and so what silent homes can add.
	oneAtATime = time.Second

	// After a conviction, a change of roster or an outage nearly every switch needs new connections, and
	// their handshakes all at once would stall commits. So a switch that has a home dials the others at
	// a random time within a spread that grows with its number, and thus with the size of the network.
	minSpread, maxSpread = 2 * time.Second, 30 * time.Second
	spreadPerSwitch      = 3 * time.Millisecond
)

// need is what decides how soon a switch dials.
type need struct {
	// homeless says that the switch has changes to report and no home, and starved that those it has
	// do not answer.
	homeless, starved bool
	spread            time.Duration
}

func needOf(s Status) need {
	return need{s.Connected == 0 && !s.Settled, s.Starved, min(minSpread+time.Duration(s.Switch)*spreadPerSwitch, maxSpread)}
}

// redials times the dials of one switch's homes. A switch that has lost them all dials one at a time,
// and is in no hurry once it has one: after a power cut every switch gets its first connection before
// most get their second.
type redials struct {
	mu   sync.Mutex
	need need
	open int
	// heldUntil is when the dial under way stops holding back the others.
	heldUntil time.Time
	// changed, if anyone waits, is closed when any of the above changes.
	changed chan struct{}
}

func (r *redials) change(apply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if apply(); r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

func (r *redials) setNeed(n need) { r.change(func() { r.need = n }) }

// dialled ends a dial, and closed the connection that it made.
func (r *redials) dialled(connected bool) {
	r.change(func() {
		if r.heldUntil = (time.Time{}); connected {
			r.open++
		}
	})
}

func (r *redials) closed() { r.change(func() { r.open-- }) }

// pause is one home's wait for its turn: a share of a bound, from when it began.
type pause struct {
	began time.Time
	bound time.Duration
	share float64
	alone bool
}

// wait waits for a random time up to bound, or as the switch's need says. It returns false if ctx ends.
func (r *redials) wait(ctx context.Context, bound time.Duration) bool {
	p := pause{began: time.Now(), bound: bound, share: rand.Float64()}
	for bound > 0 && ctx.Err() == nil {
		left, changed := r.claim(&p)
		if left <= 0 {
			break
		}
		select {
		case <-time.After(left):
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// claim returns what is left of a pause. If that is nothing, the dial counts as under way.
func (r *redials) claim(p *pause) (time.Duration, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if p.alone && r.open > 0 {
		p.began, p.bound, p.share = now, r.need.spread, (1+3*rand.Float64())/4
	}
	p.alone = r.open == 0
	bound := p.bound
	if p.alone && r.need.homeless || r.need.starved {
		bound = min(bound, redialUrgent)
	} else if p.alone {
		bound = min(bound, redialAlone)
	}
	left := p.began.Add(time.Duration(p.share * float64(bound))).Sub(now)
	if p.alone {
		left = max(left, r.heldUntil.Sub(now))
	}
	switch {
	case left <= 0 && r.heldUntil.IsZero():
		r.heldUntil = now.Add(oneAtATime)
	case left > 0 && r.changed == nil:
		r.changed = make(chan struct{})
	}
	return left, r.changed
}
