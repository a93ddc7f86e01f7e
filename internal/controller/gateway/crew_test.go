package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
)

// jammed is a connection whose first write after the handshake never ends.
type jammed struct {
	net.Conn
	on      bool
	reached chan<- struct{}
	done    <-chan struct{}
}

func (j *jammed) Write(p []byte) (int, error) {
	if !j.on {
		return j.Conn.Write(p)
	}
	j.reached <- struct{}{}
	<-j.done
	return 0, net.ErrClosed
}

func TestBlockedSwitchesCannotUseUpTheCrew(t *testing.T) {
	cluster, err := bootstrap.New(&netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}, bootstrap.Options{})
	if err != nil {
		t.Fatal(err)
	}
	g, reached := New(Config{Ring: versions.NewRing(cluster.Plan, cluster.Lineage())}), make(chan struct{})
	key := cluster.Switches[0]
	id := transport.NewIdentity(key)
	for range 5 * maxWriters {
		near, far := net.Pipe()
		jam := &jammed{Conn: near, reached: reached, done: t.Context().Done()}
		in := &inlet{Eager: transport.Eager{Conn: jam}}
		s := &session{gateway: g, in: in, greeted: true}
		go func() { _ = tls.Client(far, id.Client(key.Public().Array())).Handshake() }()
		if !s.handshake(id.Server(func(transport.Key) error { return nil })) {
			t.Fatal("no handshake")
		}
		jam.on = true
		s.ctx, s.cancel = context.WithCancel(t.Context())
		s.resume()
		<-reached
	}
}
