package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// pipes is a listener in memory, for tests on a fake clock.
type pipes struct {
	net.Listener
	calls  chan net.Conn
	closed <-chan struct{}
	stop   func()
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.calls:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p pipes) Close() error {
	p.stop()
	return nil
}

// piped connects four meshes in memory, and counts their calls. Any offence fails the test.
func piped(t *testing.T) ([]*Mesh, *atomic.Int32) {
	roster, listeners := new(cert.Roster), map[string]pipes{}
	var identities []*transport.Identity
	for i := range 4 {
		key, name := keys.Generate[keys.Controller](), fmt.Sprint("c", i+1)
		roster.Members = append(roster.Members, cert.Member{ID: ident.Member(i + 1), Name: name, Key: keys.NewVerifier(key.Public()), PeerAddress: name})
		open, stop := context.WithCancel(t.Context())
		identities, listeners[name] = append(identities, transport.NewIdentity(key)), pipes{calls: make(chan net.Conn), closed: open.Done(), stop: stop}
	}
	dials := new(atomic.Int32)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		dials.Add(1)
		near, far := net.Pipe()
		if !offer(ctx, listeners[address].calls, far) {
			return nil, ctx.Err()
		}
		return near, nil
	}
	var meshes []*Mesh
	for i, member := range roster.Members {
		m := New(Config{
			Self: member.ID, Identity: identities[i], Dial: dial, Arrived: func() {}, Offence: func(who string, err error) { t.Error(who, err) },
			Log: slog.New(slog.DiscardHandler), Lineage: func() *cert.Lineage { return cert.NewLineage(roster) },
		}, roster)
		m.Serve(listeners[member.Name])
		t.Cleanup(m.Close)
		meshes = append(meshes, m)
	}
	return meshes, dials
}

// Padding stops for good once it comes late, so this needs a fake clock.
func TestANewBulkConnectionOpensItsWindowWithPadding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meshes, _ := piped(t)
		time.Sleep(30 * time.Second)
		for i, m := range meshes {
			for _, link := range m.Links() {
				if link.Received < 2*lastPadding-firstPadding {
					t.Errorf("c%d has had only %d bytes from %s", i+1, link.Received, link.Name)
				}
			}
			if m.Waiting() {
				t.Error("the padding was taken for a message")
			}
		}
	})
}

func TestHeartbeatsKeepAnIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meshes, dials := piped(t)
		time.Sleep(time.Second)
		before := dials.Load()
		for range 100 {
			time.Sleep(silenceLimit)
			for i, m := range meshes {
				for _, link := range m.Links() {
					if !link.Connected || dials.Load() != before {
						t.Fatalf("c%d has the link %+v, and %d more calls were made", i+1, link, dials.Load()-before)
					}
				}
			}
		}
	})
}
