package agent

import (
	"context"
	"crypto/tls"
	"io"
	"iter"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/notary"
	"github.com/cairn-sdn/cairn/proto/pb"
)

type bareSwitch struct{}

func (bareSwitch) Ports() []Port             { return nil }
func (bareSwitch) Flows() iter.Seq[*pb.Flow] { return slices.Values([]*pb.Flow{}) }
func (bareSwitch) Send(string, []byte)       {}

func TestControllersThatAreTooSlowToAnswerAreSentEverFewerHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &netfile.Network{Switches: []netfile.Switch{{Name: "s", Region: "r", Role: netfile.Core}}}
		cluster := notary.New(must.Get(bootstrap.New(network, bootstrap.Options{N: 7, Seed: 1})), time.Now())
		members := cluster.Lineage().Roster().Members
		var handshakes atomic.Int64
		dial := func(_ context.Context, address string) (net.Conn, error) {
			member := members[slices.IndexFunc(members, func(m cert.Member) bool { return m.SwitchAddress == address })]
			config := transport.NewIdentity(cluster.Signer(member.ID).Key).Server(func(transport.Key) error { return nil })
			config.NextProtos = []string{receipt.SwitchProtocol}
			near, far := net.Pipe()
			handshakes.Add(1)
			go func() { _, _ = io.Copy(io.Discard, tls.Server(far, config)) }()
			return near, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_ = must.Get(New(Config{Key: cluster.Switches[0], Trust: cluster.Lineage(), Driver: bareSwitch{}, Dial: dial})).Run(ctx)
		if n := handshakes.Load(); n < 2*int64(len(members)) || n > 10*int64(len(members)) {
			t.Errorf("in two minutes it makes %d handshakes", n)
		}
	})
}
