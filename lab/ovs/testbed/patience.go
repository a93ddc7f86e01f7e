package testbed

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/openflow"
)

const (
	// beat is the unit of patience.
	beat = 100 * time.Millisecond
	// hang is how long a wait lasts on a machine that never moves again.
	hang = time.Minute
)

// Patience returns a context that ends once the machine has worked for some time. A beat counts only when this
// process has run, the disk has synced and every bridge has answered, so a stall of any of them takes just one.
func (t *Testbed) Patience(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, d+hang)
	go func() {
		defer cancel()
		beats, checks := time.Tick(beat), []func() error{syncDisk}
		for _, b := range t.Bridges {
			if conn, err := b.Connect("br0"); err == nil {
				defer conn.Close()
				checks = append(checks, conn.Sync)
			}
		}
		for ; d > 0 && ctx.Err() == nil; d -= beat {
			<-beats
			for _, check := range checks {
				_ = check() // A failure is no stall, so its beat counts.
			}
		}
	}()
	return ctx, cancel
}

func syncDisk() error {
	file, err := os.CreateTemp("", "cairn-ovs-beat-")
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(file.Name()), file.Sync(), file.Close())
}

// Connect opens an OpenFlow connection to one of the switch's bridges, which the thread that forwards also serves.
func (b *Bridge) Connect(bridge string) (*openflow.Conn, error) {
	socket, err := net.Dial("unix", filepath.Join(b.dir, bridge+".mgmt"))
	if err != nil {
		return nil, err
	}
	return openflow.Open(socket, func(openflow.Event) {})
}
