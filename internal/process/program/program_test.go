package program_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const asServer = "CAIRN_TEST_AS_SERVER"

// As a server, the test logs more than a pipe holds, says on standard output that it lives, and fails.
func TestMain(m *testing.M) {
	if os.Getenv(asServer) == "" {
		os.Exit(m.Run())
	}
	cmd := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	openLog := program.LogFlags(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		log, closeLog := openLog()
		defer closeLog()
		for range 10_000 {
			log.Info(strings.Repeat("busy ", 100))
		}
		_, _ = os.Stdout.WriteString("alive")
		return errors.New("the disk has failed")
	}
	program.Main(cmd)
}

func TestAServerOutlivesTheReaderOfItsLog(t *testing.T) {
	for _, trouble := range []string{"stalled", "gone"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			r, w, err := os.Pipe()
			must.Pass(t, err)
			defer r.Close()
			defer w.Close()
			if trouble == "gone" {
				must.Pass(t, r.Close())
			}
			server := exec.CommandContext(t.Context(), os.Args[0])
			server.Env, server.Stderr = append(os.Environ(), asServer+"=1"), w
			if out, err := server.Output(); string(out) != "alive" || server.ProcessState.ExitCode() != 1 {
				t.Errorf("it said %q, and ended with %v", out, err)
			}
		})
	}
}
