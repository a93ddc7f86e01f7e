package mesh

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// stalling is a connection whose writes stop arriving, as when TCP backs off in one direction.
type stalling struct {
	net.Conn
	stalled atomic.Bool
}

func (s *stalling) Write(b []byte) (int, error) {
	if s.stalled.Load() {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func TestAConnectionThatOnlyItsCallerHearsIsReplaced(t *testing.T) {
	roster, nodes, _ := start(t, 2)
	config := nodes[0].config
	nodes[0].Close()
	conns := make(chan *stalling, 1000)
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := nodes[0].host.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		s := &stalling{Conn: conn}
		conns <- s
		return s, nil
	}
	nodes[0].Mesh = New(config, &cert.Roster{Members: roster.Members[:2]})
	t.Cleanup(nodes[0].Close)
	deliver(t, nodes, 1, 2)
	for range len(conns) {
		(<-conns).stalled.Store(true)
	}
	heard := false
	until(t, func() bool {
		nodes[0].send(2, Normal, ping(2))
		nodes[1].Drain(func(_ ident.Member, m *pb.PeerMessage) { heard = heard || m.GetPing().GetNonce() == 2 })
		return heard
	})
}
