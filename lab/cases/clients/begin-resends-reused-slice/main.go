// Begins 20 writes at a given time, and prints the service of each that gets a receipt.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	key, _ := os.ReadFile(os.Args[2])
	app, err := c.Application(string(key))
	if err != nil {
		log.Fatal(err)
	}
	_, _ = c.Version(context.Background())
	at, _ := strconv.ParseInt(os.Args[4], 10, 64)
	time.Sleep(time.Until(time.Unix(at, 0)))
	name := func(i int) string { return fmt.Sprintf("p%s-%d", os.Args[3], i) }
	var waits []func() (client.Saved, error)
	var batch []*client.Operation
	for i := range 20 {
		if os.Getenv("CONTROL") != "" {
			batch = nil
		}
		batch = append(batch[:0], &client.Operation{Put: &client.ServiceSpec{
			Name: name(i), Prefix: fmt.Sprintf("10.%s.%d.0/24", os.Args[3], i),
			From: &client.ServiceEnd{Switch: "a"}, To: &client.ServiceEnd{Switch: "c"},
		}})
		waits = append(waits, app.Begin(context.Background(), batch...))
	}
	for i, wait := range waits {
		if _, err := wait(); err == nil {
			fmt.Println(name(i))
		}
	}
}
