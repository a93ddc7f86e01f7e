package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

const progressEvery = 10 * time.Second

// Command returns cairn-lab simulate.
func Command() *cobra.Command {
	var (
		campaign           Campaign
		asJSON, transcript bool
	)
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Play seeded schedules of faults and lies against simulated clusters",
		Long: "Each seed determines a cluster, its liars and its faults, and replays exactly with the same build.\n" +
			"Failing seeds are printed as they are found, and make the exit status 1.",
		Example: "  cairn-lab simulate --seeds 10000\n  cairn-lab simulate --first 4711 --seeds 1 --transcript",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if campaign.Seeds == 0 || campaign.Workers < 1 {
				return errors.New("--seeds and --workers must be at least 1")
			}
			if transcript {
				campaign.Transcript, campaign.Workers = cmd.OutOrStdout(), 1
			}
			// Schedules make much garbage and keep little, so the default would collect all the time.
			defer debug.SetGCPercent(debug.SetGCPercent(800))
			campaign.Progress = progress(cmd.ErrOrStderr(), campaign.Seeds)
			result := campaign.Run(cmd.Context())
			if err := result.write(cmd.OutOrStdout(), asJSON); err != nil {
				return err
			}
			if len(result.Failures) > 0 {
				return fmt.Errorf("%d of %d schedules failed; to see one, add --first %d --seeds 1 --transcript",
					len(result.Failures), result.Schedules, result.Failures[0].Seed)
			}
			return cmd.Context().Err()
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&campaign.First, "first", 0, "the first seed")
	flags.Uint64Var(&campaign.Seeds, "seeds", 1000, "how many seeds to play")
	flags.IntVar(&campaign.Workers, "workers", runtime.GOMAXPROCS(0), "how many to play at once")
	flags.IntVar(&campaign.MaxFailures, "max-failures", 0, "stop after this many failing seeds (0: never)")
	flags.BoolVar(&campaign.Delays, "delays", false, "search for lies that delay a report past the protocol's bound")
	flags.BoolVar(&asJSON, "json", false, "print the result as JSON")
	flags.BoolVar(&transcript, "transcript", false, "print every fault, message and commit")
	cmd.MarkFlagsMutuallyExclusive("json", "transcript")
	return cmd
}

func progress(w io.Writer, seeds uint64) func(*Result) {
	shown, next := 0, time.Now().Add(progressEvery)
	return func(r *Result) {
		for ; shown < len(r.Failures); shown++ {
			_, _ = fmt.Fprintln(w, r.Failures[shown].Error)
		}
		if now := time.Now(); now.After(next) {
			next = now.Add(progressEvery)
			_, _ = fmt.Fprintf(w, "%d of %d played, %d failed\n", r.Schedules, seeds, len(r.Failures))
		}
	}
}

func (r *Result) write(w io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(w).Encode(r)
	}
	if r.Longest > 0 {
		_, err := fmt.Fprintf(w, "%d searches, %d failed\nlongest wait: %v\n", r.Schedules, len(r.Failures), r.Longest.Round(time.Millisecond))
		return err
	}
	_, err := fmt.Fprintf(w, "%d schedules, %d failed\ncontrollers: %s\n"+
		"reached: %d commits, %d reports, %d leader changes, %d epoch changes, %d convictions, %d rejoins, %d unseen rollbacks\n"+
		"resumed within, in ms: %s\nfaults: %s\nlies: %s\n",
		r.Schedules, len(r.Failures), counts(r.Sizes),
		r.Blocks, r.Reports, r.LeaderChanges, r.Epochs, r.Convictions, r.Rejoins, r.UnseenRollbacks,
		counts(r.Resumed), counts(r.Faults), counts(r.Lies))
	return err
}

func counts[K int | string](m map[K]int) string {
	var parts []string
	for _, k := range slices.Sorted(maps.Keys(m)) {
		parts = append(parts, fmt.Sprintf("%v (%d)", k, m[k]))
	}
	return strings.Join(parts, ", ")
}
