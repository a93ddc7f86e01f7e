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
	// redialRest spaces the dials that follow failed ones while the switch has no home, whichever homes they are to.
	// If all the controllers are down, all the switches' dials would take cores from their start.
	redialRest = 400 * time.Millisecond
	// scoutRest follows a scout's failure. Another is usually chosen by then, so a cluster that returns is called by its own switches.
	scoutRest = 5 * time.Second

	// After a conviction or a change of roster nearly every switch needs new connections, and their
	// handshakes all at once would stall commits. So a switch that has a home dials the others at
	// a random time within a spread that grows with its number, and thus with the size of the network.
	minSpread, maxSpread = 2 * time.Second, 30 * time.Second
	spreadPerSwitch      = 3 * time.Millisecond
	// A home that restarts takes its switches back at about this pace, counted by the switches of the whole
	// network. Dialling it more often than that would only load it, and the management network.
	returnPerSwitch = 250 * time.Microsecond
)

func spreadOf(s Status) time.Duration {
	return min(minSpread+time.Duration(s.Switch)*spreadPerSwitch, maxSpread)
}

// crowdOf returns about how long a restarted home needs for the switches whose numbers are below this one's.
func crowdOf(s Status) time.Duration { return time.Duration(s.Switch) * returnPerSwitch }

// longestPause returns the most that a switch in this state can wait between two dials of a home.
func longestPause(s Status) time.Duration {
	switch {
	case s.Starved, s.Connected == 0 && !s.Settled:
		return redialUrgent
	case s.Connected == 0 && s.Unconfirmed > 0:
		return redialAlone
	case s.Connected == 0:
		return min(max(redialAlone, crowdOf(s)), maxSpread)
	}
	return maxSpread
}

// redials times the dials of one switch's homes.
type redials struct {
	mu      sync.Mutex
	longest time.Duration
	// crowd is the least bound of a pause that need not be hurried.
	crowd time.Duration
	// changed, if anyone waits, is closed when longest changes.
	changed chan struct{}
	// restedAt is the end of the last rest that was given.
	restedAt time.Time
}

// rest returns how long a home is left alone after a failed dial, so that the homes are tried in turn.
func (r *redials) rest(now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	rest := max(r.restedAt.Sub(now), 0) + redialRest
	r.restedAt = now.Add(rest)
	return rest
}

// follow fits the pauses to the switch's state.
func (r *redials) follow(s Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := longestPause(s)
	if d != r.longest && r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
	r.longest, r.crowd = d, crowdOf(s)
}

// watch returns the bound that applies now in place of one, and a channel that is closed when it changes.
func (r *redials) watch(bound time.Duration) (time.Duration, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.changed == nil {
		r.changed = make(chan struct{})
	}
	return min(max(bound, r.crowd), r.longest), r.changed
}

// wait waits for rest, and then a random time up to bound, or as the switch's need and the network's
// size say. It returns false if ctx ends.
func (r *redials) wait(ctx context.Context, rest, bound time.Duration) bool {
	for began, share := time.Now().Add(rest), rand.Float64(); bound > 0 && ctx.Err() == nil; {
		within, changed := r.watch(bound)
		select {
		case <-time.After(time.Duration(share*float64(within)) - time.Since(began)):
			return true
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
