package operate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
)

func (connect Connect) drain() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "drain {SWITCH [PORT] | --duct NAME} --key KEY",
		Short:   "Keep routes off a switch, the link at one of its ports, or a duct, for a time",
		Example: "  cairnctl drain core1 7 --dry-run\n  cairnctl drain core1 7 --for 4h --reason 'new optics' --key oncall/key\n  cairnctl drain --duct rhine-bridge --wait --key oncall/key",
	}
	length := cmd.Flags().Duration("for", 2*time.Hour, "how long the drain lasts, up to 720h; draining again extends it")
	reason := cmd.Flags().String("reason", "", "a line of `TEXT` for those who wonder why")
	leave := forcing(cmd, "drain even if services or other switches lose their routes, a longer drain is cut short, or the clocks disagree")
	wait := cmd.Flags().Bool("wait", false, "wait until no service crosses it, for up to --timeout more, and fail if one still does")
	draft := func(base *plan.Plan, now time.Time, lag time.Duration, at target) (*change.Proposal, error) {
		lasting := *length
		if lasting >= time.Second && lasting <= plan.MaxDrain { // Any other is refused.
			lasting = min(lasting+lag, plan.MaxDrain)
		}
		if at.duct != "" {
			return change.DrainDuct(base, now, at.duct, lasting, *reason)
		}
		return change.Drain(base, now, at.Port, lasting, *reason)
	}
	connect.onCall(cmd, draft, leave, wait, func(ctx context.Context, cluster Cluster, p *change.Proposal) error {
		return leave.overrule(gather(ctx, leave.force, func(ctx context.Context) error { return judgeDrain(ctx, cluster, p) }))
	})
	cmd.MarkFlagsMutuallyExclusive("wait", "dry-run")
	return cmd
}

func (connect Connect) undrain() *cobra.Command {
	cmd := &cobra.Command{Use: "undrain {SWITCH [PORT] | --duct NAME} --key KEY", Short: "End a drain before it expires"}
	leave := forcing(cmd, "end a link's drains for its ducts, or with --duct the links' own drains, if it has no others to end")
	var drafted time.Time
	var duct string
	draft := func(base *plan.Plan, now time.Time, _ time.Duration, at target) (*change.Proposal, error) {
		if drafted, duct = now, at.duct; duct != "" {
			return change.UndrainDuct(base, now, at.duct)
		}
		return change.Undrain(base, now, at.Port)
	}
	return connect.onCall(cmd, draft, leave, new(false), func(_ context.Context, _ Cluster, p *change.Proposal) error {
		return leave.overrule(change.CheckUndrain(p, drafted, duct))
	})
}

// target is a switch, a port or a duct.
type target struct {
	netfile.Port
	duct string
}

// notDrained reports an undrain that had nothing to do.
type notDrained struct {
	Differences []change.Line `json:"differences"`
}

func (notDrained) print(line printer) { line("It has no drain of its own to end.") }

// vetter may object to an on-call change before it is sent.
type vetter func(ctx context.Context, cluster Cluster, p *change.Proposal) error

func (connect Connect) onCall(cmd *cobra.Command, draft func(*plan.Plan, time.Time, time.Duration, target) (*change.Proposal, error), leave *consent, wait *bool, vet vetter) *cobra.Command {
	keyPath, write, show := keyFlag(cmd, "the on-call private `KEY` file"), connect.writing(cmd), reporting(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "show the effect on routes, and change nothing")
	cmd.MarkFlagsOneRequired("key", "dry-run")
	var target target
	cmd.Flags().StringVar(&target.duct, "duct", "", "every link in the duct of this `NAME`, in place of a switch")
	cmd.Args = cobra.MatchAll(cobra.MaximumNArgs(2), func(_ *cobra.Command, args []string) error {
		if (len(args) > 0) == cmd.Flags().Changed("duct") || len(args) == 0 && target.duct == "" {
			return errors.New("name either a switch, with or without a port, or a duct")
		}
		if len(args) == 2 && args[1] == "" {
			return errors.New("the port is empty; leave it out to mean the whole switch")
		}
		return nil
	})
	refusal := func(cluster *Connection, base *plan.Plan) desk.Objections {
		if target.duct != "" {
			return cluster.Desk.Objections(cmd.Name(), "duct", target.duct)
		}
		d, _ := change.Aim(base, target.Port) // The draft refuses a wrong one.
		return cluster.Desk.Objections(cmd.Name(), fmt.Sprint(d.Switch), d.Port)
	}
	var lag time.Duration
	preview := func(ctx context.Context, draft change.Drafter) error {
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		base, asOf, err := cluster.Plan(ctx)
		if err != nil {
			return err
		}
		warnIfStale(cmd, asOf)
		lag = lagOf(ctx, cluster, asOf)
		p, err := draft(base, asOf.Time)
		if err != nil {
			return err
		}
		if p.Cabling, err = liveCabling(ctx, cluster, base, len(p.Next.Services()) > 0); err != nil {
			return err
		}
		if err := p.Rehearse(ctx, cluster.Tables); err != nil {
			return err
		}
		if err := showReview(show, changeDocument{p}, asOf.Time); err != nil {
			return err
		}
		if err = leave.trying(refusal(cluster, base), func() error { return vet(ctx, cluster, p) }); change.IsObjection(err) {
			cmd.PrintErrf("It would be refused: %v.\n", err)
			return nil
		}
		return err
	}
	commit := func(whole context.Context, draft change.Drafter) error {
		key, err := config.ReadKey[keys.OnCall](*keyPath)
		if err != nil {
			return err
		}
		return write(func(ctx context.Context, cluster *Connection) error {
			base, present, err := change.Present(ctx, cluster)
			if err != nil {
				return err
			}
			if lag = lagOf(ctx, cluster, present); lag > 0 {
				cmd.PrintErrf("The clocks were put forward by %v during a drain. The cluster's time follows once no drain is left, and until then a drain may end that much late.\n", lag)
			}
			return leave.during(refusal(cluster, base), func() error {
				p, asOf, err := change.CommitOnCall(ctx, cluster, key, draft, func(ctx context.Context, p *change.Proposal) error { return vet(ctx, cluster, p) })
				if err != nil {
					return err
				}
				cluster.certified(cmd, p)
				if !*wait {
					o := outcomeOf(p, asOf)
					if begun, _ := p.Drains(); len(begun) == 0 { // The change has been parsed before.
						o.StillDrained = p.StillDrained(asOf.Time)
					}
					return show(o)
				}
				timeout, _ := cmd.Flags().GetDuration("timeout") // The flag exists.
				left, err := awaitLeaving(whole, cluster, p, timeout)
				return errors.Join(show(drained{outcomeOf(p, asOf), err == nil, left}), err)
			})
		})
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		run := commit
		if len(args) > 0 {
			target.Switch = args[0]
		}
		if len(args) == 2 {
			target.Name = args[1]
		}
		if *dryRun {
			run = preview
		}
		err := run(cmd.Context(), func(base *plan.Plan, now time.Time) (*change.Proposal, error) { return draft(base, now, lag, target) })
		if errors.Is(err, change.ErrEmpty) {
			return show(notDrained{[]change.Line{}})
		}
		return err
	}
	return cmd
}
