package operate

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
)

func (connect Connect) upgrade() *cobra.Command {
	group := &cobra.Command{
		Use:   "upgrade",
		Short: "See who runs which release, end an upgrade, or prepare the switches' moves",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(connect.upgradeStatus(), connect.finalize(), connect.upgradeSwitches())
	return group
}

func readinessOf(ctx context.Context, cluster Cluster, rules evidence.Rules) (change.Readiness, error) {
	members, sum, err := healthOf(ctx, cluster)
	return change.ReadinessOf(members, sum, cluster.Membership().F, rules), err
}

type upgradeReport struct {
	Version uint64 `json:"version"`
	Stale   bool   `json:"stale"`
	AgeMS   int64  `json:"age_ms"`
	// Rules are those in force, and Latest those that everyone is judged by.
	Rules     evidence.Rules `json:"rules"`
	Latest    evidence.Rules `json:"latest_rules"`
	Finalized bool           `json:"finalized"`
	Ready     bool           `json:"ready"`
	change.Readiness
}

func (r upgradeReport) print(line printer) {
	line("%s", lookup.Tag(r.Version, r.Stale, time.Duration(r.AgeMS)*time.Millisecond))
	if r.Finalized {
		line("The cluster is under rules version %d. There is nothing to finalize.", r.Rules)
	} else if line("The cluster is under rules version %d, and can go back to the last release.", r.Rules); r.Ready {
		line("All are ready for version %d. 'cairnctl upgrade finalize' drafts the change that ends the way back.", r.Latest)
	} else {
		line("Not all are ready for version %d.", r.Latest)
	}
	var tables strings.Builder
	w := tabwriter.NewWriter(&tables, 0, 0, 2, ' ', 0)
	state := func(ready bool, why string) string {
		if ready {
			return "ready"
		}
		return "NOT READY: " + why
	}
	fmt.Fprint(w, "\nCONTROLLER\tSITE\tRELEASE\tKNOWS RULES\tSTATE\n")
	for _, c := range r.Controllers {
		release, known := "-", "-"
		if c.KnownRules > 0 {
			release, known = strings.Trim(strconv.QuoteToASCII(c.Release), `"`), fmt.Sprint(c.KnownRules) // A liar chooses its own.
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", c.Name, c.Site, release, known, state(c.Ready, c.Why))
	}
	if len(r.Mirrors) > 0 {
		fmt.Fprint(w, "\nMIRROR\tKNOWS RULES\tSTATE\n")
	}
	for _, m := range r.Mirrors {
		fmt.Fprintf(w, "%v\t%d\t%s\n", m, m.KnownRules, state(m.Ready, "not upgraded"))
	}
	_ = w.Flush() // It writes to memory.
	line("%s", strings.TrimSuffix(tables.String(), "\n"))
}

func (connect Connect) upgradeStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the rules in force, who runs which release, and who is ready for this one's rules",
		Long: `Status lists the controllers, and the mirrors that they have served in the last 10 s, by the
name of the reader's key. Only upgraded controllers name mirrors.`,
		Args: cobra.NoArgs,
	}
	show := reporting(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		head, asOf, err := cluster.PlanHead(cmd.Context())
		if err != nil {
			return err
		}
		latest := max(head.Rules(), evidence.CurrentRules)
		r, err := readinessOf(cmd.Context(), cluster, latest)
		if err != nil {
			return err
		}
		return show(upgradeReport{asOf.Version, asOf.Stale, asOf.Age.Milliseconds(), head.Rules(), latest, head.Rules() == latest, r.Check() == nil, r})
	}
	return cmd
}

func (connect Connect) finalize() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finalize [FILE]",
		Short: "Draft the change that moves the cluster to this release's rules, and ends the way back",
		Long: `Finalize writes the change to FILE, or to the file finalize, once every controller and mirror is ready.
The operators sign and apply it like any other, and 'plan apply' checks again that all are ready.`,
		Example: `  cairnctl upgrade finalize change
  cairnctl plan sign change --key ana/key
  cairnctl plan apply change`,
		Args: cobra.MaximumNArgs(1),
	}
	show := reporting(cmd)
	note, life := draftFlags(cmd)
	leave := forcing(cmd, "draft it even if mirrors, or up to f controllers, are not ready")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path := append(args, "finalize")[0]
		if err := errors.Join(config.RefuseExisting(path), checkLife(*life)); err != nil {
			return err
		}
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		base, asOf, err := change.Present(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		d := change.NewDraft(base)
		d.Finalize()
		p, err := d.Finish(*note)
		if errors.Is(err, change.ErrEmpty) {
			return fmt.Errorf("there is nothing to finalize: the cluster is under rules version %d, and this release knows no later ones", base.Rules())
		} else if err != nil {
			return err
		}
		err = leave.during(cluster.Desk.Objections("finalize"), func() error { return leave.overrule(judgeHealth(cmd.Context(), cluster, p, false)) })
		if err != nil {
			return err
		}
		if p, err = p.Expiring(asOf.Time.Add(*life)); err != nil {
			return err
		}
		if err := config.CreateFile(path, p.Bytes(), 0o644); err != nil {
			return err
		}
		cmd.PrintErrf("Wrote %s.\n", path)
		return showReview(show, changeDocument{p}, asOf.Time)
	}
	return cmd
}
