package api_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func firstServer(t *testing.T, cluster *standin.Cluster) *remote.Server {
	server := remote.Controller(transport.NewIdentity(cluster.Reader), cluster.Dial, &cluster.Plan.Roster().Members[0])
	t.Cleanup(server.Close)
	return server
}

func TestAKeyThatIsRemovedDuringItsCallGetsNoAnswer(t *testing.T) {
	for _, name := range []string{"w", "nowhere"} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			time.AfterFunc(500*time.Millisecond, func() {
				next := &pb.PlanAccess{Key: keys.Generate[keys.Reader]().Public().Bytes(), Role: plan.Reader, Name: "next"}
				cluster.Change(&pb.PlanEdit{Access: []*pb.PlanAccess{{Key: cluster.Reader.Public().Bytes()}, next}})
			})
			if r, err := firstServer(t, cluster).Switch(t.Context(), &pb.SwitchRequest{Name: name, Version: 2}); connect.CodeOf(err) != connect.CodePermissionDenied {
				t.Errorf("got %v, %v", r, err)
			}
		})
	}
}

// readAfterALoss makes a plain read at a server that has heard of a recovery, which gave up so many of its versions.
// The recovered view takes so long to fetch.
func readAfterALoss(t *testing.T, lost int, fetch time.Duration) (asOf *pb.AsOf, err error) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		kept := cluster.Head
		for range lost {
			time.Sleep(time.Second)
			cluster.Certify()
		}
		cluster.RecoverFrom(kept)
		cluster.Servers[0].Ring.SetLineage(cluster.Lineage)
		defer time.AfterFunc(fetch, func() { cluster.Certify() }).Stop()
		var r *pb.SwitchResponse
		r, err = firstServer(t, cluster).Switch(t.Context(), &pb.SwitchRequest{Name: "w"})
		asOf = r.GetAsOf()
	})
	return asOf, err
}

func TestAfterALossAServerGivesTheLastKeptVersion(t *testing.T) {
	if asOf, err := readAfterALoss(t, 2, time.Hour); err != nil || asOf.Version != 1 || !asOf.Stale {
		t.Errorf("got %v, %v", asOf, err)
	}
}

func TestAfterALongLossAServerWithNoArchiveStillAnswers(t *testing.T) {
	if asOf, err := readAfterALoss(t, 10, 10*time.Second); err != nil || asOf.Epoch != 2 {
		t.Errorf("got %v, %v", asOf, err)
	}
	if asOf, err := readAfterALoss(t, 10, time.Hour); err == nil || !strings.Contains(err.Error(), "a recovery gave up") {
		t.Errorf("one that is cut off gives %v, %v", asOf, err)
	}
}
