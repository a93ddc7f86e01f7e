// Command copier reads all flows, as a program would that copies them to a slow database. Its argument is a reader's configuration.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	pause := flag.Duration("pause", 0, "how long each flow takes")
	flag.Parse()
	c, err := client.Open(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	_, err = c.AllFlows(context.Background(), func(sw string, _ *client.Flow) error {
		fmt.Println(sw)
		time.Sleep(*pause)
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
}
