package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// FuzzReplies splices bytes into one kind of reply, from the only controller that is asked. A read
// may then fail, but a fact that it gives is true.
func FuzzReplies(f *testing.F) {
	cluster := standin.New(f, standin.Sample())
	read := func(name string) []byte {
		b, err := os.ReadFile(filepath.Join(filepath.Dir(cluster.Config), name))
		if err != nil {
			f.Fatal(err)
		}
		return b
	}
	key, trust := string(read(config.KeyFile)), read(config.TrustFile)
	procedures := []string{pbconnect.ViewServiceHeadProcedure, pbconnect.ViewServiceProveProcedure, pbconnect.ViewServiceAskProcedure}
	for procedure := range uint8(len(procedures)) {
		f.Add(procedure, uint16(0), uint16(0), []byte{})
		f.Add(procedure, uint16(40), uint16(1), []byte{0xff})
		f.Add(procedure, uint16(0), uint16(1<<16-1), []byte{0x0a, 0, 0x12, 0})
	}
	f.Fuzz(func(t *testing.T, procedure uint8, at, drop uint16, insert []byte) {
		cluster.Servers[0].Behave(func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				recorded := httptest.NewRecorder()
				honest.ServeHTTP(recorded, r)
				body := recorded.Body.Bytes()
				if r.URL.Path == procedures[int(procedure)%len(procedures)] {
					from := min(int(at), len(body))
					body = slices.Concat(body[:from], insert, body[min(from+int(drop), len(body)):])
				}
				w.Header().Set("Content-Type", recorded.Header().Get("Content-Type"))
				_, _ = w.Write(body)
			})
		})
		c, err := client.New(key, trust)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		ctx, honest := t.Context(), drop == 0 && len(insert) == 0
		if !honest { // A reply with no version is waited out for 10 s, which the fuzzer takes for a hang.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, 2*time.Second)
			defer cancel()
		}
		link, _, err := c.Link(ctx, "w", "2", client.From("c1"))
		_, routeErr := c.Route(ctx, "w", "e", client.From("c1"))
		if err == nil && (link.B != "hub" || link.Cost != 2) {
			t.Fatalf("it believed %v", link)
		}
		if honest && (err != nil || routeErr != nil) {
			t.Fatalf("honest replies: %v, %v", err, routeErr)
		}
	})
}
