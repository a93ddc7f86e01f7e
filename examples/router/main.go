// Router is a small routing application. It keeps verified routes between
// pairs of switches, and prints each one when it changes.
//
//	go run ./examples/router RUN/client.toml SRC DST [SRC DST]...
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	if len(os.Args) < 4 || len(os.Args)%2 != 0 {
		log.Fatal("usage: router CLIENT.TOML SRC DST [SRC DST]...")
	}
	var pairs []client.Pair
	for ends := range slices.Chunk(os.Args[2:], 2) {
		pairs = append(pairs, client.Pair{Src: ends[0], Dst: ends[1]})
	}
	if err := follow(os.Args[1], pairs); err != nil {
		log.Fatal(err)
	}
}

func follow(config string, pairs []client.Pair) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	c, err := client.Open(config, client.WithAlarm(func(err error) { log.Print(err) }))
	if err != nil {
		return err
	}
	defer c.Close()

	installed := make([]string, len(pairs))
	for range time.Tick(50 * time.Millisecond) {
		routes, err := c.Routes(ctx, pairs)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, client.ErrUnavailable):
			log.Print("keeping the routes as they are: ", err)
		case err != nil:
			return err
		}
		for i, route := range routes {
			if now := describe(route); now != installed[i] {
				installed[i] = now
				if _, err := fmt.Printf("version %d: %s to %s: %s\n", route.Version, pairs[i].Src, pairs[i].Dst, now); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func describe(route client.Route) string {
	text := "no route"
	if route.Found {
		text = fmt.Sprintf("cost %d by %s, ports %s", route.Cost, strings.Join(route.Path, " "), strings.Join(route.Ports, " "))
	}
	if route.Stale {
		text += " (stale)"
	}
	return text
}
