// Localroutes computes its own routes from a verified local copy of the view, and prints each one when
// it changes, turns stale or is fresh again. localroutes.py, beside it, does the same through a mirror.
//
//	go run ./examples/localroutes RUN/client.toml SRC DST [SRC DST]...
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	if len(os.Args) < 4 || len(os.Args)%2 != 0 {
		log.Fatal("usage: localroutes CLIENT.TOML SRC DST [SRC DST]...")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, os.Args[1], os.Args[2:], os.Stdout)
	if stop(); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config string, ends []string, out io.Writer) error {
	c, err := client.Open(config, client.WithAlarm(func(err error) { log.Print(err) }))
	if err != nil {
		return err
	}
	defer c.Close()
	local, err := c.Copy(ctx)
	if err != nil {
		return err
	}
	t := table{pairs: slices.Collect(slices.Chunk(ends, 2)), shown: make([]string, len(ends)/2), out: out}
	for {
		if err := t.follow(ctx, local); !errors.Is(err, client.ErrStartAgain) {
			return err
		}
	}
}

// table is the routes as they were last printed.
type table struct {
	pairs [][]string
	shown []string
	out   io.Writer
}

// follow reads the whole network once, and from then on only its changes.
func (t *table) follow(ctx context.Context, local *client.Copy) error {
	network, asOf, err := local.Network()
	if err != nil {
		return err
	}
	g, changed, stale := newGraph(network), true, asOf.Stale
	var rested time.Time
	for update, err := range local.Watch(ctx, asOf) {
		if err != nil {
			return err
		}
		for _, d := range update.Differences {
			g.apply(d)
			changed = true
		}
		changed, stale = changed || stale != update.Stale, update.Stale
		// In a storm versions come faster than routes can be found, so searching gets half of the time.
		if began := time.Now(); changed && began.After(rested) {
			if err := t.print(g, update.AsOf); err != nil {
				return err
			}
			changed, rested = false, time.Now().Add(time.Since(began))
		}
	}
	return nil
}

func (t *table) print(g *graph, asOf client.AsOf) error {
	for i, pair := range t.pairs {
		now := g.route(pair[0], pair[1])
		if asOf.Stale {
			now += " (stale)"
		}
		if now != t.shown[i] {
			t.shown[i] = now
			if _, err := fmt.Fprintf(t.out, "version %d: %s to %s: %s\n", asOf.Version, pair[0], pair[1], now); err != nil {
				return err
			}
		}
	}
	return nil
}
