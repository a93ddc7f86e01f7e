package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/controller"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/memory"
	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func controllerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "controller",
		Short:   "Run a controller until it is interrupted",
		Example: "  cairn controller --config cluster/c1/cairn.toml",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("config", config.ControllerFile, "the configuration `FILE` that cairnctl wrote")
	submit := cmd.Flags().String("submit", "", "also hand the signed change in `FILE` to the cluster, for when no reader's key is left, or the promised latency is too short for any write")
	openLog := program.LogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conf, err := config.LoadController(*path)
		if err != nil {
			return err
		}
		parts := controller.Standard()
		if *submit != "" {
			if parts.Change, err = readSigned(*submit); err != nil {
				return fmt.Errorf("%s: %w", *submit, err)
			}
		}
		log, closeLog := openLog()
		defer closeLog()
		cores.KeepSpareThreads()
		go memory.Tune(cmd.Context())
		return controller.Run(cmd.Context(), conf, parts, log.With("controller", conf.Name))
	}
	return cmd
}

// readSigned returns the change in a file that enough operators have signed.
func readSigned(path string) ([]byte, error) {
	raw, err := config.ReadFile(path, config.MaxGenesis)
	if err != nil {
		return nil, err
	}
	p, err := change.ParseProposal(raw)
	if err != nil {
		return nil, err
	}
	if err := p.CheckUnwithdrawn(); err != nil {
		return nil, err
	}
	return p.Change.Bytes(), p.Base.VerifyChange(p.Change.Bytes())
}
