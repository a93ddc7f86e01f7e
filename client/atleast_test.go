package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestARouteIsNeverOlderThanAtLeast(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		cluster.Servers[0].Frozen = true
		cluster.PortDown("w", "1")
		must.Get(c.Route(t.Context(), "w", "e", client.AtLeast(2)))
		leaveInReach(cluster, 1)
		time.Sleep(time.Second)
		if route, err := c.Route(t.Context(), "w", "e", client.AtLeast(2)); err == nil {
			t.Errorf("got %+v", route)
		}
	})
}

func TestAtLeastAVersionThatWasGivenUpFails(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		kept := cluster.Head
		cluster.PortDown("w", "1")
		cluster.RecoverFrom(kept)
		cluster.Certify()
		c := open(t, cluster)
		must.Get(c.Route(t.Context(), "w", "e", client.AtLeast(1)))
		if route, err := c.Route(t.Context(), "w", "e", client.AtLeast(2)); err == nil || !strings.Contains(err.Error(), "gave it up") {
			t.Errorf("got %+v, %v", route, err)
		}
	})
}
