package deploy_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestVersionsSortByReleaseAndCommitWhereverTheSourceCameFrom(t *testing.T) {
	for _, tool := range []string{"git", "dpkg"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	dir := t.TempDir()
	must.Pass(t, errors.Join(os.Mkdir(filepath.Join(dir, "deploy"), 0o700),
		os.WriteFile(filepath.Join(dir, "deploy/version"), must.Get(os.ReadFile("version")), 0o600),
		os.WriteFile(filepath.Join(dir, ".gitattributes"), must.Get(os.ReadFile("../.gitattributes")), 0o600)))
	run := func(script string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
		cmd.Dir, cmd.Env = dir, []string{"PATH=" + os.Getenv("PATH")}
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", script, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	commit := func(date string) string {
		return run("git add .; GIT_COMMITTER_DATE=" + date + "T00:00:00Z git -c user.name=test -c user.email=test@example.org commit -q --allow-empty -m test; sh deploy/version")
	}
	if strings.Contains(run("sh deploy/version"), "+") {
		t.Skip("this source is itself an archive, so its commit is filled in")
	}
	bare := run("sh deploy/version; git init -q -b main")
	first, second := commit("2027-01-01"), commit("2027-01-02")
	if archived := run("mkdir tarball; git archive HEAD | tar -xC tarball; sh tarball/deploy/version"); archived != second {
		t.Errorf("the checkout is %s, and its archive %s", second, archived)
	}
	rising := []string{"0.0.0~20270109212321-8aac1b5f52dc", "0.0.0", bare, first, second} // The seventh release had the first two.
	for i := range len(rising) - 1 {
		run("dpkg --compare-versions " + rising[i] + " lt " + rising[i+1])
	}
}
