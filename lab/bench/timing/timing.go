// Package timing measures reads against a running cluster, through the public client: how long each
// call takes, and how many routes it answers in a second.
package timing

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cairn-sdn/cairn/client"
)

// Command returns the "time" command.
func Command() *cobra.Command {
	cmd := &cobra.Command{Use: "time", Short: "Time reads against a running cluster"}
	config := cmd.PersistentFlags().String("config", "client.toml", "a reader's configuration file")
	against := func(sub *cobra.Command, run func(context.Context, *subject, io.Writer) error) *cobra.Command {
		sub.Args = cobra.NoArgs
		sub.RunE = func(cmd *cobra.Command, _ []string) error {
			s, err := open(cmd.Context(), *config)
			if err != nil {
				return err
			}
			defer s.Close()
			return run(cmd.Context(), s, cmd.OutOrStdout())
		}
		cmd.AddCommand(sub)
		return sub
	}
	against(&cobra.Command{Use: "calls", Short: "Time each call of the client, and print CSV"}, timeCalls)

	var load routeLoad
	flags := against(&cobra.Command{Use: "routes", Short: "Ask for routes between random switches as fast as they come, and print CSV"}, load.run).Flags()
	flags.StringVar(&load.from, "from", "", "ask only this controller (default: verify by f+1 matching answers)")
	flags.UintVar(&load.callers, "callers", 1000, "calls in progress at once")
	flags.UintVar(&load.batch, "batch", 1, "routes in each call")
	flags.DurationVar(&load.span, "for", 10*time.Second, "how long to ask")
	return cmd
}

// subject is a client, and the network that it reads.
type subject struct {
	*client.Client
	network client.Network
}

func open(ctx context.Context, config string) (*subject, error) {
	c, err := client.Open(config)
	if err != nil {
		return nil, err
	}
	network, _, err := c.Network(ctx)
	if err == nil && len(network.Links) == 0 {
		err = errors.New("the network has no links to ask about")
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return &subject{c, network}, nil
}

// spread returns the median, the 99th percentile and the largest of some times, in milliseconds.
func spread(times []time.Duration) []string {
	slices.Sort(times)
	var cells []string
	for _, percent := range []int{50, 99, 100} {
		rank := (len(times)*percent + 99) / 100
		cells = append(cells, fmt.Sprintf("%.2f", times[rank-1].Seconds()*1000))
	}
	return cells
}

func writeRow(to io.Writer, name string, count int, times []time.Duration) error {
	return csv.NewWriter(to).WriteAll([][]string{append([]string{name, strconv.Itoa(count)}, spread(times)...)})
}
