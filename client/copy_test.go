package client_test

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func mustMatch(t *testing.T, c *client.Client, local *client.Copy) client.AsOf {
	t.Helper()
	got, asOf, err := local.Network()
	must.Pass(t, err)
	want, proved, err := c.Network(t.Context(), client.At(asOf.Version))
	must.Pass(t, err)
	whole := func(n client.Network) proto.Message {
		return &pb.NetworkResponse{Switches: n.Switches, Links: n.Links, Policies: n.Policies}
	}
	if asOf.Root != proved.Root || !proto.Equal(whole(got), whole(want)) {
		t.Fatalf("at version %d the copy has %v, want %v", asOf.Version, got, want)
	}
	return asOf
}

// nextChange returns the next update that changes anything.
func nextChange(t *testing.T, next func() (client.Update, error, bool)) client.Update {
	t.Helper()
	for range 100 {
		u, err, _ := next()
		if must.Pass(t, err); len(u.Differences) > 0 {
			return u
		}
	}
	t.Fatal("nothing has changed for a hundred heartbeats")
	return client.Update{}
}

// sending has a controller answer Follow with the true runs, altered.
func sending(runs <-chan *pb.CertifiedRun, alter func(*pb.CertifiedRun)) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		mux := http.NewServeMux()
		mux.Handle("/", honest)
		mux.Handle(pbconnect.ViewServiceFollowProcedure, connect.NewServerStreamHandlerSimple(pbconnect.ViewServiceFollowProcedure,
			func(ctx context.Context, _ *pb.FollowRequest, stream *connect.ServerStream[pb.CertifiedRun]) error {
				for {
					select {
					case run := <-runs:
						alter(run)
						_ = stream.Send(run)
					case <-ctx.Done():
						return nil
					}
				}
			}))
		return mux
	}
}

func TestACopyGivesEachVersionWhateverItsNearestControllersSend(t *testing.T) {
	for name, c := range map[string]struct {
		alter  func(*pb.CertifiedRun)
		proven bool
	}{
		"the truth":         {},
		"altered entries":   {func(r *pb.CertifiedRun) { r.Blocks[0].Entries[0][20]++ }, true},
		"too few votes":     {func(r *pb.CertifiedRun) { r.Certificate.Votes = r.Certificate.Votes[:4] }, true},
		"blocks told twice": {func(r *pb.CertifiedRun) { r.Blocks = append(r.Blocks, r.Blocks...) }, true},
		"no blocks":         {func(r *pb.CertifiedRun) { r.Blocks = nil }, true},
		"late blocks":       {func(*pb.CertifiedRun) { time.Sleep(time.Second) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				runs := make(chan *pb.CertifiedRun, 64)
				for i, s := range cluster.Servers {
					if i >= 2 {
						s.Behave(after(10 * time.Millisecond))
					} else if c.alter != nil {
						s.Behave(sending(runs, c.alter))
					}
				}
				var liars sync.Map
				reader := open(t, cluster, client.WithAlarm(func(err error) { liars.Store(strings.Fields(err.Error())[0], true) }))
				local := must.Get(reader.Copy(t.Context()))
				defer local.Close()
				next, stop := iter.Pull2(local.Watch(t.Context(), mustMatch(t, reader, local)))
				defer stop()
				for cost := uint32(2); cost < 22; cost++ {
					time.Sleep(33 * time.Millisecond)
					cluster.LinkUp("w", "1", "hub", "1", cost)
					v, committed := cluster.Servers[0].Ring.Latest(), time.Now()
					runs <- proto.CloneOf(&pb.CertifiedRun{Blocks: []*pb.Block{v.Block}, Certificate: v.Proof.Certificate})
					u := nextChange(t, next)
					if u.Version != v.Header.Version() || u.Root != v.Header.Root || u.Stale || u.Differences[0].GetLink().GetAfter().GetCost() != cost {
						t.Fatalf("version %d came as %+v", v.Header.Version(), u)
					}
					if lag := time.Since(committed); c.alter == nil && lag > 0 || lag > 250*time.Millisecond {
						t.Errorf("version %d took %v of simulated time", u.Version, lag)
					}
				}
				mustMatch(t, reader, local)
				caught := 0
				for who := range liars.Range {
					if caught++; who != "c1" && who != "c2" {
						t.Errorf("%v was blamed", who)
					}
				}
				if c.proven != (caught > 0) {
					t.Errorf("%d liars were caught", caught)
				}
				time.Sleep(2 * time.Second)
			})
		})
	}
}

func after(delay time.Duration) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(delay)
			honest.ServeHTTP(w, r)
		})
	}
}

func TestACopyFollowsPoliciesSilenceAndMembers(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		local := must.Get(c.Copy(t.Context()))
		defer local.Close()
		next, stop := iter.Pull2(local.Watch(t.Context(), local.Version()))
		defer stop()

		step, _ := cluster.Remove(7)
		cluster.Publish(step)
		cluster.Change(&pb.PlanEdit{Policies: []*pb.PlanPolicy{{FromRegion: "west", ToRegion: "east"}}})
		nextChange(t, next)
		if u := nextChange(t, next); len(u.Differences) != 2 || u.Differences[1].GetPolicy().GetBefore().GetViaRole() != "firewall" || len(c.Membership().Names) != 6 {
			t.Errorf("the policy went as %v, and the members are %v", u, c.Membership().Names)
		}
		cluster.Publish(cluster.Pause(time.Hour))
		if u := nextChange(t, next); len(u.Differences) != 5 || !u.Differences[0].GetSwitch().GetAfter().GetSilent() {
			t.Errorf("the switches fell silent as %v", u)
		}
		mustMatch(t, c, local)
		if sw, _, err := local.Switch("hub"); err != nil || !sw.Silent || len(sw.Links) != 4 {
			t.Errorf("got %v, %v", sw, err)
		}
		if _, _, err := local.Link("hub", "9"); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("a port with no link gave %v", err)
		}

		for _, s := range cluster.Servers[1:] {
			s.SetFresh(false)
		}
		time.Sleep(time.Second)
		if u, err, _ := next(); !u.Stale || !local.Version().Stale {
			t.Errorf("on the word of one, the watch gave %+v, %v", u, err)
		}
		if _, err := local.Sync(t.Context()); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("on the word of one, Sync gave %v", err)
		}
		c.Close()
		if _, err, _ := next(); !errors.Is(err, context.Canceled) {
			t.Errorf("the watch of a closed client gave %v", err)
		}
	})
}

func TestACopyThatNobodyAnswersSaysWhy(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers {
			s.Behave(standin.Hang(""))
		}
		if _, err := open(t, cluster).Copy(t.Context()); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "7 of 7 controllers do not answer") {
			t.Errorf("got %v", err)
		}
	})
}
