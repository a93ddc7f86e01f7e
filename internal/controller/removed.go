package controller

import (
	"context"
	"log/slog"
	"sync"

	"github.com/cairn-sdn/cairn/internal/controller/mesh"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// passOnRemoval is for a controller that the newest certified change has removed. It may be the only one to have seen that
// certified, and the others may be a quorum only once they have. So it tells them until f+1 of them are in the new epoch.
// It opens no folder and no port. It reports false if ctx ended first.
func passOnRemoval(ctx context.Context, conf *config.Controller, parts Parts, log *slog.Logger) bool {
	known, key := conf.Lineage, conf.Key.Public().Array()
	roster := known.Roster()
	if through, was := known.KnownTo(key); !was || roster.WithKey(key) != nil || through.Roster().Epoch != roster.Epoch || known.BeforeOrder() != nil {
		return true
	}
	log.Info("this controller has been removed, and stops once the others know that", "epoch", roster.Epoch)
	caller := mesh.New(mesh.Config{
		Identity: transport.NewIdentity(conf.Key), Dial: parts.Network.Dial, Log: log, Introduced: func(*pb.EpochChange) {},
	}, new(cert.Roster))
	defer caller.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	calling, done := context.WithCancel(ctx)
	defer done()
	entered := make(chan struct{}, roster.N())
	for _, m := range roster.Members {
		calls.Go(func() {
			for caller.Meet(calling, m, known).Epoch < roster.Epoch {
				if !elapsed.Pause(calling, meetEvery) {
					return
				}
			}
			entered <- struct{}{}
		})
	}
	for range roster.F() + 1 {
		select {
		case <-ctx.Done():
			return false
		case <-entered:
		}
	}
	return true
}
