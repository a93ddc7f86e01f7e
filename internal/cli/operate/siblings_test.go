package operate

import (
	"context"
	"fmt"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// farApart is a cluster whose controllers all measure one round trip to each other, and commit in no less than one time.
type farApart struct {
	*cluster
	trip, commit time.Duration
}

func (c farApart) Controllers(ctx context.Context) []client.Controller {
	all := c.cluster.Controllers(ctx)
	for _, own := range all {
		own.Status.CommitLatency = []*pb.LatencyBucket{{Seconds: c.commit.Seconds()}, {Seconds: 10, Count: uint64(min(c.commit, 1))}}
		for _, peer := range all {
			if peer.Name != own.Name {
				own.Status.Peers = append(own.Status.Peers, &pb.PeerStatus{Name: peer.Name, SilentFor: durationpb.New(0), RoundTrip: durationpb.New(c.trip), Voting: true})
			}
		}
	}
	return all
}

func (c farApart) apply(t *testing.T, args ...string) (err error) {
	root := &cobra.Command{Use: "cairnctl"}
	root.AddCommand(Commands(func() (*Connection, error) {
		connection, err := c.connect()
		connection.Cluster = c
		return connection, err
	})...)
	root.SetArgs(append([]string{"plan", "apply"}, args...))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	synctest.Test(t, func(t *testing.T) { err = root.ExecuteContext(t.Context()) })
	return err
}

func TestAPromiseShorterThanTheRoundTripsIsRefused(t *testing.T) {
	s := founded(t)
	far := farApart{&s.cluster, 80 * time.Millisecond, 0}
	must.Pass(t, far.apply(t, s.signed("--latency 600ms"))) // It is too short as well, but a step the right way.
	must.Pass(t, far.apply(t, s.signed("--latency 3s")))
	must.Pass(t, far.apply(t, s.signed("--latency 1600ms")))
	for _, flags := range []string{"--latency 50ms", "--latency 1s", "--latency 50ms --threshold 1"} {
		s.holds(flags, fmt.Sprint(far.apply(t, s.signed(flags))), []string{"answers in 80ms", "promise of 1.6s", "--force"})
	}
	file := s.signed("--latency 50ms")
	s.holds("with no figures", fmt.Sprint(farApart{&s.cluster, 0, 0}.apply(t, file)), []string{"too few controllers", "--force"})
	s.holds("with slow disks", fmt.Sprint(farApart{&s.cluster, time.Millisecond, time.Second}.apply(t, file)), []string{"commits take over 1s", "--force"})
	must.Pass(t, far.apply(t, file, "--force"))
}

func TestADryRunOnAStalePlanSaysSo(t *testing.T) {
	s := founded(t)
	s.says("quorum lost")
	s.says("cairnctl undrain w2 3 --dry-run", "is stale", "no drain")
}

func TestAChangeIsSignedThroughALink(t *testing.T) {
	s := founded(t)
	s.says("cairnctl plan draft change --wire w1,1,w2,1,2")
	must.Pass(t, os.Symlink("change", "link"))
	s.says("cairnctl plan sign link --key run/operators/operator1.key")
	s.says("cairnctl plan check change", "1 of the 2")
}

func TestTheRoundTripIsSetApartFromThePromise(t *testing.T) {
	s := founded(t)
	far := farApart{&s.cluster, 45 * time.Millisecond, 0}
	must.Pass(t, far.apply(t, s.signed("--round-trip 60ms --latency 1s")))
	must.Pass(t, far.apply(t, s.signed("--latency 500ms")))
	s.holds("a shorter one", fmt.Sprint(far.apply(t, s.signed("--round-trip 20ms"))), []string{"answers in 45ms", "allows for 20ms", "--force"})
}
