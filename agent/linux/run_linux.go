package linux

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path"

	"github.com/mdlayher/netlink"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/internal/logging"
)

// driver has two halves that share no socket, lock or goroutine, so a link never waits for routes.
type driver struct {
	*ports
	*fib
}

// Run speaks for the process's network namespace until ctx ends.
func Run(ctx context.Context, c Config) error {
	for _, pattern := range c.Interfaces {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("the interfaces %q: %w", pattern, err)
		}
	}
	log := cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	k := kernel{procNet: os.DirFS("/proc/net"), tcx: countPrograms, log: log}
	d := driver{newPorts(k, c.Interfaces), newFIB(k)}
	c.Agent.Driver, c.Agent.Installer, c.Agent.Observer = d, nil, logging.Observer(log, c.Agent.Observer)
	a, err := agent.New(c.Agent)
	if err != nil {
		return err
	}
	d.ports.agent, d.fib.agent = a, a
	defer d.closeAll()

	// An agent that started before it knew the router would report every link down, and every route gone.
	d.survey()
	if err := d.list(); err != nil {
		return err
	}
	log.Info("read the kernel's state", "ports", len(d.open), "routes", len(d.routes))
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return a.Run(running) })
	group.Go(func() error { return k.watch(running, unix.NETLINK_ROUTE, portGroups, d.list, d.ports.hear) })
	group.Go(func() error {
		return k.watch(running, unix.NETLINK_ROUTE, fibGroups, func() error { d.doubt(); return nil }, func(m netlink.Message) error { d.fib.hear(m); return nil })
	})
	group.Go(func() error {
		return k.watch(running, unix.NETLINK_ROUTE, neighbourGroups, d.listNeighbours, d.hearNeighbour)
	})
	group.Go(func() error {
		if err := k.watchNftables(running, d.doubt); err != nil {
			log.Debug("nftables tells of no changes, so only surveys find them", "error", err)
		}
		return nil
	})
	d.settle(running)
	return group.Wait()
}
