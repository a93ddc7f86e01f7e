package client_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// offering passes off the order that ends a lineage as carried out, with a certificate or none.
func offering(order *cert.Lineage, first *pb.Certificate) standin.Behaviour {
	change := proto.CloneOf(order.Since(1)[0])
	change.GetRecovery().First = first
	return head(func(h *pb.HeadResponse) { h.Changes = []*pb.EpochChange{change} })(nil)
}

func hearFirst(cluster *standin.Cluster, liars int) {
	for _, s := range cluster.Servers[liars:] {
		s.Behave(after(20 * time.Millisecond))
	}
}

func trusted(c *client.Client) *cert.Roster { return must.Get(cert.ParseLineage(c.Trust())).Roster() }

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
				cluster.Servers[0].Behave(offering(order, nil))
				hearFirst(cluster, 1)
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

// An order for four was abandoned, and another began its epoch. A liar shows the first with three votes from that epoch.
func TestNoReaderFollowsAnAbandonedOrderOnceAnotherHasBegun(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c, kept := open(t, cluster), cluster.Head
		abandoned, carriedOut := cluster.Drafted(kept.View, 0, 5, 6, 7), cluster.Drafted(kept.View, 0)
		cluster.Lineage, cluster.Head = carriedOut, kept.Enter(carriedOut)
		cluster.Certify()
		borrowed := proto.CloneOf(cluster.Head.Certificate)
		borrowed.Votes, borrowed.Roster = borrowed.Votes[:abandoned.Roster().Quorum()], abandoned.Roster().Hash[:]
		cluster.Servers[0].Behave(offering(abandoned, borrowed))
		hearFirst(cluster, 1)
		if _, _ = c.Version(t.Context()); trusted(c).Hash != carriedOut.Roster().Hash {
			t.Error("the client has not followed the order that was carried out")
		}
	})
}

// The order is for four, who would tolerate one liar. But it has not begun, so there may still be two.
func TestTwoLiarsSignNoRouteUnderAnOrderThatHasNotBegun(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		offer := offering(cluster.Drafted(cluster.Head.View, 0, 5, 6, 7), nil)
		for _, s := range cluster.Servers[:2] {
			s.Behave(func(honest http.Handler) http.Handler { return offer(bypass(s)(honest)) })
		}
		hearFirst(cluster, 2)
		c := open(t, cluster)
		for range 10 {
			wantRoute(t, c, 8, 1, false)
			time.Sleep(time.Second)
		}
	})
}

// Only a removed controller tells of the recovery. It has no certificate of the new epoch but the one that came with the order.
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
			kept, removed, before := cluster.Head, cluster.Servers[0], cluster.Lineage
			order := cluster.Drafted(kept.View, kept.Header.Time, 1)
			cluster.PortDown("w", "1")
			c := open(t, cluster)
			wantRoute(t, c, 9, 2, false)
			removed.Frozen = true
			for _, s := range cluster.Servers[1:] {
				s.Behave(head(func(h *pb.HeadResponse) { h.Changes = nil })(s))
			}
			cluster.Lineage, cluster.Head = order, kept.Enter(order)
			cluster.Certify()
			removed.Ring.SetLineage(must.Get(before.Advance(0, order.News(1, cluster.Head.Certificate))))
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			read(ctx, c)
			if time.Sleep(time.Second); trusted(c).Epoch != 2 {
				t.Errorf("%s has not followed the order", name)
			}
		})
	}
}

func TestAReaderCallsNoControllerALiarForFollowingAnotherHistory(t *testing.T) {
	for name, part := range map[string]func(cluster *standin.Cluster, founding *cert.Lineage, kept durable.Head){
		"a void order": func(cluster *standin.Cluster, _ *cert.Lineage, kept durable.Head) {
			cluster.Lineage = cluster.Abandoned(kept.View)
			cluster.Head = kept.Enter(cluster.Lineage)
		},
		"a rival order": func(cluster *standin.Cluster, founding *cert.Lineage, kept durable.Head) {
			cluster.Lineage = founding
			cluster.Recover(kept.View.At(kept.View.Version(), kept.View.Time()+time.Minute.Microseconds()))
		},
		"the successor of a rival order": func(cluster *standin.Cluster, founding *cert.Lineage, kept durable.Head) {
			cluster.Lineage = founding
			cluster.Recover(kept.View.At(kept.View.Version(), kept.View.Time()+time.Minute.Microseconds()))
			cluster.Recover(cluster.Head.View)
		},
	} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			founding, kept := cluster.Lineage, cluster.Head
			if name != "a void order" {
				cluster.Recover(kept.View)
			}
			cluster.Certify()
			c := open(t, cluster, client.WithAlarm(func(err error) {
				if _, lie := errors.AsType[*client.LieError](err); lie {
					t.Errorf("after %s: %v", name, err)
				}
			}))
			local := must.Get(c.Copy(t.Context()))
			defer local.Close()
			must.Get(c.Version(t.Context()))
			own := trusted(c).Hash
			part(cluster, founding, kept)
			cluster.Certify()
			time.Sleep(10 * time.Second)
			if asOf, err := c.Version(t.Context()); err == nil && !asOf.Stale || !local.Version().Stale || trusted(c).Hash != own {
				t.Errorf("after %s it reads %+v, and its copy is at %+v", name, asOf, local.Version())
			}
		})
	}
}
