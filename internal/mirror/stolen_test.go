package mirror_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestWhatAClientSendsToAFalseMirrorOpensNoTrueOne(t *testing.T) {
	cluster := sample(t)
	var sent atomic.Value
	impostor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent.Store(r.Header.Get(remote.TokenHeader))
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer impostor.Close()
	c := must.Get(client.Open(cluster.Config, client.WithMirror(impostor.URL)))
	defer c.Close()
	if _, err := c.Version(t.Context()); err == nil {
		t.Fatal("the false mirror was believed")
	}
	status, _ := follow(t, cluster, false).get("/console/state", "Via", "a stranger", remote.TokenHeader, sent.Load().(string))
	known.Wrong(t, "mirror-token-stolen", status, http.StatusUnauthorized, http.StatusOK)
}
