// Pollers runs many clients. Each reads one switch every -every, with a deadline, and tries again until it has an answer.
// The way to the controllers takes 10 ms in each direction. At SIGUSR1 each makes one last read with ten seconds to spare.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

var (
	clients  = flag.Int("clients", 60, "")
	every    = flag.Duration("every", 7*time.Second, "")
	deadline = flag.Duration("deadline", 200*time.Millisecond, "")
)

type far struct{ net.Conn }

func (c far) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(20 * time.Millisecond)
	return n, err
}

func dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return far{conn}, nil
}

func main() {
	flag.Parse()
	key, _ := os.ReadFile("t/key")
	trust, _ := os.ReadFile("t/trust")
	running, _ := signal.NotifyContext(context.Background(), syscall.SIGUSR1)
	var wg sync.WaitGroup
	var stuck, accusing atomic.Int64
	for i := range *clients {
		var once sync.Once
		c, err := client.New(string(key), trust, client.WithDial(dial), client.WithAlarm(func(err error) {
			once.Do(func() { accusing.Add(1); fmt.Printf("client %d: ALARM %v\n", i, err) })
		}))
		if err != nil {
			panic(err)
		}
		read := func(deadline time.Duration) (client.AsOf, error) {
			ctx, cancel := context.WithTimeout(context.Background(), deadline)
			defer cancel()
			_, asOf, err := c.Switch(ctx, "a")
			return asOf, err
		}
		wg.Go(func() {
			for running.Err() == nil {
				pause, began := rand.N(50*time.Millisecond), time.Now()
				if asOf, err := read(*deadline + time.Duration(i)*5*time.Millisecond); err == nil {
					fmt.Printf("client %d: version %d, stale %v, after %v\n", i, asOf.Version, asOf.Stale, time.Since(began).Round(time.Millisecond))
					pause = *every
				}
				select {
				case <-running.Done():
				case <-time.After(pause):
				}
			}
			if _, err := read(10 * time.Second); err != nil {
				stuck.Add(1)
				fmt.Printf("client %d: STUCK %.300q\n", i, err.Error())
			}
		})
	}
	wg.Wait()
	fmt.Printf("done: %d stuck, %d accuse honest controllers, of %d\n", stuck.Load(), accusing.Load(), *clients)
}
