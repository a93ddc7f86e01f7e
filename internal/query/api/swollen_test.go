package api_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/query/api"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// emptyQuestions is the largest request. It takes some 12 MiB, and 10 ms, to decode.
var emptyQuestions = bytes.Repeat([]byte{2<<3 | 2, 0}, 128<<10-1)

func byAddress(r *http.Request) (key transport.Key) {
	copy(key[:], r.RemoteAddr)
	return key
}

// anonymous returns an API with no version, which tells readers apart by address.
func anonymous(t *testing.T) http.Handler {
	cluster, err := bootstrap.New(standin.Sample(), bootstrap.Options{N: 4, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	_, lineage := durable.Founding(cluster.Plan)
	return api.New(api.Config{Ring: versions.NewRing(cluster.Plan, lineage), Feed: api.NewFeed(nil), Admitted: byAddress})
}

func asker(t *testing.T) func(body io.Reader) int {
	handler := anonymous(t)
	return func(body io.Reader) int {
		request, reply := httptest.NewRequest(http.MethodPost, pbconnect.ViewServiceAskProcedure, body), httptest.NewRecorder()
		request.Header.Set("Content-Type", "application/proto")
		handler.ServeHTTP(reply, request)
		return reply.Code
	}
}

func TestLargeRequestsArePacedByTheirSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, start := asker(t), time.Now()
		for range 20 {
			ask(bytes.NewReader(emptyQuestions))
		}
		if took := time.Since(start); took < time.Second {
			t.Errorf("one reader had 5 MiB decoded in %v", took)
		}
	})
}

// late is a body's end, which comes when it is told to.
type late chan struct{}

func (l late) Read([]byte) (int, error) {
	<-l
	return 0, io.EOF
}

func TestLargeRequestsCannotAllBeDecodedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, end := asker(t), make(late)
		var decoded atomic.Int32
		var requests sync.WaitGroup
		for range 32 {
			requests.Go(func() {
				if ask(io.MultiReader(bytes.NewReader(emptyQuestions), end)) != http.StatusTooManyRequests {
					decoded.Add(1)
				}
			})
			time.Sleep(time.Second)
		}
		close(end)
		if requests.Wait(); decoded.Load() < 1 || decoded.Load() > 8 {
			t.Errorf("%d of the largest requests were decoded at once", decoded.Load())
		}
	})
}
