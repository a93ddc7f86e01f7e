package read

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestPruneTakesAFileWithNoRowsOnlyByForce(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		dir := t.TempDir()
		key, rows := filepath.Join(dir, "key"), filepath.Join(dir, "services.csv")
		must.Pass(t, os.WriteFile(key, []byte(cluster.Grant("shop").Secret()), 0o600))
		cluster.SaveWrites()
		const header = "name,prefix,from,to\n"
		apply := "service apply " + rows + " --prune --key " + key
		must.Pass(t, os.WriteFile(rows, []byte(header+"web,10.0.0.0/8,w,e\n"), 0o600))
		want(t, cluster, apply, "created 1")
		for _, text := range []string{header, header + ",,,\n\n"} {
			must.Pass(t, os.WriteFile(rows, []byte(text), 0o600))
			for _, command := range []string{apply, apply + " --dry-run"} {
				if _, err := run(t, cluster, strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), "no rows") {
					t.Errorf("%q gave %v", text, err)
				}
			}
		}
		want(t, cluster, apply+" --force", "removed 1")
	})
}
