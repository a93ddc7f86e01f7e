package operate

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/card"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func keygenCommand() *cobra.Command {
	var at string
	makers := map[string]func(dir, name string) error{
		"operator": install.NewOperator, "oncall": install.NewOnCall, "reader": install.NewReader, "switch": install.NewSwitch,
		"application": install.NewApplication,
		"controller": func(dir, name string) error {
			c, err := parsePlace(name, at)
			if err == nil {
				_, err = install.NewController(dir, c)
			}
			return err
		},
	}
	roles := slices.Sorted(maps.Keys(makers))
	cmd := &cobra.Command{
		Use:   "keygen ROLE NAME DIR",
		Short: "Make a key on the machine that will use it",
		Long: `Keygen makes DIR/key, which never leaves this machine, and the card DIR/NAME.pub, which
goes to the operators. A controller, reader or switch also gets its configuration.
An application gets a reader's key, and DIR/application.key to sign its writes.
ROLE is application, controller, oncall, operator, reader or switch.`,
		Example: "  cairnctl keygen operator ana ana\n  cairnctl keygen controller c1 /var/lib/cairn --at dc1=10.0.1.11",
		Args: cobra.MatchAll(cobra.ExactArgs(3), func(_ *cobra.Command, args []string) error {
			if makers[args[0]] == nil {
				return fmt.Errorf("the role %q is not one of %v", args[0], roles)
			}
			if (args[0] == "controller") != (at != "") {
				return errors.New("a controller, and only a controller, needs --at " + placeSyntax)
			}
			return nil
		}),
		ValidArgsFunction: func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(args) == 0 {
				return roles, cobra.ShellCompDirectiveNoFileComp
			}
			return nil, cobra.ShellCompDirectiveFilterDirs
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			name, dir := args[1], args[2]
			if err := makers[args[0]](dir, name); err != nil {
				return err
			}
			return say(cmd, func(line printer) {
				if args[0] == "application" {
					line("Made %s, which signs the application's writes.", filepath.Join(dir, install.ApplicationKeyFile))
				}
				line("Made %s. Keep it here, and send the operators %s.", filepath.Join(dir, config.KeyFile), install.CardPath(dir, name))
			})
		},
	}
	cmd.Flags().StringVar(&at, "at", "", "a controller's `"+placeSyntax+"`; it listens on PORT (default 7400) and the next two")
	return cmd
}

type founding struct {
	bootstrap.Options
	places, cards []string
}

func initCommand() *cobra.Command {
	var f founding
	var leave *consent
	cmd := &cobra.Command{
		Use:   "init NETWORK DIR",
		Short: "Found a cluster for a network folder",
		Long: `With --keys, init reads only public keys (see keygen) and writes DIR/plan, for the operators
to sign, and DIR/trust. Without, it makes every key here and writes a whole cluster that is
ready to start, which suits a trial: whoever holds DIR can speak for everyone.`,
		Example: "  cairnctl init net trial\n  cairnctl init net founding --keys cards",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			network, err := readNetwork(cmd, args[0])
			if err != nil {
				return err
			}
			if err := change.CheckUnrevoked(network); err != nil {
				return err
			}
			none := new(netfile.Network)
			if err := leave.overrule(change.Together(change.CheckNames(none, network), change.CheckColumns(network))); err != nil {
				return err
			}
			if raised := change.CheckFloors(none, network); raised != nil {
				cmd.PrintErrf("Note: %v.\n", raised)
			}
			write := f.trial
			if len(f.cards) > 0 {
				write = f.fromCards
			}
			p, next, err := write(network, args[1])
			if err != nil {
				return err
			}
			return say(cmd, func(line printer) {
				summarize(p, time.Time{}).print(line)
				if loops := len(network.Links) - p.NumLinks(); loops > 0 {
					line("Links left out because they join a switch to itself: %d.", loops)
				}
				line("%s", next)
			})
		},
	}
	leave = forcing(cmd, "found it even if a region looks mistyped, a port is named like 12.0, or a column of the services or policies is not read")
	flags := cmd.Flags()
	flags.StringArrayVar(&f.cards, "keys", nil, "a card, or a folder of cards, at `PATH` (may be repeated)")
	flags.IntVar(&f.N, "controllers", 7, "how many controllers, from 4 to 31, to put on this machine")
	flags.StringArrayVar(&f.places, "at", nil, "the next controller's `"+placeSyntax+"` (repeat it for each)")
	flags.IntVar(&f.Operators, "operators", 3, "how many operator keys to make")
	flags.IntVar(&f.Threshold, "threshold", 0, "how many operators must sign a change (default a majority)")
	flags.DurationVar(&f.Latency, "latency", plan.DefaultLatency, "the promised 99th percentile of commits, from 50ms to 1m; it scales the timers and queues")
	flags.IntVar(&f.Rate, "rate", plan.DefaultRate, "the updates a second up to which the promise holds")
	roundTripFlag(flags, &f.RoundTrip)
	cmd.MarkFlagsMutuallyExclusive("keys", "controllers", "at")
	cmd.MarkFlagsMutuallyExclusive("keys", "operators")
	return cmd
}

func (f *founding) trial(network *netfile.Network, dir string) (p *plan.Plan, next string, err error) {
	for i, place := range f.places {
		c, err := parsePlace(fmt.Sprint("c", i+1), place)
		if err != nil {
			return nil, "", err
		}
		f.Controllers = append(f.Controllers, c)
	}
	if f.N == 0 || f.Operators == 0 {
		return nil, "", errors.New("a cluster needs controllers and operators")
	}
	c, err := bootstrap.New(network, f.Options)
	if err != nil {
		return nil, "", err
	}
	return c.Plan, fmt.Sprintf("Wrote %s, which holds every private key. Each controller starts from its own folder there.", dir), install.Trial(dir, c)
}

func (f *founding) fromCards(network *netfile.Network, dir string) (p *plan.Plan, next string, err error) {
	spec := bootstrap.Spec{Network: network, Threshold: f.Threshold, Latency: f.Latency, Rate: f.Rate, RoundTrip: f.RoundTrip, Founded: time.Now()}
	_, _ = rand.Read(spec.Nonce[:]) // It never fails.
	if spec.Keys, err = card.Read(f.cards...); err != nil {
		return nil, "", err
	}
	g, err := bootstrap.Draft(spec)
	if err != nil {
		return nil, "", err
	}
	return g.Plan, fmt.Sprintf("Wrote %s and %s. Next, %d of the operators sign the plan with 'cairnctl plan sign'.",
		filepath.Join(dir, config.GenesisFile), filepath.Join(dir, config.TrustFile), g.Plan.Roster().Threshold), install.Founding(dir, g)
}

func joinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "join DIR PLAN TRUST",
		Short: "Make a new controller's first data folder, on its own machine",
		Long: `Join completes a folder that 'keygen controller' made. PLAN is the signed founding plan, and
TRUST a trust file that lists this controller: the founding one, or any reader's after the
change that adds the controller has been applied. Join works once for each key.`,
		Example: "  cairnctl join /var/lib/cairn plan trust",
		Args:    cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			lineage, err := config.ReadTrust(args[2])
			if err != nil {
				return err
			}
			m, err := install.Join(args[0], args[1], lineage)
			if err != nil {
				return err
			}
			return say(cmd, func(line printer) {
				line("%s is a member of cluster %s, epoch %d.", m.Name, lineage.Cluster(), lineage.Roster().Epoch)
				line("Start it from %s.", filepath.Join(args[0], config.ControllerFile))
			})
		},
	}
}
