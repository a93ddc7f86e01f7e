// With "steady" it changes the service "old" until it is killed. With "after" it begins 30 puts of the service "new", and exits
// with 1 if no other write came between those that were saved, and the service is not as the last one put it.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

func must(err error) {
	if err != nil {
		fmt.Println("set-up failed:", err)
		os.Exit(2)
	}
}

func put(name, prefix string) *client.Operation {
	return &client.Operation{Put: &client.ServiceSpec{Name: name, Prefix: prefix, From: &client.ServiceEnd{Switch: "a"}, To: &client.ServiceEnd{Switch: "c"}}}
}

func main() {
	ctx := context.Background()
	c, err := client.Open("shop/client.toml")
	must(err)
	key, err := os.ReadFile("shop/application.key")
	must(err)
	app, err := c.Application(string(key))
	must(err)
	for i := 0; os.Args[1] == "steady"; i++ {
		app.Begin(ctx, put("old", fmt.Sprintf("10.1.%d.0/24", i%256)))
		time.Sleep(10 * time.Millisecond)
	}
	const last = 29
	var waits []func() (client.Saved, error)
	for i := range last + 1 {
		waits = append(waits, app.Begin(ctx, put("new", fmt.Sprintf("10.2.%d.0/24", i))))
	}
	var revisions []uint64
	for i, wait := range waits {
		saved, err := wait()
		if err != nil && i < last && strings.Contains(err.Error(), "a later write of the same service has gone ahead") {
			fmt.Println("put", i, "was overtaken")
			continue
		}
		must(err)
		revisions = append(revisions, saved.Revision)
	}
	old, _, err := c.Revision(ctx, "shop", "old", client.Linearizable())
	must(err)
	service, _, err := c.ServiceStatus(ctx, "shop/new", client.Linearizable())
	must(err)
	if old < slices.Min(revisions) && service.Prefix != fmt.Sprintf("10.2.%d.0/24", last) {
		fmt.Printf("WRONG: the last put was of 10.2.%d.0/24, and the service has %s\nthe dead process's last write is %d, and these were saved as %v\n", last, service.Prefix, old, revisions)
		os.Exit(1)
	}
}
