package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
)

const (
	// laneRoom is the uncommitted work that each of the gate's two lanes lets in. Together they fill
	// the room that a controller keeps for its own switches, so that it seldom has to refuse.
	laneRoom = 4 * evidence.MaxBlockWork
	// expressWork is the most work of a report that need not queue: a few changes, not a table.
	expressWork evidence.Work = 128
	// switchRoom bounds what one switch is charged, so that its reports, which may never commit,
	// cannot shut the gate. The controller itself refuses more than this from one switch.
	switchRoom = laneRoom / 4
	// ticketLife is how long a report is charged for if it neither commits nor is refused.
	ticketLife = 2 * time.Second
	// staleGrace is how long large reports keep their places while the controller is stale. A loaded
	// controller may be stale for a moment. If that sent every waiting switch away, they would all come
	// back at once and make it stale again.
	staleGrace = 10 * time.Second
	sweepEvery = 50 * time.Millisecond
)

// gate lets reports in as fast as earlier ones commit. The others wait their turn undecoded, one
// for each connection, with the rest behind them in the socket. Refusing them instead would have
// thousands of switches send the same reports over and over whenever a network is loaded.
type gate struct {
	mu sync.Mutex
	// express takes small reports while it has room. All others go through queue into slow.
	express, slow evidence.Work
	queue         []*applicant
	tickets       map[ident.Switch][]ticket
	// freshAt is when the controller was last seen to be fresh.
	freshAt time.Time
}

// ticket is a report that has been let in and has not committed.
type ticket struct {
	at    evidence.Position
	work  evidence.Work
	lane  *evidence.Work
	since time.Time
}

type applicant struct {
	sw ident.Switch
	ticket
	turn chan struct{}
}

// wait waits for the report's turn, or until it is let go to be refused. It returns false if ctx ends first.
func (a *applicant) wait(ctx context.Context) bool {
	select {
	case <-a.turn:
		return true
	case <-ctx.Done():
		return false
	}
}

// apply lets a report in, or else returns its place in the queue.
func (g *gate) apply(sw ident.Switch, t ticket) *applicant {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case slices.ContainsFunc(g.tickets[sw], func(held ticket) bool { return held.at == t.at }):
	case t.work <= expressWork && g.express < laneRoom:
		g.issue(sw, t, &g.express)
	case len(g.queue) == 0 && g.slow < laneRoom:
		g.issue(sw, t, &g.slow)
	default:
		a := &applicant{sw, t, make(chan struct{})}
		g.queue = append(g.queue, a)
		return a
	}
	return nil
}

func (g *gate) issue(sw ident.Switch, t ticket, lane *evidence.Work) {
	held, total := g.tickets[sw], t.work
	for _, other := range held {
		total += other.work
	}
	if total <= switchRoom && len(held) < maxAwaited {
		t.lane, t.since, *lane = lane, time.Now(), *lane+t.work
		g.tickets[sw] = append(held, t)
	}
}

func (g *gate) redeem(sw ident.Switch, spent func(ticket) bool) {
	held := slices.DeleteFunc(g.tickets[sw], func(t ticket) bool {
		if !spent(t) {
			return false
		}
		*t.lane -= t.work
		return true
	})
	if g.tickets[sw] = held; len(held) == 0 {
		delete(g.tickets, sw)
	}
}

// committed frees the room of the reports that a version holds. Nil switches means any.
func (g *gate) committed(position func(ident.Switch) evidence.Position, switches []ident.Switch) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if switches == nil {
		switches = slices.Collect(maps.Keys(g.tickets))
	}
	for _, sw := range switches {
		if len(g.tickets[sw]) > 0 {
			saved := position(sw)
			g.redeem(sw, func(t ticket) bool { return t.at.Compare(saved) <= 0 })
		}
	}
	for len(g.queue) > 0 && g.slow < laneRoom {
		a := g.queue[0]
		if a.at.Compare(position(a.sw)) > 0 {
			g.issue(a.sw, a.ticket, &g.slow)
		}
		close(a.turn)
		g.queue[0], g.queue = nil, g.queue[1:]
	}
}

// leave frees the room of a report that was not passed on after all.
func (g *gate) leave(sw ident.Switch, at evidence.Position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.redeem(sw, func(t ticket) bool { return t.at == at })
}

// sweep forgets old tickets, and lets applicants go to be refused if the controller is stale.
func (g *gate) sweep(now time.Time, fresh bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for sw := range g.tickets {
		g.redeem(sw, func(t ticket) bool { return now.Sub(t.since) > ticketLife })
	}
	if fresh {
		g.freshAt = now
		return
	}
	g.queue = slices.DeleteFunc(g.queue, func(a *applicant) bool {
		if a.work > expressWork && now.Sub(g.freshAt) < staleGrace {
			return false
		}
		close(a.turn)
		return true
	})
}
