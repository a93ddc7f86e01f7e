package agent

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// runner drives the machine of a running agent. Whichever goroutine has something for the machine takes
// a turn at it, since waking another would cost as much as checking a receipt.
type runner struct {
	agent    *Agent
	ctx      context.Context
	started  time.Time
	identity func() *transport.Identity

	// mu is held through a turn.
	mu      sync.Mutex
	machine *reporter.Machine
	// uplinks has one for each of members.
	uplinks   []*uplink
	members   []cert.Member
	decisions decision.ReplayGuard
	events    []event
	// timer is nil if Config.Alarm stands in for it. Either calls ring, at alarm.
	timer *time.Timer
	ring  func()
	alarm time.Time
	ended bool
	// farewells has the machine's last frames, once it has ended.
	farewells []reporter.Frame
	// leisureAt is when keys that nothing waits for may next be fetched, and strayAt those of a controller that is tried beside the homes.
	leisureAt, strayAt time.Time
	// lies paces the complaints of false answers.
	lies rate.Sometimes

	// aside counts the goroutines that do slow work, which must hold up no keep-alive.
	aside sync.WaitGroup
	// unsaved is the newest trust that waits for SaveTrust, and saving says that a call is under way.
	unsaved *Trust
	saving  bool
}

func newRunner(ctx context.Context, a *Agent, m *reporter.Machine) *runner {
	r := &runner{agent: a, ctx: ctx, started: time.Now(), machine: m, lies: rate.Sometimes{Interval: time.Minute}}
	r.identity = sync.OnceValue(func() *transport.Identity { return transport.NewIdentity(a.config.Key) })
	if r.ring = a.poke; a.config.Alarm == nil {
		r.timer = time.AfterFunc(time.Hour, r.ring)
	}
	return r
}

// turn gives the machine the agent's waiting events and then own, which may be nil, and carries out the
// effects. It does nothing once the agent has ended.
func (r *runner) turn(own event) {
	prefetch.Value(r)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return
	}
	a, m := r.agent, r.machine
	prefetch.Value(m)
	for ; ; own = nil {
		r.events = a.take(r.events)
		now := time.Now()
		for _, e := range r.events {
			e(m, now)
		}
		if own != nil {
			own(m, now)
		}
		if r.ended = r.ctx.Err() != nil; r.ended {
			if r.timer != nil {
				r.timer.Stop()
			}
			for _, u := range r.uplinks {
				u.close()
			}
			r.farewells = m.Leave(now)
			return
		}
		effects := m.Flush(now)
		r.carryOut(now, effects)
		for _, answer := range effects.Answers {
			r.receiveAnswer(now, answer)
		}
		if effects.ListPorts {
			r.listPorts()
		}
		if effects.ListFlows {
			r.aside.Go(r.listFlows)
		}
		if effects.ListPorts || len(effects.Answers) > 0 {
			continue
		}
		status := m.Status()
		a.publish(status)
		r.renewKeys(now, status)
		if wake := effects.Wake; !wake.IsZero() && (!wake.Equal(r.alarm) || !now.Before(wake)) {
			if r.alarm = wake; r.timer != nil {
				r.timer.Reset(time.Until(wake))
			} else {
				a.config.Alarm(wake, r.ring)
			}
		}
		return
	}
}

func (r *runner) carryOut(now time.Time, effects reporter.Effects) {
	a := r.agent
	if numbers := effects.Adjacencies; numbers != nil {
		a.config.Installer.(SegmentRouter).SetAdjacencies(portsOf(numbers))
	}
	if effects.Gates != nil {
		if driver, ok := a.config.Installer.(Rememberer); ok {
			driver.Remember(effects.ShutGates)
		}
		setGates(a.config.Installer, effects.Gates)
	}
	r.sendFrames(effects.Frames)
	if effects.Homes != nil {
		r.setHomes(effects.Homes)
	}
	r.send(now, effects.Send)
	// The machine keeps the room of these, which would keep the messages of its busiest turn for ever.
	clear(effects.Send)
	clear(effects.Frames)
	if effects.Lineage != nil && a.config.SaveTrust != nil {
		r.save(effects.Lineage)
	}
}

// sayFarewell sends the last frames twice a beat, for as long as a neighbour that has heard none would still wait.
// So a restart outlasts whatever loss a running link does. No answer comes, and the repeats are ignored.
func (r *runner) sayFarewell() {
	const repeats, longestPause = 6, 50 * time.Millisecond
	r.sendFrames(r.farewells)
	for i := 0; i < repeats && len(r.farewells) > 0; i++ {
		time.Sleep(min(r.agent.config.KeepAlive/2, longestPause))
		r.sendFrames(r.farewells)
	}
}

func (r *runner) sendFrames(frames []reporter.Frame) {
	for _, f := range frames {
		r.agent.config.Driver.Send(f.Port, f.Data)
	}
}
