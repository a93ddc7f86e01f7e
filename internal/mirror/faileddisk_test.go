package mirror_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/must"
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
	must.Await(t, "it counts missing versions", func() bool {
		cluster.Certify()
		m.await(cluster.Head.Header.Version(), false)
		_, metrics := m.get("/metrics")
		return !strings.Contains(metrics, "\ncairn_mirror_missing_versions 0\n")
	})
	must.Pass(t, os.MkdirAll(dir, 0o700))
	must.Eventually(t, exists(config.TrustFile))
}
