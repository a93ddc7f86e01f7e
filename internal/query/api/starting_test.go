package api_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestAPlainReadWaitsForTheFirstVersionOfAControllerThatHasStarted(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		starting := api.Config{Ring: versions.NewRing(cluster.Plan, cluster.Lineage), Offer: func(*evidence.Entry) error { return nil }}
		if _, err := starting.Version(t.Context(), 0, 0); err == nil {
			t.Error("it gave a version that it lacks")
		}
		first := cluster.Servers[0].Ring.Latest()
		time.AfterFunc(time.Second, func() { starting.Ring.Add(time.Now(), first) })
		if v, err := starting.Version(t.Context(), 0, 0); v != first {
			t.Errorf("got %v", err)
		}
	})
}
