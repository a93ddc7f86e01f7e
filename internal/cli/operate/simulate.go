package operate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli/change"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

type simulation struct {
	Version uint64 `json:"version"`
	Stale   bool   `json:"stale"`
	AgeMS   int64  `json:"age_ms"`
	*change.Simulation
}

func (r simulation) print(line printer) {
	const most = 30
	line("%s", lookup.Tag(r.Version, r.Stale, time.Duration(r.AgeMS)*time.Millisecond))
	line("Services: %d. Failures tried: %d, of which %d would stop a service.", r.Services, r.Tried, len(r.Failures))
	if len(r.Unrouted) > 0 {
		line("Left out, as they have NO ROUTE NOW: %s", change.Some(r.Unrouted))
	}
	if len(r.Waiting) > 0 {
		line("These have NO ROOM NOW for their bandwidth: %s", change.Some(r.Waiting))
	}
	if len(r.Deaf) > 0 {
		line("More may be lost, as these switches take no new rules: %s", change.Some(r.Deaf))
	}
	for _, f := range r.Failures[:min(len(r.Failures), most)] {
		if len(f.Lost) > 0 {
			line("%s %s loses %d: %s", f.Kind, f.Name, len(f.Lost), change.Some(f.Lost))
		}
		if len(f.Unpaired) > 0 {
			line("  either half of a diverse pair may be the one: %s", change.Some(f.Unpaired))
		}
		if len(f.NoRoom) > 0 {
			line("%s %s leaves no room for %d: %s", f.Kind, f.Name, len(f.NoRoom), change.Some(f.NoRoom))
		}
		if len(f.Overbooked) > 0 {
			line("  until they are stopped, they overbook %s", change.Some(f.Overbooked))
		}
	}
	if len(r.Failures) > most {
		line("and %d more, which --json lists", len(r.Failures)-most)
	}
}

// Simulate returns the command that says what each single failure would cost.
func Simulate(connect Connect) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "simulate",
		Short:   "List the services that the failure of each link, duct or switch would leave with no route, or no room",
		Example: "  cairnctl simulate\n  cairnctl simulate --each link,duct --json",
	}
	each, show := cmd.Flags().StringSlice("each", []string{"link", "duct", "switch"}, "the `KINDS` of failure to try"), reporting(cmd)
	var kinds []change.FailureKind
	cmd.Args = cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
		if len(*each) == 0 {
			*each = []string{""}
		}
		for _, kind := range *each {
			if kinds = append(kinds, change.FailureKind(kind)); !slices.Contains(change.FailureKinds, change.FailureKind(kind)) {
				return fmt.Errorf("--each takes link, duct and switch, with commas between, and not %.80q", kind)
			}
		}
		return nil
	})
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cluster, err := connect()
		if err != nil {
			return err
		}
		defer cluster.Close()
		asOf, err := cluster.Hold(cmd.Context())
		if err != nil {
			return err
		}
		result, err := simulateAt(cmd.Context(), cluster, asOf, kinds)
		if err != nil {
			return err
		}
		return show(simulation{asOf.Version, asOf.Stale, asOf.Age.Milliseconds(), result})
	}
	return cmd
}

// simulateAt releases the hold on a version once it has read that.
func simulateAt(ctx context.Context, cluster Cluster, asOf client.AsOf, kinds []change.FailureKind) (*change.Simulation, error) {
	version, release := client.At(asOf.Version), sync.OnceFunc(func() { cluster.Release(asOf.Version) })
	defer release()
	p, _, err := cluster.Plan(ctx, version)
	if err != nil {
		return nil, err
	}
	cabling, err := liveCabling(ctx, cluster, p, len(p.Services()) > 0, version)
	if err != nil {
		return nil, err
	}
	var tables *view.View
	if cabling.Sold(p) {
		if tables, err = cluster.Tables(ctx, version); err != nil {
			return nil, err
		}
	}
	release()
	return change.Simulate(ctx, p, cabling, tables, asOf.Time, kinds)
}
