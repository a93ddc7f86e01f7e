package mirror_test

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/rig"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// cluster is real controllers, and switches that never stop writing.
type cluster struct {
	*rig.Rig
	t     *testing.T
	stops map[string]func() error
	// forgetful controllers keep no blocks on disk for mirrors.
	forgetful bool
}

func (c cluster) start(names ...string) {
	for _, name := range names {
		conf, err := config.LoadController(c.Config(name))
		must.Pass(c.t, err)
		if c.forgetful {
			conf.KeptBlocks = 0
		}
		c.stops[name] = c.Go(func(ctx context.Context) error {
			return controller.Run(ctx, conf, controller.Standard(), slog.New(slog.DiscardHandler))
		})
	}
}

func (c cluster) restartAll() {
	for _, name := range c.Names {
		must.Pass(c.t, c.stops[name]())
	}
	c.start(c.Names...)
	c.AwaitSaved()
}

// watcher keeps a picture up to date from one watch.
type watcher struct {
	*running
	picture
	next func() (client.Update, error, bool)
}

func (m *running) watch() watcher {
	held, err := m.Hold(m.t.Context())
	must.Pass(m.t, err)
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*patience)
	next, stop := iter.Pull2(m.Watch(ctx, held, true))
	m.t.Cleanup(stop)
	m.t.Cleanup(cancel)
	return watcher{m, read(m.t, m.Client, held.Version), next}
}

// catchUp watches until all that the switches have written is seen, and compares the picture with proved reads.
func (w watcher) catchUp(c cluster) error {
	c.AwaitSaved()
	var goal client.AsOf
	c.Until(func() (err error) {
		goal, err = c.Client.Version(w.t.Context())
		return err
	})
	for {
		u, err, _ := w.next()
		if err != nil {
			return err
		}
		if w.apply(w.t, u.Differences); u.Version >= goal.Version {
			w.mustEqual(w.t, read(w.t, w.Client, u.Version))
			return nil
		}
	}
}

// archivedCluster starts five controllers, their switches and a mirror with an archive.
func archivedCluster(t *testing.T) (cluster, *running) {
	c := cluster{rig.New(t, 5), t, map[string]func() error{}, false}
	c.start(c.Names...)
	c.StartSwitches()
	m := start(t, c.Dir, true)
	m.await(1, false)
	return c, m
}

func TestAWatcherSeesNoGapOrIsToldToStartAgain(t *testing.T) {
	t.Parallel()
	c, m := archivedCluster(t)
	w := m.watch()
	must.Pass(t, w.catchUp(c))

	// The leader stops, and comes back.
	before := c.AwaitStatus("c1", func(s *pb.ServerStatus) bool { return s.Leader != "" })
	must.Pass(t, c.stops[before.Leader]())
	other := c.Names[(slices.Index(c.Names, before.Leader)+1)%len(c.Names)]
	c.AwaitStatus(other, func(s *pb.ServerStatus) bool { return s.Term > before.Term })
	must.Pass(t, w.catchUp(c))
	c.start(before.Leader)
	c.AwaitReady(c.Names...)

	// A controller is removed.
	roster := c.Plan.NextRoster()
	roster.Members, c.Names = roster.Members[:4], c.Names[:4]
	raw, err := roster.MarshalVT()
	must.Pass(t, err)
	c.Change(&pb.PlanEdit{Roster: raw})
	must.Pass(t, w.catchUp(c))
	m.awaitMetric("cairn_mirror_leaps_total 0")

	// While the mirror is away every controller restarts, and forgets the blocks that it would need.
	m.stop()
	c.forgetful = true
	c.restartAll()
	c.restartAll()
	m.start()
	if err := w.catchUp(c); !errors.Is(err, client.ErrStartAgain) {
		t.Fatalf("across a trimmed log the watch gave %v", err)
	}
	m.awaitMetric("cairn_mirror_leaps_total 1")
	m.await(1, false)
	must.Pass(t, m.watch().catchUp(c))
	h, err := m.History(t.Context(), "w1", "1", 0, 100)
	gaps := 0
	for i, r := range h.Missing {
		if i == 0 || r.Last+1 != h.Missing[i-1].First { // Loose blocks may have split one gap by now.
			gaps++
		}
	}
	if err != nil || len(h.Events) == 0 || gaps != 1 {
		t.Errorf("the history has the events %v and the gaps %v: %v", h.Events, h.Missing, err)
	}
}

func TestAnArchiveHasNoGapThoughEveryControllerRestartedWhileItWasDown(t *testing.T) {
	t.Parallel()
	c, m := archivedCluster(t)
	m.stop()
	c.AwaitSaved()
	for _, name := range c.Names {
		must.Pass(t, c.stops[name]())
		c.start(name)
		c.AwaitReady(name)
		c.AwaitSaved()
	}
	// A power cut takes what no controller had yet copied from its write-ahead log.
	for _, name := range c.Names {
		must.Pass(t, c.stops[name]())
		for _, path := range must.Get(filepath.Glob(filepath.Join(must.Get(config.LoadController(c.Config(name))).DataDir, "*.blocks"))) {
			must.Pass(t, os.Truncate(path, must.Get(os.Stat(path)).Size()*9/10))
		}
	}
	c.start(c.Names...)
	c.AwaitSaved()
	m.start()
	m.await(1, false)
	if h, err := m.History(t.Context(), "w1", "1", 0, 1000); err != nil || len(h.Events) == 0 || len(h.Missing) > 0 {
		t.Errorf("the history has %d events and the gaps %v: %v", len(h.Events), h.Missing, err)
	}
}

func TestLinearizableReadsSeeWhatAnyControllerHasShown(t *testing.T) {
	t.Parallel()
	c := cluster{rig.New(t, 4), t, map[string]func() error{}, false}
	c.start(c.Names...)
	c.StartSwitches()
	m := start(t, c.Dir, false)
	m.await(1, false)
	for round := range 12 {
		// A read may fail on a loaded machine, but never be old.
		c.Until(func() error {
			shown, err := c.Client.Version(t.Context(), client.From(c.Names[round%4]))
			if err != nil {
				return err
			}
			asOf, err := []*client.Client{c.Client, m.Client, m.Client}[round%3].Version(t.Context(), client.Linearizable())
			if err == nil && (asOf.Version < shown.Version || asOf.Stale) {
				t.Errorf("after version %d was saved, a read gave %+v", shown.Version, asOf)
			}
			return err
		})
	}
	// For half a second the two that are left still pass for fresh.
	must.Pass(t, errors.Join(c.stops["c1"](), c.stops["c2"]()))
	for _, read := range []func() (client.AsOf, error){
		func() (client.AsOf, error) {
			return c.Client.Version(t.Context(), client.From("c3"), client.Linearizable())
		},
		func() (client.AsOf, error) { return m.Version(t.Context(), client.Linearizable()) },
	} {
		if asOf, err := read(); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("with no quorum a read gave %+v, %v", asOf, err)
		}
	}
}
