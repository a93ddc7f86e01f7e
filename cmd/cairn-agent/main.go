// Command cairn-agent speaks for one Open vSwitch bridge.
package main

import (
	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func main() { program.Main(command()) }

func command() *cobra.Command {
	cmd := &cobra.Command{
		Use:           "cairn-agent",
		Short:         "Report an Open vSwitch bridge to Cairn, and install the rules that its controllers agree on",
		Example:       "  cairn-agent --config /etc/cairn/agent.toml --report-only",
		Version:       program.Version(),
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	path := cmd.Flags().String("config", config.AgentFile, "the configuration `FILE` that cairnctl wrote")
	reportOnly := cmd.Flags().Bool("report-only", false, "report ports and flows, and install no rules")
	openLog := program.LogFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conf, err := config.LoadAgent(*path)
		if err != nil {
			return err
		}
		log, closeLog := openLog()
		defer closeLog()
		c := ovs.Config{
			Agent: agent.Config{
				Key: conf.Key, Trust: conf.Lineage, KeepAlive: conf.KeepAlive,
				SaveTrust: func(trust *agent.Trust) error { return config.SaveTrust(conf.Trust, trust) },
			},
			Filter: ovs.Filter(conf.Filter),
			Socket: conf.Socket, Database: conf.Database, ReportOnly: conf.ReportOnly || *reportOnly, Log: log.With("switch", conf.Name),
		}
		c.Log.Info("starting", "version", cmd.Version, "report_only", c.ReportOnly)
		return ovs.Run(cmd.Context(), c)
	}
	return cmd
}
