package bridge

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent/internal/shield"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
)

// keepShield keeps the switch's own Linux off the adopted ports until ctx ends. While it cannot, they are reported open.
func (w *worker) keepShield(ctx context.Context) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for {
		err := w.followHost(ctx)
		if ctx.Err() != nil {
			return
		}
		w.setHostOpen(true)
		complaints.Do(func() {
			w.Log.Error("the adopted ports may lead into the switch's own Linux; the agent needs nftables and CAP_NET_ADMIN, in the namespace of ovs-vswitchd", "error", err)
		})
		elapsed.Pause(ctx, recheck)
	}
}

func (w *worker) setHostOpen(open bool) {
	if w.hostOpen.Swap(open) != open {
		wake.Signal(w.due)
	}
}

// followHost looks again after each change of the layout, the devices or nftables.
func (w *worker) followHost(ctx context.Context) error {
	host, err := w.Switch.Host(ctx)
	if err != nil {
		return err
	}
	defer host.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return host.Watch(ctx, func() { wake.Signal(w.shieldDue) }) })
	group.Go(func() error { return w.mendShield(ctx, host) })
	return group.Wait()
}

func (w *worker) mendShield(ctx context.Context, host shield.Host) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.shieldDue:
		}
		if err := w.Switch.ShieldAt(ctx, host); err != nil {
			return err
		}
		w.setHostOpen(false)
		elapsed.Pause(ctx, yield)
	}
}
