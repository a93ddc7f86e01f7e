package result

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/delivery"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestAnExportedPathMustBeTheOneThatPacketsTake(t *testing.T) {
	const right = "name,path\nup,a b c\ndown,\nlate,a c\nlone,\n"
	for _, c := range []struct{ old, new, says string }{
		{"", "", ""},
		{"up,a b c", "up,a c", `up has "a c", and its packets take "a b c"`},
		{"up,a b c", "up,", `up has "", and`},
		{"down,", "down,a b", `down has "a b", and its packets take ""`},
		{"down,\n", "", "down is missing"},
		{"down,", "down,\nghost,a", "ghost is no service"},
		{"name,path", "name", "path"},
		{"down,", "down,\napp/maybe,a", ""},
		{"late,a c", "late,a b c", ""},
		{"lone,", "lone,dead", ""},
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{"c1": right, "c2": strings.Replace(right, c.old, c.new, 1), "c3": "a lie"} {
			must.Pass(t, os.Mkdir(filepath.Join(dir, name), 0o700))
			must.Pass(t, os.WriteFile(filepath.Join(dir, name, PathsFile), []byte(text), 0o600))
		}
		r := Result{Liars: []string{"c3"}, ending: ending{
			paths:    []delivery.Path{{Name: "up", Path: "a b c"}, {Name: "down"}, {Name: "late", Path: "a c"}, {Name: "lone"}},
			followed: []time.Duration{0, 0, time.Minute, 0},
			unsaved:  time.Minute, unknown: map[string]bool{"app/maybe": true}, unheard: map[string]bool{"dead": true},
		}}
		compared, said := r.CheckPaths(dir), strings.Join(r.Violations, "\n")
		if compared < 4 || (said == "") != (c.says == "") || !strings.Contains(said, c.says) || len(r.Violations) > 1 {
			t.Errorf("with %q for %q, %d rows are compared, and the violations are %q", c.new, c.old, compared, said)
		}
	}
}
