package client_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

// beginInOrder begins writes of as many services, a while apart, and demands that all are saved in that order.
func beginInOrder(t *testing.T, app *client.Application, first, count int, gap func() time.Duration, meanwhile func()) {
	var waits []func() (client.Saved, error)
	for i := range count {
		waits = append(waits, app.Begin(t.Context(), create(first+i)))
		time.Sleep(gap())
	}
	meanwhile()
	var revisions []uint64
	for i, wait := range waits {
		saved, err := wait()
		if revisions = append(revisions, saved.Revision); err != nil {
			t.Errorf("write %d: %v", first+i, err)
		}
	}
	if !slices.IsSorted(revisions) {
		t.Errorf("the writes from %d are saved as %v", first, revisions)
	}
}

func TestARestartedWritersWritesKeepTheirOrder(t *testing.T) {
	for _, taken := range []int{1, 3, 7, 40} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key, former := cluster.Grant("shop"), open(t, cluster)
			app := must.Get(former.Application(key.Secret()))
			for i := range taken {
				app.Begin(t.Context(), create(100+i))
			}
			time.Sleep(50 * time.Millisecond)
			former.Close()
			beginInOrder(t, writer(t, cluster, key), 0, 7, func() time.Duration { return 7 * time.Millisecond }, func() { cluster.SaveWrites() })
		})
	}
}

// The dead process's first write is lost on its way, so the second waits at the controllers for that number.
func TestADeadWritersLastWriteDoesNotApplyAfterItsSuccessors(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key, former := cluster.Grant("shop"), open(t, cluster)
		app := must.Get(former.Application(key.Secret()))
		cluster.SaveWrites()
		must.Get(app.Write(t.Context(), create(0)))
		allBehave(cluster, standin.Hang(""))
		app.Begin(t.Context(), create(1))
		time.Sleep(20 * time.Millisecond)
		allBehave(cluster, nil)
		app.Begin(t.Context(), &client.Operation{Remove: "s2"})
		time.Sleep(20 * time.Millisecond)
		former.Close()

		saved := must.Get(writer(t, cluster, key).Write(t.Context(), create(2)))
		time.Sleep(time.Second)
		reader := open(t, cluster)
		grant, _, err := reader.Grant(t.Context(), "shop")
		if err != nil || grant.NextNumber != saved.Revision+2 {
			t.Fatalf("no write of the dead process came after number %d: %v, %v", saved.Revision, grant, err)
		}
		if revision, _, err := reader.Revision(t.Context(), "shop", "s2"); err != nil || revision != saved.Revision {
			t.Errorf("the service has the revision %d, %v", revision, err)
		}
	})
}

func TestHoldersOfOneKeyEachKeepTheirOrder(t *testing.T) {
	for seed := range uint64(4) {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key := cluster.Grant("shop")
			cluster.SaveWrites()
			var holders sync.WaitGroup
			for holder := range 3 {
				app, random := writer(t, cluster, key), rand.New(rand.NewPCG(seed, uint64(holder)))
				holders.Go(func() {
					beginInOrder(t, app, 40*holder, 40, func() time.Duration { return time.Duration(random.IntN(30)) * time.Millisecond }, func() {})
				})
			}
			holders.Wait()
		})
	}
}
