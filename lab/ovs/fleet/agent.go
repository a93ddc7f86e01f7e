package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/lab/ovs/netns"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
)

// running is an agent. One that is not in this process has a process.
type running struct {
	stop    func() error
	process *os.Process
}

func (f *Fleet) reports(sw string) bool { return slices.Contains(f.options.Reporting, sw) }

// SetReporting names the switches whose agents are to only report, from their next start.
func (f *Fleet) SetReporting(switches ...string) { f.options.Reporting = switches }

// StartAgent starts a switch's agent again after StopAgent.
func (f *Fleet) StartAgent(sw string) error {
	log, err := f.OpenLog("agent-" + sw)
	if err != nil {
		return err
	}
	if f.options.Program != "" {
		return f.startProgram(sw, log)
	}
	c := ovs.Config{
		Agent: f.AgentConfig(sw), Socket: f.Bridges[sw].Socket(), State: f.statePath(sw), ReportOnly: f.reports(sw), BFD: f.options.BFD, Metrics: f.options.Metrics[sw],
		Log: slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	f.agents[sw] = running{stop: testbed.Background(func(ctx context.Context) error { return ovs.Run(ctx, c) })}
	return nil
}

func (f *Fleet) statePath(sw string) string { return filepath.Join(f.Bridges[sw].Folder(), "state") }

func (f *Fleet) startProgram(sw string, log *os.File) error {
	path := filepath.Join(f.Bridges[sw].Folder(), config.AgentFile)
	text := fmt.Appendf(nil, "name = %q\nkey = %q\ntrust = %q\nsocket = %q\nstate = %q\nreport_only = %t\nkeep_alive_ms = %d\n",
		sw, install.SwitchKeyPath(f.Home(), sw), filepath.Join(f.Home(), "trust"), f.Bridges[sw].Socket(), f.statePath(sw), f.reports(sw), f.KeepAlive.Milliseconds())
	if f.options.BFD != 0 {
		text = fmt.Appendf(text, "bfd_ms = %d\n", max(f.options.BFD, 0).Milliseconds())
	}
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	cmd := exec.Command(f.options.Program, "--config", path)
	cmd.Stderr = log
	if err := netns.StartHere(cmd); err != nil {
		return err
	}
	f.agents[sw] = running{sync.OnceValue(func() error {
		_, _ = cmd.Process.Signal(syscall.SIGCONT), cmd.Process.Signal(syscall.SIGTERM) // It may have been killed.
		if err := cmd.Wait(); err != nil && cmd.ProcessState.Exited() {
			return fmt.Errorf("the agent of %s: %w", sw, err)
		}
		return nil
	}), cmd.Process}
	return nil
}

// StopAgent stops a switch's agent, as an interrupt would. It fails if the agent has.
func (f *Fleet) StopAgent(sw string) error { return f.agents[sw].stop() }

// Signal sends a signal to an agent that runs as Options.Program.
func (f *Fleet) Signal(sw string, signal syscall.Signal) error {
	return f.agents[sw].process.Signal(signal)
}
