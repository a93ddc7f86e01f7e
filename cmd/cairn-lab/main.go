// Command cairn-lab generates networks, and runs demos and drills of Cairn on real processes.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/lab/bench/timing"
	"github.com/cairn-sdn/cairn/lab/check"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill"
	"github.com/cairn-sdn/cairn/lab/ovs"
	"github.com/cairn-sdn/cairn/lab/sim"
	"github.com/cairn-sdn/cairn/lab/workload/gen"
)

// exitStatus tells a drill that was safe from other failures.
func exitStatus(err error) int {
	switch {
	case errors.Is(err, ovs.ErrNotJudged), errors.Is(err, result.ErrNotJudged):
		return 3
	case errors.Is(err, result.ErrBroken):
		return 4
	}
	return 1
}

func root() *cobra.Command {
	cmd := &cobra.Command{
		Use:           "cairn-lab",
		Short:         "Try Cairn on simulated networks, with storms, faults and lying controllers",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	cmd.AddCommand(gen.Command(), ovs.Command(), check.Command(), sim.Command(), timing.Command())
	cmd.AddCommand(drill.Commands()...)
	return cmd
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second interrupt ends the lab at once, and its children follow.
	context.AfterFunc(ctx, stop)
	lab, begun := root(), false
	lab.PersistentPreRun = func(*cobra.Command, []string) { begun = true }
	if cmd, err := program.Execute(ctx, lab); err != nil {
		if !begun { // Usage is for mistakes in the command line.
			fmt.Fprintln(os.Stderr, cmd.UsageString())
		}
		fmt.Fprintln(os.Stderr, "cairn-lab:", err)
		os.Exit(exitStatus(err))
	}
}
