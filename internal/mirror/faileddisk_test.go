package mirror_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAMirrorCountsWhatItsFailedDiskMissesAndSetsUpTheNextOne(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	dir := filepath.Join(m.dir, config.ArchiveFolder)
	exists := func(name string) func() error {
		return func() error {
			_, err := os.Stat(filepath.Join(dir, name))
			return err
		}
	}
	must.Eventually(t, exists("name.inode"))
	must.Pass(t, os.Rename(dir, dir+".failed"))
	m.awaitMissing(cluster)
	must.Pass(t, os.MkdirAll(dir, 0o700))
	must.Eventually(t, exists(config.TrustFile))
}

// A folder stands in the place of the archive's trust file, and its open log can still grow.
func TestAnArchiveTakesNoBlockOfAnEpochThatItCannotSave(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	blocked := filepath.Join(m.dir, config.ArchiveFolder, config.TrustFile)
	must.Pass(t, errors.Join(os.Remove(blocked), os.Mkdir(blocked, 0o700)))
	last, _ := cluster.Remove(7)
	cluster.Publish(last)
	m.awaitMissing(cluster)
	must.Pass(t, os.Remove(blocked))
	m.awaitMetric("\ncairn_mirror_missing_versions 0\n")
	if epoch := must.Get(config.ReadTrust(blocked)).Roster().Epoch; epoch != 2 {
		t.Errorf("its trust file is of epoch %d", epoch)
	}
}

func TestAMirrorWithAnArchiveOutlastsTheFailureOfItsOwnTrustFile(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	blocked := filepath.Join(m.dir, config.TrustFile)
	must.Pass(t, errors.Join(os.Remove(blocked), os.Mkdir(blocked, 0o700)))
	m.enterEpoch2(cluster)
	must.Pass(t, os.Remove(blocked))
	awaitEpoch2(t, blocked)
}

func TestAnArchiveOpensAfterItsTrustFilesWerePutBackAnEpoch(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	own, archived := filepath.Join(m.dir, config.TrustFile), filepath.Join(m.dir, config.ArchiveFolder, config.TrustFile)
	founding := must.Get(config.ReadTrust(own))
	m.enterEpoch2(cluster)
	must.Pass(t, errors.Join(config.SaveTrust(own, founding), config.SaveTrust(archived, founding)))
	cluster.Certify()
	awaitEpoch2(t, archived)
	m.stop()
	m.start()
	m.await(cluster.Head.Header.Version(), false)
	awaitEpoch2(t, own)
}

func TestAMirrorStartsFromTrustFilesThatAreOlderThanItsArchive(t *testing.T) {
	for name, leapt := range map[string]bool{"the controllers tell": false, "its view tells": true} {
		t.Run(name, func(t *testing.T) {
			cluster := sample(t)
			m := follow(t, cluster, true)
			own, archived := filepath.Join(m.dir, config.TrustFile), filepath.Join(m.dir, config.ArchiveFolder, config.TrustFile)
			founding := must.Get(config.ReadTrust(own))
			if m.enterEpoch2(cluster); leapt { // The view that it then writes has the rosters, so it needs no controller.
				m.stop()
				cluster.UnseenPortDown("hub", "1")
				cluster.Certify()
				m.start()
				m.await(cluster.Head.Header.Version(), false)
				for _, s := range cluster.Servers {
					s.Stop()
				}
			}
			m.stop()
			must.Pass(t, errors.Join(config.SaveTrust(own, founding), config.SaveTrust(archived, founding)))
			m.start()
			awaitEpoch2(t, archived)
			awaitEpoch2(t, own)
			m.await(cluster.Head.Header.Version(), leapt)
			must.Eventually(t, func() error {
				_, err := m.History(t.Context(), "w", "1", 0, 10)
				return err
			})
		})
	}
}

// enterEpoch2 returns once the archive has written blocks of that epoch.
func (m *running) enterEpoch2(cluster *standin.Cluster) {
	last, _ := cluster.Remove(7)
	cluster.Publish(last)
	for range 2 { // The first growth may be of earlier blocks.
		before := m.logged()
		must.Await(m.t, "the archive grows", func() bool {
			cluster.Certify()
			m.await(cluster.Head.Header.Version(), false)
			return m.logged() > before
		})
	}
}

func (m *running) logged() (bytes int64) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(m.dir, config.ArchiveFolder, "*.log"))) {
		bytes += must.Get(os.Stat(path)).Size()
	}
	return bytes
}

func awaitEpoch2(t *testing.T, trust string) {
	must.Await(t, trust+" gets the new roster", func() bool {
		saved, err := config.ReadTrust(trust)
		return err == nil && saved.Roster().Epoch == 2
	})
}

func TestAnArchiveWaitsForItsVolumeToBeMountedAgain(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	point := filepath.Join(t.TempDir(), "volume")
	lead := func(to string) {
		must.Pass(t, errors.Join(os.Symlink(to, point+".new"), os.Rename(point+".new", point)))
	}
	var mounted string
	m.opened = func(opened *mirror.Mirror) {
		if mounted = opened.Volume(); !strings.HasPrefix(must.Get(filepath.EvalSymlinks(m.dir)), mounted) {
			t.Fatalf("it takes %q for the volume of %s", mounted, m.dir)
		}
		lead(t.TempDir())
		opened.MountAt(point)
	}
	files := func() []string { return must.Get(filepath.Glob(filepath.Join(m.dir, config.ArchiveFolder, "*.log"))) }
	before := files()
	m.start()
	if m.awaitMissing(cluster); !slices.Equal(files(), before) {
		t.Errorf("on a bare mount point it went from %v to %v", before, files())
	}
	lead(mounted)
	m.awaitMetric("\ncairn_mirror_missing_versions 0\n")
	m.mustReadAll(cluster.Head.Header.Version())
}

func TestAMirrorDoesNotStartOnItsArchivesBareMountPoint(t *testing.T) {
	cluster := sample(t)
	conf := must.Get(config.LoadMirror(cluster.Config))
	conf.Listen, conf.Archive = "127.0.0.1:0", true
	must.Pass(t, os.Mkdir(conf.DataDir, 0o700))
	note := must.Get(mirror.NoteVolume(conf, conf.DataDir))
	if _, err := mirror.Open(conf, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), note) {
		t.Fatalf("it starts with %v", err)
	}
	if written := must.Get(os.ReadDir(conf.DataDir)); len(written) > 0 {
		t.Errorf("it wrote %v", written)
	}
	must.Get(mirror.NoteVolume(conf, "/proc")) // Something is mounted there.
	follow(t, cluster, true)
}

func TestAnArchiveKeepsAskingForItsGapOnAnEmptyDisk(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	m.stop()
	gap := []chain.Step{cluster.UnseenPortDown("hub", "1"), cluster.Commit()}
	cluster.Certify()
	var run *mirror.Mirror
	m.opened = func(opened *mirror.Mirror) { run = opened }
	m.start()
	must.Await(t, "it claims a gap", func() bool { return len(run.Claimed().GetGaps()) > 0 })

	dir := filepath.Join(m.dir, config.ArchiveFolder)
	must.Pass(t, errors.Join(os.Rename(dir, dir+".failed"), os.Mkdir(dir, 0o700)))
	must.Await(t, "it claims a version on the new disk", func() bool {
		cluster.Certify()
		claim := run.Claimed()
		if len(claim.Gaps) == 0 || claim.Gaps[0].After != 1 {
			t.Fatalf("it gave up its gap, and claims %v", claim)
		}
		_, err := os.Stat(filepath.Join(dir, "name.inode"))
		return err == nil && claim.Height > 4
	})
	keepOnDisk(t, cluster, true, gap...)
	must.Await(t, "it has the gap's report", func() bool {
		h, err := m.History(t.Context(), "hub", "1", 0, 10)
		return err == nil && len(h.Events) == 1 && h.Events[0].Version == 2
	})
}

func (m *running) awaitMissing(cluster *standin.Cluster) {
	must.Await(m.t, "it counts missing versions", func() bool {
		cluster.Certify()
		m.await(cluster.Head.Header.Version(), false)
		_, metrics := m.get("/metrics")
		return !strings.Contains(metrics, "\ncairn_mirror_missing_versions 0\n")
	})
}

func TestAMirrorWithNoArchiveOutlastsTheFailureOfItsTrustFile(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	blocked := filepath.Join(m.dir, config.TrustFile)
	must.Pass(t, errors.Join(os.Remove(blocked), os.Mkdir(blocked, 0o700)))
	last, _ := cluster.Remove(7)
	cluster.Publish(last)
	cluster.Certify()
	m.await(cluster.Head.Header.Version(), false)
	must.Pass(t, os.Remove(blocked))
	awaitEpoch2(t, blocked)
}
