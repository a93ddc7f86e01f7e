package controller

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// The peers call a controller at its address in their newest roster. One that has moved, and has not heard of it,
// is therefore told nothing, and may not even have its old address to listen at. It has to ask. So has one that was
// removed while it was down: after a recovery such controllers may be a quorum, and keep their switches.

// askEvery spaces the questions of a controller to the peers that are not connected.
const askEvery = time.Second

// moved ends a run whose sockets are no longer at the controller's addresses.
type moved struct{ lineage *cert.Lineage }

func (moved) Error() string { return "the controller has moved" }

// Run runs a controller until ctx ends, when it returns nil, or until it cannot go on. After a disk
// error it has sent nothing that depended on the failed write. It starts afresh when it is moved, and after a chore.
func Run(ctx context.Context, conf *config.Controller, parts Parts, log *slog.Logger) error {
	chores := newChores()
	for {
		err := run(ctx, conf, parts, chores, log)
		if due, ok := errors.AsType[chore](err); ok {
			chores.do(due, log)
			continue
		}
		move, ok := errors.AsType[moved](err)
		if !ok {
			return err
		}
		log.Info("moved to other addresses", "epoch", move.lineage.Roster().Epoch)
		next := *conf
		next.Lineage, conf = move.lineage, &next
	}
}

// moves reports whether a later lineage has the controller listen elsewhere.
func (c *controller) moves(from, to *cert.Lineage) bool {
	before, after := from.Roster().Member(c.signer.ID), to.Roster().Member(c.signer.ID)
	return before != nil && after != nil && addresses(c.config, before) != addresses(c.config, after)
}

// askPeers returns the newest lineage that any peer proves, but for those that are connected, which tell it unasked.
func (c *controller) askPeers(ctx context.Context, network transport.Network, known *cert.Lineage, links []mesh.Link) *cert.Lineage {
	var asking sync.WaitGroup
	var mu sync.Mutex
	newest := known
	for _, m := range known.Roster().Members {
		if m.ID == c.signer.ID || slices.ContainsFunc(links, func(l mesh.Link) bool { return l.Name == m.Name && l.Connected }) {
			continue
		}
		asking.Go(func() {
			proven := mesh.News(ctx, c.identity, network.Dial, m, known)
			mu.Lock()
			defer mu.Unlock()
			if proven.Roster().Epoch > newest.Roster().Epoch {
				newest = proven
			}
		})
	}
	asking.Wait()
	return newest
}

// unlessMoved returns a failure to listen, unless the peers show that the controller belongs elsewhere now.
func (c *controller) unlessMoved(ctx context.Context, network transport.Network, known *cert.Lineage, failure error) error {
	if newest := c.askPeers(ctx, network, known, nil); c.moves(known, newest) {
		return moved{newest}
	}
	return failure
}

// seekNews asks for later rosters for as long as the controller is a member, until ctx ends.
func (c *controller) seekNews(ctx context.Context, network transport.Network) error {
	for {
		if !elapsed.Pause(ctx, askEvery) {
			return nil
		}
		if known := c.lineage.Load(); known.Roster().Member(c.signer.ID) != nil {
			for _, change := range c.askPeers(ctx, network, known, c.mesh.Links()).Since(known.Roster().Epoch) {
				c.post(replica.Introduced{Change: change})
			}
		}
	}
}
