// Command at-least-is-never-batched prints how many routes 200 goroutines get in three seconds: without AtLeast, and then with it.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(count(c), count(c, client.AtLeast(2)))
}

func count(c *client.Client, options ...client.ReadOption) int64 {
	var answers atomic.Int64
	var askers sync.WaitGroup
	end := time.Now().Add(3 * time.Second)
	for range 200 {
		askers.Go(func() {
			for time.Now().Before(end) {
				if _, err := c.Route(context.Background(), "a", "c", options...); err == nil {
					answers.Add(1)
				}
			}
		})
	}
	askers.Wait()
	return answers.Load()
}
