// Reads the revision of shop/pay with AtLeast the version in its second argument, and prints what came of it.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/cairn-sdn/cairn/client"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	version, err := strconv.ParseUint(os.Args[2], 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	switch _, asOf, err := c.Revision(context.Background(), "shop", "pay", client.AtLeast(version)); {
	case err == nil:
		fmt.Println("present at version", asOf.Version, "stale", asOf.Stale)
	case errors.Is(err, client.ErrNotFound):
		fmt.Println("absent at version", asOf.Version, "stale", asOf.Stale)
	default:
		fmt.Println("error:", err)
	}
}
