package agent

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// runner drives the machine of a running agent. Whichever goroutine has something for the machine takes
// a turn at it, since waking another would cost as much as checking a receipt.
type runner struct {
	agent *Agent
	ctx   context.Context

	// mu is held through a turn.
	mu        sync.Mutex
	machine   *reporter.Machine
	homes     *homes
	decisions decision.Gate
	events    []event
	timer     *time.Timer
	alarm     time.Time
	ended     bool
	// lies paces the complaints of false answers.
	lies rate.Sometimes

	// aside counts the goroutines that do slow work, which must hold up no keep-alive.
	aside sync.WaitGroup
	// unsaved is the newest trust that waits for SaveTrust, and saving says that a call is under way.
	unsaved *Trust
	saving  bool
}

func newRunner(ctx context.Context, a *Agent, m *reporter.Machine) *runner {
	r := &runner{agent: a, ctx: ctx, machine: m, lies: rate.Sometimes{Interval: time.Minute}}
	r.homes = newHomes(r)
	r.timer = time.AfterFunc(time.Hour, a.poke)
	return r
}

// turn gives the machine the agent's waiting events and then own, which may be nil, and carries out the
// effects. It returns false once the agent has ended.
func (r *runner) turn(own event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended {
		return false
	}
	a, m := r.agent, r.machine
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
			r.timer.Stop()
			r.sendFrames(m.Leave(now))
			return false
		}
		effects := m.Flush(now)
		r.carryOut(effects)
		for _, answer := range effects.Answers {
			r.receiveAnswer(now, answer)
		}
		if effects.List {
			r.list()
		}
		if effects.List || len(effects.Answers) > 0 {
			continue
		}
		status := m.Status()
		a.publish(status)
		r.homes.calls.follow(status)
		r.homes.redials.follow(status)
		if status.Late {
			r.expectHomes()
		}
		if wake := effects.Wake; !wake.IsZero() && (!wake.Equal(r.alarm) || !now.Before(wake)) {
			r.alarm = wake
			r.timer.Reset(time.Until(wake))
		}
		return true
	}
}

func (r *runner) carryOut(effects reporter.Effects) {
	a, homes := r.agent, r.homes
	if effects.Gates != nil {
		setGates(a.config.Installer, effects.Gates)
	}
	r.sendFrames(effects.Frames)
	homes.send(effects.Send)
	if effects.Lineage != nil && a.config.SaveTrust != nil {
		r.save(effects.Lineage)
	}
	if effects.Homes != nil {
		homes.choose(r.ctx, effects.Homes, effects.Scout)
	}
}

// expectHomes has every connection probed. Nothing is written to a home that has refused, so only that would show its death.
func (r *runner) expectHomes() {
	for _, h := range r.homes.all {
		if h.current != nil {
			h.current.watchdog.Expect()
		}
	}
}

func (r *runner) sendFrames(frames []reporter.Frame) {
	for _, f := range frames {
		r.agent.config.Driver.Send(f.Port, f.Data)
	}
}
