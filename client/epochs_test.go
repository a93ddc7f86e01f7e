package client_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// reaching dials only some of the servers.
func reaching(cluster *standin.Cluster, servers ...int) transport.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if !slices.ContainsFunc(servers, func(i int) bool { return cluster.Servers[i].URL() == "https://"+address }) {
			return nil, net.ErrClosed
		}
		return cluster.Dial(ctx, address)
	}
}

func TestNothingFromBeforeARecoveryHoldsAClientBack(t *testing.T) {
	for name, told := range map[string]bool{"servers that know of it": true, "servers that do not": false} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				kept := cluster.Head
				for range 20 {
					cluster.PortDown("w", "1")
				}
				c := open(t, cluster)
				wantRoute(t, c, 9, 21, false)
				cluster.RecoverFrom(kept)
				first := cluster.Commit()
				begun := must.Get(cluster.Lineage.Until(1).Advance(0, cluster.Lineage.News(1, first.Head.Certificate)))
				for i, s := range cluster.Servers {
					if s.SetFresh(false); told || i == 0 {
						s.Ring.SetLineage(begun)
					}
				}
				time.Sleep(time.Second)
				if r, err := c.Route(t.Context(), "w", "e"); err == nil && r.Version > 1 {
					t.Errorf("a version that was given up is read: %+v", r)
				}
				for _, s := range cluster.Servers {
					s.SetFresh(true)
				}
				cluster.Certify()
				time.Sleep(time.Second)
				wantRoute(t, c, 8, cluster.Head.Header.Version(), false)
			})
		})
	}
}

func TestAHeldVersionGoesWithARecoveryThatGivesItUp(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		kept := cluster.Head
		cluster.Certify()
		cluster.PortDown("w", "1")
		c := open(t, cluster)
		lost := must.Get(c.Hold(t.Context()))
		cluster.RecoverFrom(kept)
		cluster.Certify()
		time.Sleep(time.Second)
		if r, err := c.Route(t.Context(), "w", "e", client.At(lost.Version)); err == nil {
			t.Errorf("its number is no gap: %+v", r)
		}
	})
}

func TestALinearizableReadFollowsAChangeOfMembers(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, member := range []int{7, 6, 5} {
			last, _ := cluster.Remove(cluster.Plan.Roster().Members[member-1].ID)
			cluster.Publish(last)
			cluster.Servers[member-1].Stop()
		}
		cluster.PortDown("w", "1")
		for _, s := range cluster.Servers {
			s.Behave(after(50 * time.Millisecond))
		}
		wantRoute(t, open(t, cluster), 9, 5, false, client.Linearizable())
	})
}

func TestFromFindsAMemberThatTheTrustFileLacks(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		const address = "192.0.2.8:3"
		roster := cluster.Plan.NextRoster()
		roster.Members = append(roster.Members, &pb.Member{
			Id: 8, Name: "c8", Site: "dc1", Key: keys.Generate[keys.Controller]().Public().Bytes(), FirstIncarnation: 1,
			PeerAddress: "192.0.2.8:1", SwitchAddress: "192.0.2.8:2", ApiAddress: address,
		})
		cluster.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())})
		cluster.NextEpoch()
		cluster.Certify()
		errAsked := errors.New("the new member was asked")
		c := must.Get(client.Open(cluster.Config, client.WithDial(func(ctx context.Context, to string) (net.Conn, error) {
			if to == address {
				return nil, errAsked
			}
			return cluster.Dial(ctx, to)
		})))
		defer c.Close()
		if _, err := c.Version(t.Context(), client.From("c8")); !errors.Is(err, errAsked) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAReadIsNoOlderThanWhatTheCopyHasGiven(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		local := must.Get(c.Copy(t.Context()))
		defer local.Close()
		time.Sleep(time.Second)
		cost := uint32(2)
		for u, err := range local.Watch(t.Context(), client.AsOf{}) {
			must.Pass(t, err)
			if asOf := must.Get(c.Version(t.Context())); asOf.Version < u.Version {
				t.Fatalf("after the watch gave version %d, a read gave %d", u.Version, asOf.Version)
			}
			if cost++; cost == 20 {
				break
			}
			cluster.LinkUp("w", "1", "hub", "1", cost)
		}
	})
}

func TestASyncThatEndsAnOutageIsFresh(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		local := must.Get(open(t, cluster).Copy(t.Context()))
		defer local.Close()
		for round := range 5 {
			for _, fresh := range []bool{false, true} {
				time.Sleep(time.Second + time.Duration(round)*7*time.Millisecond)
				for _, s := range cluster.Servers {
					s.SetFresh(fresh)
				}
			}
			if asOf, err := local.Sync(t.Context()); err != nil || asOf.Stale || local.Version().Stale {
				t.Errorf("got %+v, %v, and then %+v", asOf, err, local.Version())
			}
		}
	})
}

func TestNoReaderIsLedOffByAnAbandonedOrder(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		sealed := cluster.Head.View
		cluster.PortDown("w", "1")
		c := open(t, cluster)
		wantRoute(t, c, 9, 2, false)
		trust, local := c.Trust(), must.Get(c.Copy(t.Context()))
		defer local.Close()
		cluster.Servers[0].Behave(offering(cluster.Abandoned(sealed), nil))
		_, _ = c.Version(t.Context(), client.From("c1")) // So it has surely heard from that one.
		time.Sleep(time.Second)
		cluster.Certify()
		time.Sleep(100 * time.Millisecond)
		wantRoute(t, c, 9, 3, false)
		if !bytes.Equal(c.Trust(), trust) {
			t.Error("the client, or its copy, has followed the order")
		}
	})
}
