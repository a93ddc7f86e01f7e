package main

import (
	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/mirror"
	"github.com/cairn-sdn/cairn/internal/process/memory"
	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func mirrorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "mirror",
		Short:   "Follow a cluster, and serve its view and the console over plain HTTP",
		Example: "  cairn mirror --config cluster/mirror.toml",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("config", config.MirrorFile, "the configuration `FILE` that cairnctl wrote")
	listen := cmd.Flags().String("listen", "", "serve at this `ADDRESS` instead of the configuration's")
	retire := cmd.Flags().Bool("retire", false, "tell the controllers to keep no more blocks for this key's archive, and exit")
	openLog := program.LogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conf, err := config.LoadMirror(*path)
		if err != nil {
			return err
		}
		if *retire {
			return mirror.Retire(cmd.Context(), conf)
		}
		if *listen != "" {
			conf.Listen = *listen
		}
		log, closeLog := openLog()
		defer closeLog()
		go memory.Tune(cmd.Context())
		m, err := mirror.Open(conf, log)
		if err != nil {
			return err
		}
		return m.Run(cmd.Context())
	}
	return cmd
}
