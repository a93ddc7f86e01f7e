package controller

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// The peers call a controller at its address in their newest roster. One that has moved, and has not heard of it,
// is therefore told nothing, and may not even have its old address to listen at. It has to ask.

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
			conf = retrusted(conf)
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

// retrusted returns the configuration with the trust file as the last run has left it. Under the rosters of the process's start,
// each caller would send all the changes since, and the checking of those would starve the reading of the folder.
func retrusted(conf *config.Controller) *config.Controller {
	next := *conf
	if saved, err := config.ReadTrust(conf.Trust); err == nil && saved.Knows(conf.Lineage.Roster().Hash[:]) {
		next.Lineage = saved
	}
	return &next
}

// moves reports whether a later lineage has the controller listen elsewhere.
func (c *controller) moves(from, to *cert.Lineage) bool {
	before, after := from.Roster().Member(c.signer.ID), to.Roster().Member(c.signer.ID)
	return before != nil && after != nil && addresses(c.config, before) != addresses(c.config, after)
}

// unlessMoved returns a failure to listen, unless the peers show that the controller belongs elsewhere now.
func (c *controller) unlessMoved(ctx context.Context, known *cert.Lineage, failure error) error {
	var asking sync.WaitGroup
	var mu sync.Mutex
	newest := known
	for _, m := range c.acquaintances(known) {
		asking.Go(func() {
			proven := c.mesh.Meet(ctx, m, known).Proven
			mu.Lock()
			defer mu.Unlock()
			if proven.Roster().Epoch > newest.Roster().Epoch {
				newest = proven
			}
		})
	}
	if asking.Wait(); c.moves(known, newest) {
		return moved{newest}
	}
	return failure
}
