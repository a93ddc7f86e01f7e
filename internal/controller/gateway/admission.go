package gateway

import (
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

const (
	// handshakesPerCore, a second, take about a fifth of that core, with the records that follow. More
	// cores help only up to handshakeRate, or the rate that lets all switches in within a few seconds.
	handshakesPerCore, handshakeRate = 300, 1200
	// After an outage, homeless switches are let in rushFactor times as fast, until a quarter of the network has been.
	rushFactor = 3
	// While reports wait backlogDelay at the gate, only homeless switches are let in at the full rate, and
	// the others at one in backlogShare of it. A booting switch would only make the wait longer.
	backlogDelay, backlogShare = time.Second, 16
	// One turn in spareTurn goes to a spare connection, whose switch may have only a liar for a home.
	spareTurn = 8
)

// caller is a connection that has sent its first bytes.
type caller struct {
	conn  net.Conn
	hello []byte
	since time.Time
}

// admission decides whose handshake comes next, and when. A caller that waits holds a socket and its first
// bytes, and no goroutine. The newest of each errand goes first: in a crowd the oldest are about to give
// up, and a switch that calls alone need not wait for the crowd.
type admission struct {
	// seats bounds the callers. One that finds none free displaces the oldest of the least pressing errand.
	seats int
	// dismiss closes a caller's connection.
	dismiss func(net.Conn)

	mu    sync.Mutex
	queue [receipt.Errands][]caller
	turns int
	// steady paces all handshakes but those that rush pays for, and peak every one.
	steady, rush, peak, trickle *rate.Limiter
}

func newAdmission(cores, switches, seats int, dismiss func(net.Conn)) *admission {
	perSecond := min(handshakesPerCore*cores, max(handshakeRate, switches/10))
	limiter := func(perSecond int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(perSecond), max(perSecond/100, 1))
	}
	return &admission{
		seats: seats, dismiss: dismiss, steady: limiter(perSecond), peak: limiter(rushFactor * perSecond), trickle: limiter(perSecond / backlogShare),
		rush: rate.NewLimiter(rate.Limit(perSecond)/4, max(switches/4, 1)),
	}
}

func (a *admission) waiting() (n int) {
	for _, q := range a.queue {
		n += len(q)
	}
	return n
}

func (a *admission) add(c caller) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for e := receipt.Spare; a.waiting() >= a.seats; e-- {
		if len(a.queue[e]) > 0 {
			a.dismissOldest(e)
		}
	}
	errand := receipt.ErrandIn(c.hello)
	a.queue[errand] = append(a.queue[errand], c)
}

func (a *admission) dismissOldest(e receipt.Errand) {
	a.dismiss(a.queue[e][0].conn)
	a.queue[e][0], a.queue[e] = caller{}, a.queue[e][1:]
}

// expire sends away the callers that have waited as long as their errands allow.
func (a *admission) expire(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for e := range receipt.Errands {
		for len(a.queue[e]) > 0 && now.Sub(a.queue[e][0].since) > e.Wait() {
			a.dismissOldest(e)
		}
	}
}

// load is what the handshakes compete with.
type load struct {
	// delay is the longest wait at the gate.
	delay time.Duration
	// busy says that the controller has a burst's worth of reports uncommitted, or no quorum yet.
	busy bool
}

// next returns the caller whose handshake may begin now. If there is none, more says whether any waits.
func (a *admission) next(now time.Time, l load) (c caller, more bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if more = a.waiting() > 0; !more || a.peak.TokensAt(now) < 1 {
		return c, more
	}
	order := [...]receipt.Errand{receipt.Homeless, receipt.Booting, receipt.Spare}
	if a.turns%spareTurn == spareTurn-1 {
		order = [...]receipt.Errand{receipt.Spare, receipt.Booting, receipt.Homeless}
	}
	for _, e := range order {
		if q := a.queue[e]; len(q) > 0 && a.pay(now, e, l) {
			a.peak.AllowN(now, 1)
			a.turns++
			c, q[len(q)-1], a.queue[e] = q[len(q)-1], caller{}, q[:len(q)-1]
			break
		}
	}
	return c, true
}

func (a *admission) pay(now time.Time, e receipt.Errand, l load) bool {
	switch {
	case e == receipt.Homeless:
		return a.rush.AllowN(now, 1) || a.steady.AllowN(now, 1)
	// A rush means that an outage has just ended, and its backlog needs the cores more than second homes do.
	case l.delay >= backlogDelay, l.busy && e == receipt.Spare && a.rush.TokensAt(now) < 0.9*float64(a.rush.Burst()):
		return a.trickle.AllowN(now, 1)
	}
	return a.steady.AllowN(now, 1)
}
