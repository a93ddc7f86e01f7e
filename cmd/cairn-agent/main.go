// Command cairn-agent speaks for one Open vSwitch bridge or Linux router.
package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/agent/linux"
	"github.com/cairn-sdn/cairn/agent/ovs"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/program"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

func main() { program.Main(command()) }

func command() *cobra.Command {
	cmd := &cobra.Command{
		Use:           "cairn-agent",
		Short:         "Report an Open vSwitch bridge or a Linux router to Cairn, and give a bridge the rules that the controllers agree on",
		Example:       "  cairn-agent --config /etc/cairn/agent.toml --report-only",
		Version:       program.Version(),
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	path := cmd.PersistentFlags().String("config", config.AgentFile, "the configuration `FILE` that cairnctl wrote")
	reportOnly := cmd.Flags().Bool("report-only", false, "report ports and flows, and install no rules")
	openLog := program.LogFlags(cmd)
	cmd.AddCommand(portCommand(path), handOverCommand(path), moveCommand(path))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conf, err := config.LoadAgent(*path)
		if err != nil {
			return err
		}
		unlock, err := lockKey(conf.KeyPath, conf.Key)
		if err != nil {
			return fmt.Errorf("%s: %w", conf.KeyPath, err)
		}
		defer unlock()
		log, closeLog := openLog()
		defer closeLog()
		c := ovs.Config{
			Agent: agent.Config{
				Key: conf.Key, Trust: conf.Lineage, KeepAlive: conf.KeepAlive,
				SaveTrust: func(trust *agent.Trust) error { return config.SaveTrust(conf.Trust, trust) },
			},
			Filter: ovs.Filter(conf.Filter), BFD: conf.BFD, State: conf.State,
			Socket: conf.Socket, Database: conf.Database, ReportOnly: conf.ReportOnly || *reportOnly || conf.Router, Log: log.With("switch", conf.Name),
		}
		if conf.TCPOnly {
			c.Agent.Dial = transport.TCP{}.DialNarrow
		}
		if conf.Metrics != "" {
			if c.Metrics, err = new(net.ListenConfig).Listen(cmd.Context(), "tcp", conf.Metrics); err != nil {
				return fmt.Errorf("metrics: %w", err)
			}
			defer c.Metrics.Close()
		}
		c.Log.Info("starting", "version", cmd.Version, "report_only", c.ReportOnly, "tcp_only", c.Agent.Dial != nil)
		if conf.Router {
			return linux.Run(cmd.Context(), linux.Config{Agent: c.Agent, Interfaces: conf.Interfaces, Log: c.Log})
		}
		return ovs.Run(cmd.Context(), c)
	}
	return cmd
}
