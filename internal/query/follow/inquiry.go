package follow

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	inquiryTimeout = 2 * time.Second
	// InquireEvery spaces the inquiries that one server can set off by offering a recovery order.
	InquireEvery = 5 * time.Second
)

// Inquire reports whether any of the servers soon gives a reply that passes a test. Each is asked for its newest certificate,
// and for the one that ended an epoch, if it has gone on from that.
func Inquire(ctx context.Context, servers []*remote.Server, epoch uint64, passes func(*pb.HeadResponse) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var shown atomic.Bool
	for _, s := range servers {
		asking.Go(func() {
			if reply, err := s.Head(ctx, &pb.HeadRequest{Epoch: epoch, Certificate: true}); err == nil && passes(reply) {
				shown.Store(true)
				cancel()
			}
		})
	}
	asking.Wait()
	return shown.Load()
}

// Shows returns the test that one of a reply's certificates passes another.
func Shows(passes func(*pb.Certificate) bool) func(*pb.HeadResponse) bool {
	return func(r *pb.HeadResponse) bool {
		return passes(r.Certificate) || len(r.Changes) > 0 && passes(r.Changes[0].GetCertificate())
	}
}

// HasBegun asks the controllers that a recovery names whether it was carried out. One that it removed passes the order on,
// but never gets a certificate of the new epoch.
func HasBegun(ctx context.Context, identity *transport.Identity, dial transport.DialFunc, l *cert.Lineage) bool {
	roster := l.Roster()
	servers := make([]*remote.Server, roster.N())
	for i := range servers {
		servers[i] = remote.Controller(identity, dial, &roster.Members[i])
		defer servers[i].Close()
	}
	return Inquire(ctx, servers, roster.Epoch, Shows(func(c *pb.Certificate) bool { return l.Begun(roster.Epoch-1, c) }))
}
