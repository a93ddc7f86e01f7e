package client_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// For a second after its start, a controller with no quorum answers a poll with no version, whatever its disk holds.
func TestNoReaderFollowsAnAbandonedOrderWhileHonestControllersStart(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		order := cluster.Abandoned(cluster.Head.View)
		cluster.Servers[0].Frozen = true
		cluster.PortDown("w", "1")
		cluster.Servers[0].Ring.SetLineage(order)
		started := time.Now()
		for _, s := range cluster.Servers[1:] {
			s.Behave(head(func(h *pb.HeadResponse) {
				if time.Since(started) < time.Second {
					h.Reset()
					h.Stale = true
				}
			})(s))
		}
		c := open(t, cluster)
		trust := c.Trust()
		_, _ = c.Version(t.Context())
		if time.Sleep(5 * time.Second); !bytes.Equal(c.Trust(), trust) {
			t.Error("the client has followed the order, with six honest controllers in reach that hold a later version")
		}
	})
}
