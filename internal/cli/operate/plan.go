package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/rescue/signlog"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

type presentPlan struct {
	Version uint64 `json:"version"`
	Stale   bool   `json:"stale"`
	AgeMS   int64  `json:"age_ms"`
	summary
}

func (r presentPlan) print(line printer) {
	line("%s", lookup.Tag(r.Version, r.Stale, time.Duration(r.AgeMS)*time.Millisecond))
	r.summary.print(line)
}

func (connect Connect) show() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show the certified plan's controllers, keys, policies and drains", Args: cobra.NoArgs}
	show := reporting(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		p, asOf, err := cluster.Plan(cmd.Context())
		if err != nil {
			return err
		}
		return show(presentPlan{asOf.Version, asOf.Stale, asOf.Age.Milliseconds(), summarize(p, asOf.Time)})
	}
	return cmd
}

// warnIfStale is for a command whose output rests on the plan, and has no tag of its own.
func warnIfStale(cmd *cobra.Command, asOf client.AsOf) {
	if asOf.Stale {
		cmd.PrintErrf("warning: version %d is stale, so there may be a newer plan\n", asOf.Version)
	}
}

// outset is what a change starts from.
type outset struct {
	plan *plan.Plan
	now  time.Time
	// age is how long ago now was, if the plan is stale.
	age time.Duration
	// study gives a change the state of the links, unless the network is not built yet. With a connection it also rehearses it.
	study func(*change.Proposal) error
	// desk is empty if there is no connection.
	desk desk.Folder
}

// starting gives cmd the flags --after and --backup, and returns the function that finds what to start from.
func (connect Connect) starting(cmd *cobra.Command) func() (outset, error) {
	after := cmd.Flags().String("after", "", "start from the plan that this change or founding plan `FILE` leads to, with no connection")
	backup := cmd.Flags().String("backup", "", "start from the plan in this backup `FILE`, with no connection")
	cmd.MarkFlagsMutuallyExclusive("after", "backup")
	return func() (outset, error) {
		if *backup != "" {
			return outsetIn(*backup)
		}
		if *after == "" {
			cluster, err := connect()
			if err != nil {
				return outset{}, err
			}
			defer cluster.Close()
			p, asOf, err := cluster.Plan(cmd.Context())
			warnIfStale(cmd, asOf)
			return outset{p, asOf.Time, asOf.Age, func(drafted *change.Proposal) error {
				cluster, err := connect()
				if err != nil {
					return err
				}
				defer cluster.Close()
				// A change that is drafted after this one may add the first service.
				if drafted.Cabling, err = liveCabling(cmd.Context(), cluster, p, true); err != nil {
					return err
				}
				return drafted.Rehearse(cmd.Context(), cluster.Tables)
			}, cluster.Desk}, err
		}
		d, err := readDocument(*after)
		if err != nil {
			return outset{}, err
		}
		return outset{d.result(), time.Now(), 0, func(drafted *change.Proposal) error {
			drafted.Cabling = d.cabling()
			return nil
		}, ""}, nil
	}
}

// outsetIn needs no trust in the backup: the cluster takes a change only if it was drafted from the true plan.
func outsetIn(path string) (outset, error) {
	held, err := snapshot.Load(vfs.OS{}, path)
	if err != nil {
		return outset{}, err
	}
	return outset{held.Head.View.Plan(), time.Now(), 0, func(*change.Proposal) error { return nil }, ""}, nil
}

// liveCabling reads the links, and the switches' conditions too if it is for services, which alone heed them.
func liveCabling(ctx context.Context, cluster Cluster, p *plan.Plan, forServices bool, options ...client.ReadOption) (*change.Cabling, error) {
	network, asOf, err := cluster.Network(ctx, options...)
	if err != nil {
		return nil, err
	}
	return cablingOf(ctx, cluster, p, network, asOf, forServices, options...)
}

func cablingOf(ctx context.Context, cluster Cluster, p *plan.Plan, network client.Network, asOf client.AsOf, forServices bool, options ...client.ReadOption) (*change.Cabling, error) {
	if !forServices && len(p.Grants()) == 0 {
		return change.CablingOf(p, network, nil, asOf), nil
	}
	var conditions map[string]client.Conditions
	if p.Rules() >= evidence.Rules4 { // No switch reports any before.
		var err error
		if conditions, _, err = cluster.AllConditions(ctx, options...); err != nil {
			return nil, err
		}
	}
	written, err := cluster.Written(ctx, p, options...)
	return change.CablingOf(p, network, conditions, asOf, written...), err
}

func (connect Connect) export() *cobra.Command {
	cmd := &cobra.Command{Use: "export DIR", Short: "Write the plan as a network folder, to edit for 'plan draft --network'", Args: cobra.ExactArgs(1)}
	start := connect.starting(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		for _, name := range []string{netfile.SwitchesFile, netfile.LinksFile, netfile.PoliciesFile, netfile.ServicesFile} {
			if path := filepath.Join(args[0], name); exists(path) {
				return fmt.Errorf("%s already exists; choose another folder", path)
			}
		}
		from, err := start()
		if err != nil {
			return err
		}
		n := from.plan.Network()
		if err := exportFolder(args[0], from.plan, n); err != nil {
			return err
		}
		return say(cmd, func(line printer) {
			line("Wrote %s: switches %d, links %d, policies %d, services %d.", args[0], len(n.Switches), len(n.Links), len(n.Policies), len(n.Services))
		})
	}
	return cmd
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func showReview(show func(report) error, d document, now time.Time) error {
	r, err := d.review(now)
	if err != nil {
		return err
	}
	return show(r)
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Show what a change or founding plan does and who has signed it, with no connection",
		Args:  cobra.ExactArgs(1),
	}
	show := reporting(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		d, err := readDocument(args[0])
		if err != nil {
			return err
		}
		return showReview(show, d, time.Now())
	}
	return cmd
}

func signCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sign FILE --key KEY",
		Short:   "Add an operator's signature to a change or founding plan, with no connection",
		Example: "  cairnctl plan check change\n  cairnctl plan sign change --key ana/key",
		Args:    cobra.ExactArgs(1),
	}
	keyPath, show := keyFlag(cmd, "the operator's private `KEY` file"), reporting(cmd)
	_ = cmd.MarkFlagRequired("key") // The flag exists.
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		key, err := config.ReadKey[keys.Operator](*keyPath)
		if err != nil {
			return err
		}
		d, err := readDocument(args[0])
		if err != nil {
			return err
		}
		if err := d.Sign(key); err != nil {
			return err
		}
		if c, ok := d.(changeDocument); ok && c.Next.Roster().Epoch != c.Base.Roster().Epoch {
			if err := signlog.NoteMembers(*keyPath, c.Next.Roster(), c.Change.Digest()); err != nil {
				return err
			}
		}
		if err := config.ReplaceFile(args[0], d.Bytes()); err != nil {
			return err
		}
		return showReview(show, d, time.Now())
	}
	return cmd
}

// outcome reports a certified change.
type outcome struct {
	Change      string        `json:"change"`
	Version     uint64        `json:"version"`
	Epoch       uint64        `json:"epoch"`
	Differences []change.Line `json:"differences"`
	// Joining names the controllers that the change adds.
	Joining     []string     `json:"joining,omitempty"`
	Enforcement *enforcement `json:"enforcement,omitempty"`
	// StillDrained has the other drains of the links that were undrained.
	StillDrained []string `json:"still_drained,omitempty"`
}

func outcomeOf(p *change.Proposal, asOf client.AsOf) outcome {
	o := outcome{Change: p.Change.Digest().String(), Version: asOf.Version, Epoch: p.Next.Roster().Epoch, Differences: change.Describe(p)}
	for _, c := range p.Next.Controllers()[len(p.Base.Controllers()):] {
		o.Joining = append(o.Joining, c.Name)
	}
	return o
}

func (o outcome) print(line printer) {
	for _, difference := range o.Differences {
		line("%v", difference)
	}
	line("Change %.16s is certified, as of version %d.", o.Change, o.Version)
	for _, drain := range o.StillDrained {
		line("Still drained: %s", drain)
	}
	if o.Enforcement != nil {
		o.Enforcement.print(line)
	}
	for _, name := range o.Joining {
		line("Copy this reader's trust file and the founding plan to the machine of %s, and run 'cairnctl join' there.", name)
	}
}

func (connect Connect) apply() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE...",
		Short: "Send a signed change to the cluster, and wait until it is certified",
		Long: `Apply takes one change. Name several files if the operators signed separate copies of it.
Applying a change again does no harm. If it puts services under a policy, apply waits up to 3 s more, and
says whether the switches have reported that it is in force.`,
		Args: cobra.MinimumNArgs(1),
	}
	write, show := connect.writing(cmd), reporting(cmd)
	leave := forcing(cmd, "apply it even if it now loses routes that the signers did not see, leaves too few controllers voting, promises a latency that they are too slow for, or finalizes an upgrade that mirrors or up to f controllers are not ready for")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		p, err := readProposal(args[0])
		if err != nil {
			return err
		}
		for _, path := range args[1:] {
			other, err := readProposal(path)
			if err != nil {
				return err
			}
			if err := p.Merge(other); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		return write(func(ctx context.Context, cluster *Connection) error {
			if own := cluster.Reader.Array(); p.Base.MayRead(own) && !p.Next.MayRead(own) {
				return errors.New("the change removes this reader's own key, so it could not see the result; " +
					"apply it as a reader that stays, adding the new key in an earlier change if need be")
			}
			var asOf client.AsOf
			err := leave.during(cluster.Desk.Objections("apply", p.Change.Digest().String()), func() (err error) {
				asOf, err = change.Apply(ctx, cluster, p, func(ctx context.Context, p *change.Proposal) error {
					return leave.overrule(judge(ctx, cluster, p, leave.force))
				}, func(_ context.Context, p *change.Proposal) error {
					_ = cluster.Desk.NoteSent(p.Change) // A full disk must not hold up a change. Its receipt then fails too, with a warning.
					return nil
				})
				return err
			})
			if errors.Is(err, plan.ErrSpent) {
				return fmt.Errorf("%w; if it is still wanted, draft it again", err)
			} else if err != nil {
				return err
			}
			cluster.certified(cmd, p)
			cluster.Desk.ForgetSent(p.Change.Follows)
			o := outcomeOf(p, asOf)
			o.Enforcement = awaitEnforcement(ctx, cluster, p.Base, p.Next)
			if err := show(o); err != nil {
				return err
			}
			return cmp.Or(outlastPromise(cmd, p), o.Enforcement.err())
		})
	}
	return cmd
}

// outlastPromise waits until a shorter promise binds every reader. A server that was cut off before the change goes by the longer one.
func outlastPromise(cmd *cobra.Command, p *change.Proposal) error {
	if left := p.Base.Head().Latency - p.Next.Head().Latency; left > 0 {
		cmd.PrintErrf("Waiting %v, until no server that missed the change can be fresh by the longer promise.\n", left)
		if !elapsed.Pause(cmd.Context(), left) {
			return cmd.Context().Err()
		}
	}
	return nil
}
