package main

import (
	"github.com/spf13/cobra"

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
	openLog := program.LogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conf, err := config.LoadController(*path)
		if err != nil {
			return err
		}
		log, closeLog := openLog()
		defer closeLog()
		cores.KeepSpareThreads()
		go memory.Tune(cmd.Context())
		return controller.Run(cmd.Context(), conf, controller.Standard(), log.With("controller", conf.Name))
	}
	return cmd
}
