package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// The read polls in the old epoch, and is answered with a version of the new one, which the client has meanwhile heard of. The order
// then comes again, in a late answer to an earlier poll.
func TestAReadInFlightAcrossARecoveryVoidsNoOrder(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster, client.WithAlarm(func(err error) { t.Error(err) }))
		kept, order := cluster.Head, cluster.Abandoned(cluster.Head.View)
		recovered := make(chan struct{})
		for i, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == pbconnect.ViewServiceProveProcedure {
						<-recovered
					} else if i == 0 {
						time.Sleep(200 * time.Millisecond)
					}
					honest.ServeHTTP(w, r)
				})
			})
		}
		var asOf client.AsOf
		read := make(chan error)
		go func() {
			var err error
			_, asOf, err = c.Link(t.Context(), "w", "1")
			read <- err
		}()
		time.Sleep(50 * time.Millisecond)
		cluster.Lineage, cluster.Head = order, kept.Enter(order)
		cluster.Certify()
		later := cluster.Pause(time.Second).Version()
		for _, s := range cluster.Servers { // The old version goes, as at a restart.
			s.Ring.Add(time.Now().Add(time.Minute), later)
		}
		go func() { _, _ = c.Version(t.Context(), client.From("c2")) }()
		time.Sleep(20 * time.Millisecond)
		close(recovered)
		if err := <-read; err != nil || asOf.Version <= kept.Header.Version() {
			t.Fatalf("got %+v, %v; want a version of the new epoch", asOf, err)
		}
		time.Sleep(10 * time.Second)
		wantRoute(t, c, 8, later.Header.Version(), false)
	})
}
