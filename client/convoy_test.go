package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

func TestARevocationAmidASharedCallTellsEachWriteItsFateSoon(t *testing.T) {
	for silent := range 3 {
		t.Run(fmt.Sprint(silent, " silent"), func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				const begun, kept = 50, 7
				app := writer(t, cluster, cluster.Grant("shop"))
				for _, s := range cluster.Servers[:silent] {
					s.Behave(standin.Hang(pbconnect.ViewServiceWriteProcedure))
				}
				var waits []func() (client.Saved, error)
				for i := range begun {
					waits = append(waits, app.Begin(t.Context(), create(i)))
					time.Sleep(100 * time.Microsecond)
				}
				time.Sleep(time.Second)
				cluster.SaveFirst(kept)
				cluster.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "shop", Revoked: true}}})
				revoked := time.Now()
				for i, wait := range waits {
					saved, err := wait()
					if i < kept && (err != nil || saved.Revision != uint64(i+1)) || i >= kept && !errors.Is(err, client.ErrNotGranted) || time.Since(revoked) > time.Second {
						t.Fatalf("write %d, after %v: %+v, %v", i+1, time.Since(revoked), saved, err)
					}
				}
			})
		})
	}
}

func TestAWriteThatWasGivenUpPutsNoLaterOnesOutOfOrder(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		if _, err := app.Write(t.Context(), create(0)); !errors.Is(err, client.ErrUnconfirmed) {
			t.Fatal(err)
		}
		put, remove := app.Begin(t.Context(), create(1)), app.Begin(t.Context(), &client.Operation{Remove: create(1).Put.Name})
		cluster.SaveWrites()
		if first, second := must.Get(put()), must.Get(remove()); first.Revision > second.Revision {
			t.Errorf("the put has the number %d, and the removal that began after it %d", first.Revision, second.Revision)
		}
	})
}
