// With "steady" it changes the service "old" until it is killed. With "after" it begins 30 puts, of two services in turn, and exits
// with 1 unless all are saved in that order, and after every write of the dead process that did anything.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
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
		waits = append(waits, app.Begin(ctx, put(fmt.Sprint("new", i%2), fmt.Sprintf("10.2.%d.0/24", i))))
	}
	var revisions []uint64
	for _, wait := range waits {
		saved, err := wait()
		if err != nil {
			fmt.Println("WRONG: a put failed:", err)
			os.Exit(1)
		}
		revisions = append(revisions, saved.Revision)
	}
	old, _, err := c.Revision(ctx, "shop", "old", client.Linearizable())
	must(err)
	service, _, err := c.ServiceStatus(ctx, "shop/new1", client.Linearizable())
	must(err)
	if old > revisions[0] || !slices.IsSorted(revisions) || service.Prefix != fmt.Sprintf("10.2.%d.0/24", last) {
		fmt.Printf("WRONG: the last put was of 10.2.%d.0/24, and the service has %s\nthe dead process's last write is %d, and these were saved as %v\n", last, service.Prefix, old, revisions)
		os.Exit(1)
	}
}
