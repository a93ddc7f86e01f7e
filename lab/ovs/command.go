// Package ovs is the drill on real Open vSwitch bridges: two controllers try to take traffic round a
// firewall while links fail, and every packet is followed on the wire.
package ovs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/ovs/fleet"
	"github.com/cairn-sdn/cairn/lab/ovs/testbed"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// uncheckedCuts is enough to show what becomes of traffic that liars steer.
const uncheckedCuts = 2

// ErrNotJudged ends a drill that has neither passed nor failed.
var ErrNotJudged = errors.New("safe, but the repairs are NOT JUDGED")

// gullible stands in for the agents' check of a decision's signatures, and passes anything.
type gullible struct{}

func (gullible) Check(*cert.Roster, *pb.DecisionSeal) error { return nil }

// Command returns cairn-lab's ovs command.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ovs --out DIR",
		Short: "Attack a firewall on 12 real Open vSwitch bridges, and count the packets (needs root)",
		Args:  cobra.NoArgs,
	}
	o := fleet.Options{Options: testbed.Options{Network: network(), Controllers: 7}}
	out := cmd.Flags().String("out", "", "the `DIR` for result.json and the logs")
	cuts := cmd.Flags().Int("cuts", 12, "how many links to cut and repair")
	cmd.Flags().Var(&o.RoundTrips, "rtt", "the round trips dc1-dc2, dc1-dc3 and dc2-dc3, in ms")
	_ = cmd.MarkFlagRequired("out") // The flag exists.
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *cuts < 2 || *cuts > 100 {
			return fmt.Errorf("--cuts is from 2 to 100, not %d", *cuts)
		}
		err := run(cmd.Context(), o, *out, *cuts, cmd.OutOrStdout())
		if err != nil && cmd.Context().Err() != nil {
			return errors.New("interrupted")
		}
		return err
	}
	cmd.AddCommand(failoverCommand())
	return cmd
}

func run(ctx context.Context, o fleet.Options, out string, cuts int, progress io.Writer) (err error) {
	if err := testbed.Available(); err != nil {
		return err
	}
	// A run that fails must not leave an earlier one's result to be read as its own.
	path := filepath.Join(out, "result.json")
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var r Result
	fmt.Fprintf(progress, "%d bridges and %d controllers, with the agents as they are deployed:\n", len(o.Network.Switches), o.Controllers)
	o.Logs = filepath.Join(out, "logs")
	if r.Run, err = runDrill(ctx, o, cuts, progress); err != nil {
		return err
	}
	r.print(progress)
	fmt.Fprintln(progress, "The same, with the agents' check of signatures turned off:")
	o.Logs, o.Seals = filepath.Join(out, "logs-unchecked"), gullible{}
	if r.Unchecked, err = runDrill(ctx, o, uncheckedCuts, progress); err != nil {
		return err
	}
	r.Unchecked.print(progress)
	r.judge()
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, append(text, '\n'), 0o644); err != nil {
		return err
	}
	if err := r.verdict(); err != nil {
		return fmt.Errorf("%w. The figures are in %s", err, path)
	}
	fmt.Fprintln(progress, "Passed. The figures are in", path)
	return nil
}

func (r *Result) verdict() error {
	if len(r.Violations) > 0 {
		return errors.New(strings.Join(r.Violations, "; "))
	}
	if len(r.NotJudged) > 0 {
		return fmt.Errorf("%w: %s", ErrNotJudged, strings.Join(r.NotJudged, "; "))
	}
	return nil
}

func (r Run) print(w io.Writer) {
	p := r.Packets
	fmt.Fprintf(w, "  %d packets delivered (%d TCP, %d by a backup path), %d of them round the firewall; %d looped\n", p.Delivered, p.TCP, p.FailedOver, p.Bypassed, p.Looped)
	fmt.Fprintf(w, "  %d false decisions refused; convicted: %v\n", r.RulesRefused, r.Convicted)
	for _, fault := range []testbed.Fault{testbed.Dark, testbed.OneWay} {
		if s, ok := r.Restored[fault]; ok {
			fmt.Fprintf(w, "  traffic restored after %d %s cuts: median %.0f ms, worst %.0f ms\n", s.Count, fault, s.Median, s.Max)
		}
	}
}
