package notary

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/controller/gateway"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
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
	// Offences gets what the gateways record, while it has room.
	Offences chan error

	mu sync.Mutex
	// refusals has those that each gateway has yet to be told of.
	refusals [7][]replica.Refusal
}

// Serve founds a cluster of seven for a network, and serves its switches until the test ends.
func Serve(t testing.TB, network *netfile.Network) *Homes {
	t.Helper()
	controllers := bootstrap.Local(7)
	listeners, folders := make([]gateway.Sockets, len(controllers)), make([]string, len(controllers))
	for i := range controllers {
		l := Listen()
		listeners[i], controllers[i].SwitchAddress, folders[i] = l, l.Streams.Addr().String(), t.TempDir()
	}
	cluster := must.Get(bootstrap.New(network, bootstrap.Options{Controllers: controllers, Seed: 1}))
	h := &Homes{Notary: New(cluster, time.Now()), Offences: make(chan error, 64)}
	ctx := t.Context()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, l := range listeners {
		g := gateway.New(gateway.Config{
			Self: cluster.Plan.Roster().Members[i].ID, Key: cluster.Controllers[i], Plan: cluster.Plan, Lineage: h.Ring.Lineage(),
			Disk: vfs.OS{}, DataDir: folders[i], Log: slog.New(slog.DiscardHandler), Connections: 4096, Offence: h.offence,
			Submit: func(e *evidence.Entry) bool { return h.take(i, e) }, Post: func(replica.Event) {}, Count: func(*delivery.Output) {},
		})
		g.Follow(h.Effects(nil, time.Now().Add(time.Hour)))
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

// Listen opens a gateway's sockets at a port of the loopback address that is free for both protocols.
func Listen() gateway.Sockets {
	for {
		s := gateway.Sockets{Streams: must.Get(transport.TCP{}.Listen("127.0.0.1:0"))}
		if err := s.ListenForDatagrams(transport.TCP{}); !errors.Is(err, syscall.EADDRINUSE) {
			return must.Get(s, err)
		}
		s.Close()
	}
}

func (h *Homes) take(gateway int, e *evidence.Entry) bool {
	if h.Busy.Load() {
		return false
	}
	if err := h.Submit(e.Raw); err != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.refusals[gateway] = append(h.refusals[gateway], replica.Refusal{Entry: e, Err: err})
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
		e := &replica.Effects{Status: replica.Status{Lineage: h.Ring.Lineage()}}
		if !h.Stale.Load() {
			_, switches := h.Commit(now)
			e = h.Effects(switches, now.Add(time.Hour))
		}
		h.Ring.SetFreshUntil(e.Status.WritableUntil)
		h.mu.Lock()
		for i, g := range h.Gateways {
			e.Refusals, h.refusals[i] = h.refusals[i], nil
			g.Follow(e)
		}
		h.mu.Unlock()
	}
}
