package client_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// The first controllers that are asked leave the ducts out of their proofs.
func TestEveryReadOfALinkGivesItsDucts(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "z", B: 1, BPort: "z", Floor: 1, Ducts: "i70;i80"}}})
		var asks atomic.Int32
		for _, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if asked := new(pb.ProveRequest); r.URL.Path == pbconnect.ViewServiceProveProcedure {
						must.Pass(t, asked.UnmarshalVT(must.Get(io.ReadAll(r.Body))))
						asked.Ducts = asked.Ducts && asks.Add(1) > 2
						r.Body = io.NopCloser(bytes.NewReader(must.Get(asked.MarshalVT())))
					}
					honest.ServeHTTP(w, r)
				})
			})
		}
		c := open(t, cluster)
		for _, name := range []string{"w", "hub"} {
			if l, _, err := c.Link(t.Context(), name, "z"); err != nil || l.Ducts != "i70;i80" {
				t.Errorf("at %s the link is %v, %v", name, l, err)
			}
			sw, _, err := c.Switch(t.Context(), name)
			if err != nil || slices.ContainsFunc(sw.Links, func(l *client.Link) bool { return (l.APort == "z") != (l.Ducts == "i70;i80") }) {
				t.Errorf("got %v, %v", sw, err)
			}
		}
	})
}
