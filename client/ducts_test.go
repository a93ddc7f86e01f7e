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

// A controller of the seventh release leaves the ducts out of its proof, and so may a liar.
func TestEveryReadOfALinkGivesItsDucts(t *testing.T) {
	for _, leftOut := range []bool{false, true} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			cluster.Change(&pb.PlanEdit{Wire: []*pb.PlanLink{{A: 0, APort: "z", B: 1, BPort: "z", Floor: 1, Ducts: "i70;i80"}}})
			var scans atomic.Int32
			for _, s := range cluster.Servers {
				s.Behave(func(honest http.Handler) http.Handler {
					return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						if asked := new(pb.ProveRequest); r.URL.Path == pbconnect.ViewServiceProveProcedure {
							must.Pass(t, asked.UnmarshalVT(must.Get(io.ReadAll(r.Body))))
							if asked.Ducts = asked.Ducts && !leftOut; asked.GetScan() != nil {
								scans.Add(1)
							}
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
			if (scans.Load() > 0) != leftOut {
				t.Errorf("it took %d scans, with the ducts left out: %v", scans.Load(), leftOut)
			}
		})
	}
}
