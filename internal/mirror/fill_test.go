package mirror_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/blocklog"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var everything = durable.Place{Epoch: math.MaxUint64}

// mustReadAll waits until every version up to one can be read, as the cluster certified it.
func (m *running) mustReadAll(last uint64) {
	m.t.Helper()
	for version := uint64(1); version <= last; version++ {
		must.Eventually(m.t, func() error {
			_, _, err := m.Link(m.t.Context(), "hub", "1", client.At(version))
			return err
		})
	}
}

func TestAnArchiveFillsItsGapWhenAControllerThatHasTheBlocksReturns(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	steps := []chain.Step{unseen(cluster), cluster.Commit(), unseen(cluster), cluster.Commit()}
	cluster.PortDown("hub", "1")
	m.start()
	m.await(6, false)
	m.awaitGaps(1)
	m.awaitMetric("cairn_mirror_missing_versions 5")
	m.stop() // Only its files remember the gap.
	m.start()

	keepOnDisk(t, cluster, true, steps[:2]...)
	m.awaitMetric("cairn_mirror_missing_versions 3")
	m.mustHavePlanHistory([]uint64{2}, 1)
	keepOnDisk(t, cluster, true, steps[2:]...)
	m.mustHavePlanHistory([]uint64{4, 2}, 0)
	m.mustReadAll(6)
	m.awaitMetric("cairn_mirror_missing_versions 0")
	if h, err := m.History(t.Context(), "hub", "1", 0, 1); err != nil || len(h.Events) != 1 || h.Events[0].Version != 6 || h.Events[0].Link.Up {
		t.Errorf("the link went down in the gap, and its history is %v, %v", h, err)
	}
}

func TestAnArchiveTakesTheRestOfAGapWhoseStartIsLost(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	lost := cluster.Commit()
	keepOnDisk(t, cluster, true, cluster.UnseenPortDown("hub", "1"), unseen(cluster), cluster.Commit())
	cluster.Certify()
	m.start()
	m.await(6, false)
	m.awaitLinkHistory("3 unknown=true; 3-6 blocks=true; 2-2 blocks=false; ")
	m.mustHavePlanHistory([]uint64{4}, 1)

	// The start turns up after all, when the controllers have let the rest go.
	m.stop()
	keepOnDisk(t, cluster, true, lost)
	m.start()
	m.mustReadAll(6)
	m.awaitLinkHistory("4 unknown=false; 3 unknown=false; ") // Version 4 drains the link.
}

// awaitLinkHistory waits for the events at the hub's first port, each with its report, and the versions that are missing.
func (m *running) awaitLinkHistory(want string) {
	m.t.Helper()
	must.Eventually(m.t, func() error {
		h, err := m.History(m.t.Context(), "hub", "1", 0, 10)
		var got []byte
		for _, e := range h.Events {
			if e.Version > 1 && len(e.Evidence) == 1 {
				got = fmt.Appendf(got, "%d unknown=%v; ", e.Version, e.StateUnknown)
			}
		}
		for _, gap := range h.Missing {
			got = fmt.Appendf(got, "%d-%d blocks=%v; ", gap.First, gap.Last, gap.BlocksOnly)
		}
		if err == nil && string(got) != want {
			err = fmt.Errorf("the history is %s", got)
		}
		return err
	})
}

func TestAnArchiveThatWasLongAwayLeapsAndFillsAfterwards(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	steps := []chain.Step{cluster.Pause(10 * time.Minute)}
	for range catchup.MaxRunBlocks {
		steps = append(steps, cluster.Commit())
	}
	log := keepOnDisk(t, cluster, true, steps[0])
	for _, s := range steps[1:] {
		log.Add(catchup.Keep(s.Head.Finals([]*pb.Block{s.Block})))
	}
	cluster.Certify()
	m.start()
	m.await(cluster.Head.Header.Version(), false)
	m.awaitGaps(0)
	m.awaitMetric("cairn_mirror_leaps_total 1")
}

// ruin leaves nothing that a view could be restored from.
func ruin(view string) error { return errors.Join(os.Truncate(view, 100), os.Remove(view+".parity")) }

func TestDamagedFilesOfAnArchiveAreFetchedAgain(t *testing.T) {
	for name, damage := range map[string]func(log, view string) error{
		"a flipped byte": func(log, _ string) error {
			content := must.Get(os.ReadFile(log))
			content[len(content)/2]++
			return os.WriteFile(log, content, 0o600)
		},
		"a cut":         func(log, _ string) error { return os.Truncate(log, 20) },
		"a deleted log": func(log, _ string) error { return os.Remove(log) },
		"the only view": func(_, view string) error { return ruin(view) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sample(t)
			m := follow(t, cluster, true)
			cluster.PortDown("hub", "1")
			m.restartAt(2)
			cluster.Certify()
			m.restartAt(3)
			file := func(kind string) string {
				return must.Get(filepath.Glob(filepath.Join(m.dir, config.ArchiveFolder, "*"+kind)))[0]
			}
			must.Pass(t, damage(file(".log"), file(".view")))
			m.mustReadAll(3)
			m.awaitGaps(0)
		})
	}
}

// awaitKept waits until what a controller has on disk passes a test.
func (c cluster) awaitKept(name string, passes func(*blocklog.Log) bool) {
	c.t.Helper()
	dir := must.Get(config.LoadController(c.Config(name))).DataDir
	must.Await(c.t, name+" keeps the right things", func() bool {
		copied := c.t.TempDir()
		for _, path := range must.Get(filepath.Glob(filepath.Join(dir, "*blocks*"))) {
			content, _ := os.ReadFile(path) // It may have just been renamed.
			must.Pass(c.t, os.WriteFile(filepath.Join(copied, filepath.Base(path)), content, 0o600))
		}
		log := must.Get(blocklog.Open(vfs.OS{}, copied, c.Plan.Cluster(), 1<<30))
		defer log.Close()
		return passes(log)
	})
}

func hasArchives(n int) func(*blocklog.Log) bool {
	return func(l *blocklog.Log) bool {
		active := 0
		for _, claim := range l.Claims() {
			active += int(min(claim.Epoch, 1))
		}
		return active == n
	}
}

// newDisk restarts a controller with nothing. It catches up by pieces, if the others have restarted since the founding.
func (c cluster) newDisk(name string) {
	must.Pass(c.t, c.stops[name]())
	must.Pass(c.t, os.RemoveAll(must.Get(config.LoadController(c.Config(name))).DataDir))
	c.start(name)
	c.AwaitReady(c.Names...)
}

func TestControllersPassOnTheBlocksAndTheWordOfAnArchiveThatIsAway(t *testing.T) {
	t.Parallel()
	c, m := archivedCluster(t)
	for _, name := range c.Names {
		c.awaitKept(name, hasArchives(1))
	}
	away := m.await(1, false).Version
	m.stop()
	c.AwaitSaved()
	c.restartAll()
	for _, name := range c.Names {
		c.newDisk(name)
		c.awaitKept(name, func(l *blocklog.Log) bool {
			request := &pb.CatchupRequest{Epoch: c.Plan.Roster().Epoch, Height: away, Kind: &pb.CatchupRequest_Run{Run: &pb.RunRequest{InParts: true}}}
			return hasArchives(1)(l) && must.Get(l.Answer(request, everything)) != nil
		})
	}
	m.start()
	m.await(away+1, false)
	m.awaitGaps(0)

	m.stop()
	must.Pass(t, c.stops["c5"]())
	must.Pass(t, mirror.Retire(t.Context(), must.Get(config.LoadMirror(filepath.Join(c.Dir, config.ClientFile)))))
	c.start("c5")
	c.awaitKept("c5", hasArchives(0))
}

// secondArchive starts an archiving mirror with a key of its own.
func secondArchive(t *testing.T, c cluster) *running {
	key, dir := keys.FromSeed[keys.Reader]([32]byte{7}), t.TempDir()
	c.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: key.Public().Bytes(), Role: plan.Reader, Name: "second"}}})
	for _, name := range []string{config.ClientFile, config.TrustFile, config.GenesisFile} {
		must.Pass(t, os.WriteFile(filepath.Join(dir, name), must.Get(os.ReadFile(filepath.Join(c.Dir, name))), 0o600))
	}
	must.Pass(t, os.WriteFile(filepath.Join(dir, config.KeyFile), config.KeyText(key), 0o600))
	other := start(t, dir, true)
	other.await(1, false)
	other.awaitGaps(0)
	return other
}

func TestAnArchiveMendsItsOldestViewFromAnother(t *testing.T) {
	t.Parallel()
	t.Run("trimmed", func(t *testing.T) { mendFromAnother(t, "[0-9]*") })
	t.Run("new", func(t *testing.T) { mendFromAnother(t, "*") }) // With no name, it inherits a gap before that view.
}

// mendFromAnother begins an archive again, without the files that match a pattern.
func mendFromAnother(t *testing.T, deleted string) {
	t.Parallel()
	c, m := archivedCluster(t)
	other := secondArchive(t, c)
	oldest := must.Get(c.Client.Version(t.Context())).Version
	c.AwaitSaved()
	for _, each := range []*running{other, m} {
		each.await(oldest+1, false)
		each.awaitGaps(0)
	}
	m.stop()
	view := m.beginAt(oldest, deleted)
	must.Pass(t, ruin(view))
	m.start()
	for _, version := range []uint64{oldest, oldest + 1} {
		c.Until(func() error {
			_, damage := snapshot.Load(vfs.OS{}, view)
			_, _, err := m.Link(t.Context(), "w1", "1", client.At(version))
			return errors.Join(damage, err)
		})
	}
}

// beginAt leaves a stopped mirror's archive with a view of one version, and one of the next with no blocks between. It returns the first.
func (m *running) beginAt(version uint64, deleted string) string {
	dir, lineage := filepath.Join(m.dir, config.ArchiveFolder), must.Get(config.ReadTrust(filepath.Join(m.dir, config.TrustFile)))
	whole, _, err := archive.Open(vfs.OS{}, dir, lineage, archive.DefaultStretch)
	must.Pass(m.t, err)
	first, next := must.Get(whole.At(m.t.Context(), version)), must.Get(whole.At(m.t.Context(), version+1))
	must.Pass(m.t, whole.Close())
	for _, path := range must.Get(filepath.Glob(filepath.Join(dir, deleted))) {
		must.Pass(m.t, os.Remove(path))
	}
	trimmed, _, err := archive.Open(vfs.OS{}, dir, lineage, archive.DefaultStretch)
	must.Pass(m.t, err)
	trimmed.Leap(first, lineage)
	trimmed.Leap(next, lineage)
	must.Pass(m.t, trimmed.Close())
	return must.Get(filepath.Glob(filepath.Join(dir, "*.view")))[0]
}

func TestAnArchiveFillsItsGapFromAnother(t *testing.T) {
	t.Parallel()
	c, m := archivedCluster(t)
	other := secondArchive(t, c)

	m.stop()
	c.AwaitSaved()
	other.await(must.Get(c.Client.Version(t.Context())).Version, false)
	other.stop()
	c.forgetful = true
	c.restartAll()
	for _, name := range c.Names {
		c.newDisk(name)
	}
	c.forgetful = false
	c.restartAll()
	m.start()
	m.await(1, false)
	m.awaitGaps(1)
	first := must.Get(m.PlanHistory(t.Context(), 0, 100)).Missing[0].First

	other.start()
	c.Until(func() error {
		_, _, err := m.Link(t.Context(), "w1", "1", client.At(first))
		return err
	})
}
