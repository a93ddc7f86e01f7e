// Command peers measures Cairn beside CometBFT and etcd, on the same signed reports, cores, disks
// and delays. It is a module of its own, so that Cairn depends on neither. See lab/docs/peers.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/lab/bench/peers/stage"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

// options are the flags. Those that are exported are written beside the results.
type options struct {
	Network string  `json:"network"`
	Cores   int     `json:"cores_per_node"`
	Rate    int     `json:"rate"`
	Seconds float64 `json:"seconds"`
	Runs    int     `json:"runs"`
	Steps   int     `json:"steps"`
	From    int     `json:"from"`
	RTT     string  `json:"rtt_ms"`
	Timeout int     `json:"peers_timeout_ms"`

	out, dir, profiles string
	systems            []string
	roundTrips         wan.RoundTrips
	length, timeout    time.Duration
	progress           io.Writer
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use: "peers --out FILE", Short: "Measure Cairn beside CometBFT and etcd", Args: cobra.NoArgs, SilenceUsage: true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.progress = cmd.OutOrStdout()
			if err := o.settle(); err != nil {
				return err
			}
			return o.run(cmd.Context())
		},
	}
	cmd.AddCommand(&cobra.Command{
		Use: childWord, Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return runChild(args[0], args[1]) },
	})

	// A third of the machine is left for the switches. One too small to divide gets less to do.
	cores, network, rate := min(4, 2*runtime.NumCPU()/3/stage.Nodes), "meridian", 5000
	if runtime.GOOS != "linux" || cores == 0 {
		cores, network = 0, "tenth"
	}
	if runtime.NumCPU() < stage.Nodes {
		rate = 250 * runtime.NumCPU()
	}
	f := cmd.Flags()
	f.StringVar(&o.out, "out", "peers.json", "the `FILE` for the results")
	f.StringVar(&o.dir, "dir", os.TempDir(), "a `FOLDER` on the disk under test")
	f.StringVar(&o.profiles, "profiles", "", "a `FOLDER` for the nodes' CPU profiles of the healthy trial, and of the first rate of a search")
	f.StringSliceVar(&o.systems, "systems", []string{"cairn", "cometbft", "etcd"}, fmt.Sprint("some of ", slices.Sorted(maps.Keys(systems))))
	f.StringVar(&o.Network, "network", network, "the `PRESET` of cairn-lab gen whose switches and links are used")
	f.IntVar(&o.Cores, "cores", cores, "the cores that each node is pinned to; 0 pins nothing")
	f.IntVar(&o.Rate, "rate", rate, "the reports a second at which latency is measured")
	f.Float64Var(&o.Seconds, "seconds", 8, "how long each rate is offered")
	f.IntVar(&o.Runs, "runs", 3, "how often each system is measured")
	f.IntVar(&o.Steps, "steps", 7, "the most rates that one search for the highest tries; 0 skips it")
	f.IntVar(&o.From, "from", 0, "a guess at the highest rate, from which the first search moves in small steps")
	f.StringVar(&o.RTT, "rtt", "10,20,25", "the round trips dc1-dc2, dc1-dc3 and dc2-dc3, in ms")
	f.IntVar(&o.Timeout, "timeout", 40, "the ms that CometBFT waits for a proposal, and etcd for its leader, at --rate")
	return cmd
}

func (o *options) settle() error {
	for _, name := range o.systems {
		if _, ok := systems[name]; !ok {
			return fmt.Errorf("%q is not one of %v", name, slices.Sorted(maps.Keys(systems)))
		}
	}
	if sound := o.Rate > 0 && o.Seconds > 0 && o.Seconds <= 3600 && o.Runs > 0 && o.Timeout >= 10 && o.Steps >= 0 && o.From >= 0 && o.Cores >= 0; !sound {
		return errors.New("--rate and --runs start at 1, --timeout at 10, and --steps, --from and --cores at 0; --seconds is above 0 and at most 3600")
	}
	o.length, o.timeout = time.Duration(o.Seconds*float64(time.Second)), time.Duration(o.Timeout)*time.Millisecond
	return o.roundTrips.Set(o.RTT)
}

func (o *options) run(ctx context.Context) error {
	// The file is opened first, so that a bad path costs no run. Its old content stays until the end.
	file, err := os.OpenFile(o.out, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_ = file.Close()
	dir, err := os.MkdirTemp(o.dir, "peers")
	if err != nil {
		return err
	}
	b, err := newBench(*o, dir)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	var runs map[string][]run
	if err = b.start(); err == nil {
		runs, err = b.compare(ctx)
	}
	kill(b.harness)
	switch {
	case ctx.Err() != nil:
		return errors.Join(errors.New("interrupted"), os.RemoveAll(dir))
	case err != nil:
		return fmt.Errorf("%w; the logs are in %s", err, dir)
	}
	return errors.Join(o.write(runs), os.RemoveAll(dir))
}

func (o *options) write(runs map[string][]run) error {
	results := map[string]any{"setup": o}
	for _, name := range o.systems {
		s := summarise(runs[name])
		results[name] = s
		fmt.Fprintf(o.progress, "%-15s %v\n", name, s.figures)
	}
	text, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.out, append(text, '\n'), 0o644)
}
