package gen

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// Command returns "cairn-lab gen".
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "gen PRESET DIR",
		Short:   "Generate a carrier's network and a storm to play on it",
		Long:    "Gen writes a network, its flows, route questions and a storm of events into DIR,\nreplacing those already there. The same preset and seed give the same files.\n\n" + presetTable(),
		Example: "  cairn-lab gen small net\n  cairn-lab gen meridian net --seed 7 --seconds 30 --bursts=false",
		Args:    cobra.ExactArgs(2),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) == 0 {
				return presetNames(), cobra.ShellCompDirectiveNoFileComp
			}
			return nil, cobra.ShellCompDirectiveFilterDirs
		},
	}
	flags := cmd.Flags()
	seed := flags.Uint64("seed", 1, "seed of every random choice")
	rate := flags.Int("rate", 0, "updates a second, bursts included (default: the preset's)")
	seconds := flags.Int("seconds", 0, "length of the storm (default: the preset's)")
	services := flags.Int("services", 0, "number of services (default: the preset's)")
	lines := flags.Int("lines", 0, "number of Ethernet lines, besides those services")
	bandwidth := flags.Bool("bandwidth", false, "give each service an uneven bandwidth, and the links capacities that fill a tenth of those in use")
	switches := flags.Int("switches", 0, "number of switches; links, flows and services change in proportion (default: the preset's)")
	bursts := flags.Bool("bursts", false, "a burst every 10 s; --bursts=false turns them off (default: the preset's)")
	spread := flags.Bool("spread", false, "deal updates evenly over the switches, about one per report (default: the preset's)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := Generate(args[0], *seed, Overrides{
			Rate:      ifGiven(cmd, "rate", rate),
			Seconds:   ifGiven(cmd, "seconds", seconds),
			Services:  ifGiven(cmd, "services", services),
			Lines:     lines,
			Bandwidth: *bandwidth,
			Switches:  ifGiven(cmd, "switches", switches),
			Bursts:    ifGiven(cmd, "bursts", bursts),
			Spread:    ifGiven(cmd, "spread", spread),
		})
		if err != nil {
			return err
		}
		if err := workload.Write(args[1], w); err != nil {
			return err
		}
		n := w.Network
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: %d switches, %d links, %d flows, %d policies, %d services, %d events\n",
			args[1], len(n.Switches), len(n.Links), len(w.Flows), len(n.Policies), len(n.Services), len(w.Events))
		return err
	}
	return cmd
}

func ifGiven[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

func presetTable() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "  PRESET\tSWITCHES\tLINKS\tFLOWS\tRATE\tSECONDS\tWHAT")
	for _, p := range Presets {
		_, _ = fmt.Fprintf(table, "  %s\t%d\t%d\t%d\t%d\t%d\t%s\n", p.Name, p.Switches, p.Links, p.Flows, p.Rate, p.Seconds, p.About)
	}
	_ = table.Flush() // a strings.Builder cannot fail
	return text.String()
}
