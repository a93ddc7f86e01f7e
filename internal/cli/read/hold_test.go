package read

import (
	"net/http"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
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

func TestCommandsNeedNoHoldWhileControllersAreDown(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial)))
		defer c.Close()
		for range 4 {
			must.Get(c.Hold(t.Context()))
			cluster.Certify()
			time.Sleep(time.Second)
		}
		cluster.Servers[0].Stop()
		for _, s := range cluster.Servers[1:] { // So that the dead one fails first.
			s.Behave(delaying(pbconnect.ViewServiceHeadProcedure, 10*time.Millisecond))
		}
		want(t, cluster, "audit", "fresh")
	})
}

func delaying(procedure string, by time.Duration) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == procedure {
				time.Sleep(by)
			}
			honest.ServeHTTP(w, r)
		})
	}
}
