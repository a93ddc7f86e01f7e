package notary

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/controller/poll"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// blockEvery is the time between the blocks of Homes.
const blockEvery = 4 * time.Millisecond

// Homes is a notary behind one real gateway for each controller, on the loopback address.
type Homes struct {
	*Notary
	Gateways []*gateway.Gateway
	// Stale stops the blocks, and has the gateways refuse reports. Busy has them find no room.
	Stale, Busy atomic.Bool
	// Decided has the decisions for switches that poll.
	Decided poll.Recent
	// Offences gets what the gateways record, while it has room.
	Offences chan error
}

// Serve founds a cluster of seven for a network, and serves its switches until the test ends.
func Serve(t testing.TB, network *netfile.Network) *Homes {
	t.Helper()
	controllers := bootstrap.Local(7)
	listeners := make([]net.Listener, len(controllers))
	for i := range controllers {
		l := must.Get(transport.TCP{}.Listen("127.0.0.1:0"))
		listeners[i], controllers[i].SwitchAddress = l, l.Addr().String()
	}
	cluster := must.Get(bootstrap.New(network, bootstrap.Options{Controllers: controllers, Seed: 1}))
	h := &Homes{Notary: New(cluster, time.Now()), Offences: make(chan error, 64)}
	ctx := t.Context()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, l := range listeners {
		var g *gateway.Gateway
		submit := func(e *evidence.Entry) bool { return h.take(g, e) }
		polls := poll.NewDesk(poll.Config{Ring: h.Ring, Log: slog.New(slog.DiscardHandler), Submit: submit, Decision: h.Decided.Newest})
		g = gateway.New(gateway.Config{Key: cluster.Controllers[i], Ring: h.Ring, Offence: h.offence, Submit: submit, Polled: polls.Answer})
		h.Gateways = append(h.Gateways, g)
		running.Go(func() {
			if err := g.Serve(ctx, l); err != nil {
				t.Error(err)
			}
		})
	}
	h.Ring.SetFreshUntil(time.Now().Add(time.Hour))
	running.Go(func() { h.commitUntil(ctx) })
	return h
}

func (h *Homes) take(g *gateway.Gateway, e *evidence.Entry) bool {
	if h.Busy.Load() {
		return false
	}
	if err := h.Submit(e.Raw); err != nil && e.Report != nil {
		g.Refuse(e.Report.Switch, e.Report.Position, err)
	}
	return true
}

func (h *Homes) offence(who string, err error) {
	select {
	case h.Offences <- errors.Join(errors.New(who), err):
	default:
	}
}

func (h *Homes) commitUntil(ctx context.Context) {
	for tick := time.Tick(blockEvery); ctx.Err() == nil; {
		now := <-tick
		if h.Stale.Load() {
			h.Ring.SetFreshUntil(time.Time{})
			continue
		}
		v, switches := h.Commit(now)
		h.Ring.SetFreshUntil(now.Add(time.Hour))
		for _, g := range h.Gateways {
			g.Committed(v, switches)
		}
	}
}
