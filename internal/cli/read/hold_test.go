package read

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

func TestCommandsNeitherUseUpHoldsNorNeedThem(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		for round := range 10 {
			cluster.Certify()
			if out, err := run(t, cluster, "audit"); err != nil {
				t.Fatalf("in round %d: %v\n%s", round, err, out)
			}
			if time.Sleep(time.Second); round >= 5 && round < 9 {
				cluster.Certify()
				must.Get(c.Hold(t.Context()))
			}
		}
	})
}
