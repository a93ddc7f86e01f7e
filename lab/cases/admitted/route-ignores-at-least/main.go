// One Client, which reads the route from a to c with AtLeast for each version in its input, and prints what came of it.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for {
		var version uint64
		if _, err := fmt.Scanln(&version); err != nil {
			return
		}
		if route, err := c.Route(context.Background(), "a", "c", client.AtLeast(version)); err != nil {
			fmt.Println("error:", strings.ReplaceAll(err.Error(), "\n", "; "))
		} else {
			fmt.Println(route.Version, "stale", route.Stale, "by", strings.Join(route.Path, " "))
		}
	}
}
