package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

// Another holder's writes have been sent, and take the first numbers of six puts of one service. The last write is of another.
func TestAWriteThatLosesItsNumberUndoesNoLaterOne(t *testing.T) {
	for taken, wantFailed := range map[int]int{3: 3, 7: 0} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key := cluster.GrantUnder(evidence.Rules3, "shop")
			former, app := writer(t, cluster, key), writer(t, cluster, key)
			for i := range taken {
				former.Begin(t.Context(), create(100+i))
			}
			time.Sleep(50 * time.Millisecond)
			var waits []func() (client.Saved, error)
			for i := range 6 {
				put := create(1)
				put.IfRevision, put.Put.Prefix = nil, fmt.Sprintf("10.9.%d.0/24", i)
				waits = append(waits, app.Begin(t.Context(), put))
				time.Sleep(7 * time.Millisecond) // They leave in several calls.
			}
			other := app.Begin(t.Context(), create(2))
			cluster.SaveWrites()
			failed, newest := 0, uint64(0)
			for i, wait := range waits {
				saved, err := wait()
				if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
					failed++
				} else if err != nil || saved.Revision < newest {
					t.Errorf("put %d is saved as %d, after %d: %v", i, saved.Revision, newest, err)
				}
				newest = max(newest, saved.Revision)
			}
			if must.Get(other()); failed != wantFailed {
				t.Errorf("with %d numbers taken, %d puts failed", taken, failed)
			}
		})
	}
}
