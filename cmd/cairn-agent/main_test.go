package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

func run(ctx context.Context, args ...string) (string, error) {
	var out strings.Builder
	cmd := command()
	cmd.SetArgs(args)
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	err := cmd.ExecuteContext(ctx)
	return out.String(), err
}

func TestVersionAndMissingConfiguration(t *testing.T) {
	if out, err := run(t.Context(), "--version"); err != nil || !strings.HasPrefix(out, "cairn-agent version ") {
		t.Errorf("%q, %v", out, err)
	}
	if _, err := run(t.Context(), "--config", "absent.toml"); err == nil || !strings.Contains(err.Error(), "absent.toml") {
		t.Error(err)
	}
}

// Either agent would see the other's boot, and take the switch out of use until it had a new key.
func TestSecondAgentWithOneKeyFileDoesNotStart(t *testing.T) {
	dir := t.TempDir()
	network := &netfile.Network{Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Edge}}}
	must.Pass(t, install.Trial(dir, must.Get(bootstrap.New(network, bootstrap.Options{N: 4}))))
	path := filepath.Join(dir, "a.toml")
	must.Pass(t, os.WriteFile(path, fmt.Appendf(nil, "name = 'a'\nkey = %q\nsocket = 'absent'\ntcp_only = true\n", install.SwitchKeyPath(dir, "a")), 0o600))
	// An agent that is told to stop before it starts goes as far as any other, and then ends.
	stopped, stop := context.WithCancel(t.Context())
	stop()

	running, stop := context.WithCancel(t.Context())
	first, ended := command(), make(chan error)
	log, logged := io.Pipe()
	first.SetArgs([]string{"--config", path})
	first.SetErr(logged)
	go func() { ended <- first.ExecuteContext(running) }()
	must.Get(log.Read(make([]byte, 1)))
	go func() { _, _ = io.Copy(io.Discard, log) }()
	if out, err := run(stopped, "--config", path, "--report-only"); !errors.Is(err, errRunning) || out != "" {
		t.Errorf("the second agent gives %v\n%s", err, out)
	}
	stop()
	must.Pass(t, errors.Join(<-ended, logged.Close()))
	if out, err := run(stopped, "--config", path); err != nil || !strings.Contains(out, "starting") || !strings.Contains(out, "tcp_only=true") {
		t.Errorf("an agent that follows the first gives %v\n%s", err, out)
	}
}

func TestSpeaksForARealBridge(t *testing.T) {
	testbed.Require(t)
	bed, err := testbed.New(t.Context(), testbed.Options{Controllers: 4, Logs: t.TempDir(), Network: &netfile.Network{
		Switches: []netfile.Switch{{Name: "a", Region: "r", Role: netfile.Edge}, {Name: "b", Region: "r", Role: netfile.Edge}},
		Links:    []netfile.Link{{A: "a", APort: "eth1", B: "b", BPort: "eth1", Cost: 3}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer bed.Close()
	dir := filepath.Dir(bed.ClientConfig)
	path := filepath.Join(dir, "a.toml")
	text := fmt.Appendf(nil, "name = 'a'\nkey = %q\nsocket = %q\n", install.SwitchKeyPath(dir, "a"), bed.Bridges["a"].Socket())
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}

	ctx, stop := context.WithCancel(t.Context())
	reported := make(chan error)
	go func() {
		err := testbed.Until(ctx, func() error {
			sw, _, err := bed.Client.Switch(ctx, "a")
			if err == nil && (sw.Boot != 1 || sw.Seq == 0) {
				err = fmt.Errorf("the switch is %v", sw)
			}
			return err
		})
		stop()
		reported <- err
	}()
	log, err := run(ctx, "--config", path, "--report-only", "--log-json")
	if err = errors.Join(err, <-reported); err != nil || !strings.Contains(log, `"report_only":true`) {
		t.Errorf("%v\n%s", err, log)
	}
}
