package client_test

import (
	"bytes"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestALiarCannotFillAReadersMemory(t *testing.T) {
	// Two bytes make an empty item of a list, which takes some fifty times as much once decoded.
	changes, details := bytes.Repeat([]byte{4<<3 | 2, 0}, 2<<20), bytes.Repeat([]byte(`{"type":"x"},`), 1<<16)
	for name, lie := range map[string]http.HandlerFunc{
		"millions of empty items": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/proto")
			_, _ = w.Write(changes)
		},
		"an endless error": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusServiceUnavailable)
			for _, err := w.Write([]byte(`{"details":[`)); err == nil; {
				_, err = w.Write(details)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := standin.New(t, standin.Sample())
			cluster.Servers[0].Behave(func(http.Handler) http.Handler {
				mux := http.NewServeMux()
				mux.Handle(pbconnect.ViewServiceHeadProcedure, lie)
				return mux
			})
			c := open(t, cluster)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := c.Route(t.Context(), "w", "e", client.From("c1"))
			runtime.ReadMemStats(&after)
			if used := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || used > 64 {
				t.Errorf("one poll allocated %d MiB, and gave the error %.200v", used, err)
			}
		})
	}
}

func TestAHugeStatusIsRefused(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		cluster.Servers[0].Behave(standin.Tamper(pbconnect.ViewServiceStatusProcedure, func(s *pb.ServerStatus) { s.Why = strings.Repeat("x", 2<<20) }))
		if all := open(t, cluster).Controllers(t.Context()); all[0].Err == nil || all[1].Err != nil {
			t.Errorf("the liar's status gave %v, and an honest one %v", all[0].Err, all[1].Err)
		}
	})
}
