// Reader has six clients make linearizable reads for 20 s, beside plain ones. What comes from one controller's address is late.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

var (
	far   = flag.String("far", "", "the address whose answers are late")
	apart = flag.Bool("apart", false, "the plain reads have a Client of their own")
)

const lateBy = 700 * time.Millisecond

func dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil || address != *far {
		return conn, err
	}
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	near, end := net.Pipe()
	chunks := make(chan chunk, 4096)
	go func() { _, _ = io.Copy(conn, end); conn.Close() }()
	go func() {
		defer close(chunks)
		for {
			b := make([]byte, 16<<10)
			n, err := conn.Read(b)
			if err != nil {
				return
			}
			chunks <- chunk{time.Now().Add(lateBy), b[:n]}
		}
	}()
	go func() {
		defer end.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			_, _ = end.Write(c.bytes)
		}
	}()
	return near, nil
}

func open() *client.Client {
	c, err := client.Open(flag.Arg(0), client.WithDial(dial))
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return c
}

var fresh, stale, failed atomic.Int64

func read(ctx context.Context) {
	c := open()
	plain := c
	if *apart {
		plain = open()
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
			_, _, _ = plain.Link(ctx, "s1", "1")
		}
	}()
	for ; ctx.Err() == nil; time.Sleep(rand.N(300 * time.Millisecond)) {
		switch _, asOf, err := c.Link(ctx, "s2", "1", client.Linearizable()); {
		case err != nil:
			failed.Add(1)
		case asOf.Stale:
			stale.Add(1)
		default:
			fresh.Add(1)
		}
	}
}

func main() {
	flag.Parse()
	ctx, stop := context.WithTimeout(context.Background(), 20*time.Second)
	defer stop()
	var readers sync.WaitGroup
	for range 6 {
		readers.Go(func() { read(ctx) })
	}
	readers.Wait()
	fmt.Printf("linearizable reads: %d fresh, %d stale, %d failed\n", fresh.Load(), stale.Load(), failed.Load())
}
