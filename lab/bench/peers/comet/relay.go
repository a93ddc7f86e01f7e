package comet

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/bench/peers/front"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	relayEvery    = 2 * time.Millisecond
	maxRelayFrame = 64 << 20
)

// relay sends a home's new reports straight to every other validator, in batches, since any of them
// may propose next. CometBFT's own gossip would send each one alone, and over every pair.
type relay struct {
	mu    sync.Mutex
	batch [][]byte
}

func (r *relay) pass(raw []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.batch = append(r.batch, raw)
}

// run connects to the peers, and sends to them until ctx ends.
func (r *relay) run(ctx context.Context, id *transport.Identity, dial transport.DialFunc, peers []cert.Member) {
	var pipes []*front.Pipe
	for len(pipes) < len(peers) && ctx.Err() == nil {
		peer := peers[len(pipes)]
		if conn, err := id.Dial(ctx, dial, peer.PeerAddress, transport.Key(peer.Key.Public().Bytes())); err == nil {
			pipes = append(pipes, front.NewPipe(conn))
		} else {
			time.Sleep(50 * time.Millisecond) // It has yet to start.
		}
	}
	for tick := time.Tick(relayEvery); ctx.Err() == nil; <-tick {
		r.mu.Lock()
		batch := &pb.Block{Entries: r.batch}
		r.batch = nil
		r.mu.Unlock()
		for i := 0; i < len(pipes) && len(batch.Entries) > 0; i++ {
			pipes[i].Send(batch)
		}
	}
}

// receive adds what another validator relays.
func (p *pool) receive(conn net.Conn) error {
	for {
		frame, err := transport.ReadFrame(conn, maxRelayFrame)
		if err != nil {
			return err
		}
		var batch pb.Block
		if err := batch.UnmarshalVTUnsafe(frame); err != nil {
			return err
		}
		for _, raw := range batch.Entries {
			_, _ = p.addRaw(raw) // It may have committed on the way.
		}
	}
}
