package cli_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/cli"
)

func TestExitStatusAndMessages(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(cli.ConfigVariable, "from-environment.toml")
	for _, test := range []struct {
		args           string
		status         int
		stdout, stderr string
	}{
		{"", cli.OK, "Changing the plan:", ""},
		{"completion bash", cli.OK, "__start_cairnctl", ""},
		{"__complete keygen ", cli.OK, "oncall\n", ""},
		{"nonsense", cli.Misused, "", `unknown command "nonsense"`},
		{"plan nonsense", cli.Misused, "", "See 'cairnctl plan --help'"},
		{"init net", cli.Misused, "", "usage: cairnctl init NETWORK DIR"},
		{"plan sign file", cli.Misused, "", `"key" not set`},
		{"plan show", cli.Failed, "", "from-environment.toml"},
		{"--config from-flag.toml plan show", cli.Failed, "", "from-flag.toml"},
	} {
		var stdout, stderr strings.Builder
		var args []string
		if test.args != "" {
			args = strings.Split(test.args, " ")
		}
		status := cli.Run(t.Context(), args, strings.NewReader(""), &stdout, &stderr)
		if status != test.status || !strings.Contains(stdout.String(), test.stdout) || !strings.Contains(stderr.String(), test.stderr) {
			t.Errorf("%q: status %d\nstdout: %.300s\nstderr: %s", test.args, status, &stdout, &stderr)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestACommandWhoseOutputIsLostFails(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, args := range []string{"--help", "--version", "completion bash", "keygen operator ada ada"} {
		var stderr strings.Builder
		if status := cli.Run(t.Context(), strings.Fields(args), strings.NewReader(""), fullDisk{}, &stderr); status != cli.Failed || strings.Count(stderr.String(), "no space") != 1 {
			t.Errorf("%q: status %d: %s", args, status, &stderr)
		}
	}
}
