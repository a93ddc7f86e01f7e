package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// unsynced hears of no sync once its disk hangs. Final counts the versions that it has made since.
type unsynced struct {
	replica.Machine
	hangs atomic.Bool
	final atomic.Int64
}

func (m *unsynced) Step(now time.Time, event replica.Event) {
	if _, synced := event.(replica.Synced); !synced || !m.hangs.Load() {
		m.Machine.Step(now, event)
	}
}

func (m *unsynced) Flush(now time.Time) replica.Effects {
	effects := m.Machine.Flush(now)
	if m.hangs.Load() {
		m.final.Add(int64(len(effects.Commits)))
	}
	return effects
}

// hangDisk starts c4, hangs its disk, and returns its API once it has made versions that it does not show.
func (c *cluster) hangDisk() *remote.Server {
	machine, conf, parts := new(unsynced), c.config("c4"), controller.Standard()
	parts.Machine = func(now time.Time, config replica.Config, s durable.State) replica.Machine {
		machine.Machine = replica.New(now, config, s)
		return machine
	}
	c.Go(func(ctx context.Context) error {
		return controller.Run(ctx, conf, parts, slog.New(slog.DiscardHandler))
	})
	c.AwaitReady(c.Names...)
	machine.hangs.Store(true)
	must.Eventually(c.t, func() error {
		if n := machine.final.Load(); n < 5 {
			return fmt.Errorf("it has made %d versions since its disk hung", n)
		}
		return nil
	})
	return c.remote("c4")
}

// remote returns one controller's API, as a reader has it.
func (c *cluster) remote(name string) *remote.Server {
	reader, err := config.LoadClient(filepath.Join(c.Dir, config.ClientFile))
	c.must(err)
	server := remote.Controller(transport.NewIdentity(reader.Key), transport.TCP{}.Dial, c.Plan.Roster().Named(name))
	c.t.Cleanup(server.Close)
	return server
}

func TestFollowersAreFedNoVersionThatReadersAreNotShown(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.without("c4")...)
	server := c.hangDisk()
	epoch := c.Plan.Roster().Epoch
	shown, err := server.Head(t.Context(), &pb.HeadRequest{Epoch: epoch})
	c.must(err)
	reply, err := server.Catchup(t.Context(), &pb.CatchupRequest{Epoch: epoch, Height: shown.Version, Kind: &pb.CatchupRequest_Run{Run: new(pb.RunRequest)}})
	c.must(err)
	if n := len(reply.GetRun().GetBlocks()); n > 0 {
		t.Errorf("it shows version %d, and feeds %d later ones that are not on its disk", shown.Version, n)
	}
}

func TestKeptBlocksFeedNoVersionThatReadersAreNotShown(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.Names...)
	c.AwaitReady(c.Names...)
	c.stop("c4") // From now on its first blocks are only on its disk.
	server, epoch := c.hangDisk(), c.Plan.Roster().Epoch
	reply, err := server.Catchup(t.Context(), &pb.CatchupRequest{Epoch: epoch, Kind: &pb.CatchupRequest_Run{Run: new(pb.RunRequest)}})
	c.must(err)
	must.Eventually(t, func() error {
		shown, err := server.Head(t.Context(), &pb.HeadRequest{Epoch: epoch})
		if fed := uint64(len(reply.GetRun().GetBlocks())); err == nil && fed > shown.Version {
			return fmt.Errorf("it shows version %d, and feeds up to %d", shown.Version, fed)
		}
		return err
	})
}
