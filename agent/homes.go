package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

// handOver is how much longer a switch keeps a former home than it may take to dial the new one.
const handOver = time.Second

// homes keeps a connection to each chosen controller. It is used in the runner's turns.
type homes struct {
	agent    *Agent
	runner   *runner
	identity *transport.Identity
	all      []*home
	redials  redials
	calls    calls
	running  sync.WaitGroup
	// scout is the controller that is only being tried, or 0.
	scout atomic.Uint32
}

func newHomes(r *runner) *homes {
	return &homes{agent: r.agent, runner: r, identity: transport.NewIdentity(r.agent.config.Key), redials: redials{longest: redialUrgent}}
}

// choose connects to the controllers that are new, and retires those that are left out.
func (hs *homes) choose(ctx context.Context, members []*cert.Member, scout ident.Member) {
	var spread time.Duration
	if hs.connected() {
		spread = spreadOf(hs.agent.Status())
	}
	hs.scout.Store(uint32(scout))
	hs.all = slices.DeleteFunc(hs.all, func(h *home) bool {
		switch h.retired = !slices.ContainsFunc(members, h.is); {
		case h.retired && h.current == nil:
			h.cancel()
			return true
		case h.retired:
			time.AfterFunc(max(spread, minSpread)+handOver, func() {
				hs.agent.post(false, func(m *reporter.Machine, now time.Time) { hs.dropIfRetired(m, now, h) })
			})
		}
		return false
	})
	for _, member := range members {
		if !slices.ContainsFunc(hs.all, func(h *home) bool { return h.is(member) }) {
			homeCtx, cancel := context.WithCancel(ctx)
			h := &home{homes: hs, member: member, cancel: cancel}
			hs.all = append(hs.all, h)
			hs.running.Go(func() { h.run(homeCtx, spread) })
		}
	}
}

func (hs *homes) dropIfRetired(m *reporter.Machine, now time.Time, h *home) {
	if h.retired {
		h.cancel()
		hs.detach(m, now, h)
		hs.all = slices.DeleteFunc(hs.all, func(o *home) bool { return o == h })
	}
}

// attach makes a new connection the one that the machine knows the controller by. There may be
// another, to the controller's former address.
func (hs *homes) attach(m *reporter.Machine, now time.Time, h *home, c *connection) {
	if h.retired {
		c.close()
		return
	}
	for _, other := range hs.all {
		if other.member.ID == h.member.ID && other.current != nil {
			other.current.close()
			other.current = nil
		}
	}
	h.current = c
	m.Connected(now, h.member.ID)
}

func (hs *homes) detach(m *reporter.Machine, now time.Time, h *home) {
	if h.current != nil {
		h.current.close()
		h.current = nil
		m.Disconnected(now, h.member.ID)
	}
}

func (hs *homes) connected() bool {
	return slices.ContainsFunc(hs.all, func(h *home) bool { return h.current != nil })
}

func (hs *homes) send(envelopes []reporter.Envelope) {
	if len(envelopes) == 0 {
		return
	}
	for _, h := range hs.all {
		var frames []byte
		for _, e := range envelopes {
			if e.To == h.member.ID && h.current != nil {
				frames = transport.AppendMessage(frames, e.Message)
			}
		}
		if frames != nil {
			h.current.send(frames)
		}
	}
}

// awaitsHome reports whether the switch waits for a receipt or a record.
func (a *Agent) awaitsHome() bool {
	s := a.Status()
	return !s.Booted || s.Unconfirmed > 0 || s.Late
}

// wait returns when every connection is closed. The context of choose must have ended.
func (hs *homes) wait() { hs.running.Wait() }
