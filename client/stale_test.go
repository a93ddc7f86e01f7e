package client_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// leaveInReach stops all but the first few controllers, which then have no quorum.
func leaveInReach(cluster *standin.Cluster, few int) {
	for i, s := range cluster.Servers {
		if s.SetFresh(false); i >= few {
			s.Stop()
		}
	}
}

// sleepUntilHead moves the clock to when the newest block was proposed.
func sleepUntilHead(cluster *standin.Cluster) {
	time.Sleep(time.Until(time.UnixMicro(cluster.Head.Header.Time)))
}

// publishAt publishes a version to fresh servers, when the clock is that far ahead of its time.
func publishAt(cluster *standin.Cluster, ahead time.Duration) {
	step := cluster.Pause(time.Minute)
	sleepUntilHead(cluster)
	time.Sleep(ahead)
	for _, s := range cluster.Servers {
		s.SetFresh(true)
	}
	cluster.Publish(step)
}

func TestAClockThatIsAheadDoesNotAgeAStaleAnswer(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		publishAt(cluster, time.Hour)
		cluster.Servers[0].Behave(standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Age = nil }))
		leaveInReach(cluster, 4)
		time.Sleep(time.Minute)
		if asOf := must.Get(open(t, cluster).Version(t.Context())); !asOf.Stale || asOf.Age.Round(time.Second) != time.Minute {
			t.Errorf("got %+v", asOf)
		}
	})
}

func TestAStaleAnswerIsTheBestInReachWithItsOwnAge(t *testing.T) {
	claims := func(version uint64, age time.Duration) standin.Behaviour {
		return standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version, h.Stale, h.Age = version, false, durationpb.New(age) })
	}
	for name, others := range map[string][2]standin.Behaviour{
		"two laggards":            {},
		"liars who hold it back":  {claims(1, 0), claims(1, time.Hour)},
		"liars who have nothing":  {claims(0, 0), claims(0, 0)},
		"liars who make one up":   {claims(math.MaxUint64, 0), claims(3, time.Hour)},
		"liars who only claim it": {claims(2, 0), claims(2, time.Hour)},
	} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				for i, behaviour := range others {
					cluster.Servers[i].Frozen = true
					cluster.Servers[i].Behave(behaviour)
				}
				publishAt(cluster, 0)
				leaveInReach(cluster, 3)
				time.Sleep(16 * time.Second)
				_, fact, err := open(t, cluster).Link(t.Context(), "w", "1")
				if must.Pass(t, err); fact.Version != 2 || !fact.Stale || fact.Age != time.Since(fact.Time) {
					t.Errorf("the link is of %+v", fact)
				}
				if route := wantRoute(t, open(t, cluster), 8, 2, true); route.Age != time.Since(route.Time) {
					t.Errorf("the route is of %+v", route.AsOf)
				}
			})
		})
	}
}

func TestAVersionThatIsNamedGivesItsAge(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Publish(cluster.Pause(time.Minute))
		sleepUntilHead(cluster)
		for _, s := range cluster.Servers {
			s.SetFresh(true)
		}
		if asOf := must.Get(open(t, cluster).Version(t.Context(), client.At(1))); !asOf.Stale || asOf.Age < time.Minute {
			t.Errorf("got %+v", asOf)
		}
	})
}

func TestAFirstReadWaitsForFarControllersThoughTheNearestAreStale(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:3] {
			s.Frozen = true
			s.SetFresh(false)
		}
		for _, s := range cluster.Servers[3:] {
			s.Behave(slowPolls(300*time.Millisecond, new(atomic.Int64)))
		}
		cluster.PortDown("w", "1")
		wantRoute(t, open(t, cluster), 9, 2, false)
	})
}

func TestASiteThatIsCutOffReadsQuicklyAndNoticesSlowControllersReturn(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers {
			if s.Frozen = i < 2; !s.Frozen {
				s.Behave(standin.Hang(""))
			}
		}
		c := open(t, cluster)
		wantRoute(t, c, 8, 1, true)
		for range 30 {
			time.Sleep(200 * time.Millisecond)
			began := time.Now()
			if wantRoute(t, c, 8, 1, true); time.Since(began) > 200*time.Millisecond {
				t.Fatalf("it took %v", time.Since(began))
			}
		}
		cluster.PortDown("w", "1")
		for _, s := range cluster.Servers[2:] {
			s.Behave(slowPolls(700*time.Millisecond, new(atomic.Int64)))
		}
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			must.Get(c.Version(t.Context()))
		}
		wantRoute(t, c, 9, 2, false)
	})
}

func TestLiarsWhoClaimVersionsAndHangDelayOnlyTheFirstRead(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers[:2] {
			s.Behave(func(honest http.Handler) http.Handler {
				boast := standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version += uint64(100 + i) })
				return standin.Hang(pbconnect.ViewServiceProveProcedure)(boast(honest))
			})
		}
		leaveInReach(cluster, 4)
		c := open(t, cluster)
		for _, longest := range []time.Duration{2 * time.Second, 300 * time.Millisecond} {
			began := time.Now()
			if wantRoute(t, c, 8, 1, true); time.Since(began) > longest {
				t.Errorf("it took %v", time.Since(began))
			}
		}
	})
}

func TestOneControllerGivesTheRoutesThatThreeWouldSign(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		rng, names := rand.New(rand.NewPCG(3, 3)), []string{"w", "hub", "fw", "e", "far"}
		signed := open(t, cluster)
		alone := must.Get(client.Open(cluster.Config, client.WithDial(reaching(cluster, 0))))
		defer alone.Close()
		for round := range 40 {
			switch port := fmt.Sprint(1 + rng.IntN(2)); rng.IntN(6) {
			case 0:
				cluster.PortDown("w", port)
			case 1, 2:
				cluster.LinkUp("w", port, "hub", port, 2+rng.Uint32N(3))
			case 3:
				cluster.Change(&pb.PlanEdit{Drains: []*pb.PlanDrain{{Target: &pb.PlanPort{Switch: 1 + rng.Uint32N(2)}, Until: cluster.Head.Header.Time + 5000}}})
			case 4: // All but one fall silent.
				for range 8 {
					cluster.Publish(cluster.Pause(30 * time.Second))
					cluster.Heartbeat("far")
				}
			default:
				cluster.Heartbeat(names[rng.IntN(len(names))])
			}
			time.Sleep(time.Second)
			for _, src := range names {
				want, _, err := signed.NextHopTable(t.Context(), src, nil)
				must.Pass(t, err)
				got, _, err := alone.NextHopTable(t.Context(), src, nil)
				if err != nil || !proto.Equal(&pb.RouteAnswer{Table: got}, &pb.RouteAnswer{Table: want}) {
					t.Fatalf("in round %d the table of %s is %v, %v; want %v", round, src, got, err, want)
				}
				for _, dst := range names {
					want, got := must.Get(signed.Route(t.Context(), src, dst)), must.Get(alone.Route(t.Context(), src, dst))
					if want.Stale, want.Age = true, got.Age; !reflect.DeepEqual(got, want) {
						t.Fatalf("in round %d got %+v, want %+v", round, got, want)
					}
				}
			}
		}
	})
}

func TestTwoLiarsAloneGiveNoFalseRoute(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.PortDown("w", "1")
		for _, s := range cluster.Servers[:2] {
			s.Behave(standin.Tamper(pbconnect.ViewServiceProveProcedure, func(r *pb.ProveResponse) {
				if len(r.Proof) > 0 {
					r.Proof[len(r.Proof)-1]++
				}
			}))
		}
		leaveInReach(cluster, 2)
		if r, err := open(t, cluster).Route(t.Context(), "w", "e"); err == nil {
			t.Errorf("got %+v", r)
		}
	})
}
