package client_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestOneLiarLeadsNoReaderOffWithAnOrderThatWasNeverCarriedOut(t *testing.T) {
	for name, trial := range map[string]struct{ loss, hasRead bool }{
		"with a loss, after a read": {true, true}, "with a loss, before any read": {true, false},
		"with none, after a read": {false, true}, "with none, before any read": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				order := cluster.Abandoned(cluster.Head.View)
				if trial.loss {
					order = cluster.Drafted(cluster.Head.View, cluster.Head.Header.Time)
				}
				cluster.PortDown("w", "1")
				c := open(t, cluster)
				trust := c.Trust()
				if trial.hasRead {
					wantRoute(t, c, 9, 2, false)
				}
				cluster.Servers[0].Ring.SetLineage(order)
				for _, s := range cluster.Servers[1:] { // The liar is heard first.
					s.Behave(after(20 * time.Millisecond))
				}
				_, _ = c.Version(t.Context(), client.From("c1"))
				if !bytes.Equal(c.Trust(), trust) {
					t.Fatal("the client has followed the order")
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				defer must.Get(c.Copy(ctx)).Close()
				if wantRoute(t, c, 9, 2, false); !bytes.Equal(c.Trust(), trust) {
					t.Error("its copy has followed the order")
				}
			})
		})
	}
}

// Only a removed controller tells of the recovery, and it has no certificate of the new epoch.
func TestAReaderLeavesLostSitesThatCameBackOnceTheRecoveryHasBegun(t *testing.T) {
	for name, read := range map[string]func(context.Context, *client.Client){
		"a client": func(ctx context.Context, c *client.Client) { _, _ = c.Version(ctx) },
		"a copy": func(ctx context.Context, c *client.Client) {
			if local, err := c.Copy(ctx); err == nil {
				local.Close()
			}
		},
	} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			kept, removed := cluster.Head, cluster.Servers[0]
			order := cluster.Drafted(kept.View, kept.Header.Time, 1)
			cluster.PortDown("w", "1")
			c := open(t, cluster)
			wantRoute(t, c, 9, 2, false)
			removed.Frozen = true
			removed.Ring.SetLineage(order)
			for _, s := range cluster.Servers[1:] {
				s.Behave(head(func(h *pb.HeadResponse) { h.Changes = nil })(s))
			}
			cluster.Lineage, cluster.Head = order, kept.Enter(order)
			cluster.Certify()
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			read(ctx, c)
			if time.Sleep(time.Second); must.Get(cert.ParseLineage(c.Trust())).Roster().Epoch != 2 {
				t.Errorf("%s has not followed the order", name)
			}
		})
	}
}
