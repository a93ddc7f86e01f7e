// Package cli is the cairnctl program. Each group of commands is in a package of its own.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/importer"
	"github.com/cairn-sdn/cairn/internal/cli/operate"
	"github.com/cairn-sdn/cairn/internal/cli/read"
	"github.com/cairn-sdn/cairn/internal/cli/repair"
	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

// ConfigVariable names the environment variable that stands in for --config.
const ConfigVariable = "CAIRN_CONFIG"

// The exit statuses.
const (
	OK = iota
	Failed
	// Misused means that the command line was wrong, and nothing was tried.
	Misused
	// InDoubt means that an audit found no fault, but could not follow everything, or that a certified change is not yet in force.
	InDoubt
)

// Root returns the cairnctl command.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:           "cairnctl",
		Short:         "Found, change and read a Cairn cluster",
		Version:       program.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	flag := root.PersistentFlags().String("config", "", "a reader's configuration `FILE` (default $"+ConfigVariable+", or "+config.ClientFile+")")
	_ = root.MarkPersistentFlagFilename("config", "toml") // The flag exists.
	configPath := func() string { return cmp.Or(*flag, os.Getenv(ConfigVariable), config.ClientFile) }
	root.PersistentPostRun = func(cmd *cobra.Command, _ []string) { tellLost(cmd, configPath()) }
	mount := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, c := range commands {
			c.GroupID = id
			root.AddCommand(c)
		}
	}
	mount("setup", "Setting up:", refuseSecondValues(append(operate.Setup(), importer.Command()))...)
	mount("read", "Reading:", append(read.Commands(configPath), operate.Simulate(operate.Dial(configPath)))...)
	mount("change", "Changing the plan:", refuseSecondValues(operate.Commands(operate.Dial(configPath)))...)
	mount("repair", "Data folders:", refuseSecondValues(repair.Commands(configPath))...)
	return root
}

// Run runs cairnctl with the given arguments, and returns its exit status.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root, begun := Root(), false
	root.SetArgs(append([]string{}, args...)) // Nil would mean os.Args.
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		begun = err == nil
		return err
	}
	cmd, err := program.Execute(ctx, root)
	if err == nil {
		return OK
	}
	fmt.Fprintln(stderr, "cairnctl:", err)
	switch {
	case errors.Is(err, program.ErrOutput):
		return Failed
	case errors.Is(err, read.ErrInDoubt), errors.Is(err, operate.ErrNotInForce):
		return InDoubt
	case begun:
		return Failed
	}
	fmt.Fprintf(stderr, "usage: %s\nSee '%s --help'.\n", cmd.UseLine(), cmd.CommandPath())
	return Misused
}
