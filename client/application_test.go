package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// create fails if it is applied twice.
func create(n int) *client.Operation {
	return &client.Operation{IfRevision: new(uint64), Put: &client.ServiceSpec{
		Name: fmt.Sprint("s", n), Prefix: fmt.Sprintf("10.%d.%d.0/24", n/256, n%256), From: &client.ServiceEnd{Switch: "w"}, To: &client.ServiceEnd{Switch: "e"},
	}}
}

// createMany fills whole writes with the first services.
func createMany(t *testing.T, app *client.Application, count int) {
	var batch []*client.Operation
	for i := range count {
		if batch = append(batch, create(i)); len(batch) == client.MaxOperations {
			must.Get(app.Write(t.Context(), batch...))
			batch = nil
		}
	}
}

func writer(t *testing.T, cluster *standin.Cluster, key keys.Private[keys.Application]) *client.Application {
	return must.Get(open(t, cluster).Application(key.Secret()))
}

func TestWritesApplyInTheOrderInWhichTheyBegan(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		cluster.SaveWrites()
		var waits []func() (client.Saved, error)
		for i := range uint64(150) {
			waits = append(waits, app.Begin(t.Context(), create(1)), app.Begin(t.Context(), &client.Operation{Remove: "s1", IfRevision: new(2*i + 1)}))
		}
		for i, wait := range waits {
			if saved, err := wait(); err != nil || saved.Revision != uint64(i+1) {
				t.Fatalf("write %d: %+v, %v", i+1, saved, err)
			}
		}
		_, err := app.Write(t.Context(), create(2), create(2))
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Operation != 1 || refused.Result != pb.WriteResult_WRITE_RESULT_CONDITION_FAILED {
			t.Errorf("got %v", err)
		}
	})
}

func TestNoTwoCarriersHoldUpOrFalsifyAWrite(t *testing.T) {
	const write = pbconnect.ViewServiceWriteProcedure
	for name, fault := range map[string]standin.Behaviour{
		"silent":           standin.Hang(write),
		"without proof":    standin.Tamper(write, func(r *pb.WriteResponse) { r.Receipt = nil }),
		"claiming a rival": standin.Tamper(write, func(r *pb.WriteResponse) { r.Superseded, r.NextNumber = true, 99 }),
		"with a bad proof": standin.Tamper(write, func(r *pb.WriteResponse) { r.Receipt.Proof[len(r.Receipt.Proof)/2]++ }),
	} {
		t.Run(name, func(t *testing.T) {
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				app, servers := writer(t, cluster, cluster.Grant("shop")), cluster.Servers
				cluster.SaveWrites()
				for i := range len(servers) * len(servers) {
					a, b := servers[i/len(servers)], servers[i%len(servers)]
					a.Behave(fault)
					b.Behave(fault)
					began := time.Now()
					if saved, err := app.Write(t.Context(), create(i)); err != nil || saved.Revision != uint64(i+1) || time.Since(began) > 300*time.Millisecond {
						t.Fatalf("write %d: %+v, %v, after %v", i+1, saved, err, time.Since(began))
					}
					a.Behave(nil)
					b.Behave(nil)
				}
			})
		})
	}
}

func TestABusyHolderOfTheKeyDoesNotStarveAnother(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		busy, other := writer(t, cluster, key), writer(t, cluster, key)
		for _, s := range cluster.Servers {
			s.Behave(standin.Tamper(pbconnect.ViewServiceWriteProcedure, func(*pb.WriteResponse) { time.Sleep(standin.BlockEvery) }))
		}
		cluster.SaveWrites()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		var writing sync.WaitGroup
		writing.Go(func() {
			for i := 1; ctx.Err() == nil; i++ {
				writing.Go(func() {
					if _, err := busy.Write(t.Context(), create(i)); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(standin.BlockEvery / 4)
			}
		})
		time.Sleep(110 * time.Millisecond)
		if _, err := other.Write(ctx, create(0)); err != nil {
			t.Error(err)
		}
		cancel()
		writing.Wait()
	})
}

func TestOfTwoHoldersWithOneConditionalWriteOnlyOneWins(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		key := cluster.Grant("shop")
		first, second := writer(t, cluster, key).Begin(t.Context(), create(1)), writer(t, cluster, key).Begin(t.Context(), create(1))
		cluster.SaveWrites()
		_, a := first()
		_, b := second()
		if _, refused := errors.AsType[*client.RefusedError](errors.Join(a, b)); !refused || a != nil && b != nil {
			t.Errorf("they were told %v and %v", a, b)
		}
	})
}

func TestAnErrorSaysWhetherAWriteMayBeSaved(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		want := func(app *client.Application, words string, unconfirmed bool, operations ...*client.Operation) {
			t.Helper()
			if _, err := app.Write(t.Context(), operations...); err == nil || !strings.Contains(err.Error(), words) || errors.Is(err, client.ErrUnconfirmed) != unconfirmed {
				t.Errorf("want %q, got %v", words, err)
			}
		}
		setFresh := func(fresh bool) {
			for _, s := range cluster.Servers {
				s.SetFresh(fresh)
			}
			time.Sleep(time.Second)
		}
		want(app, "1 to 256 operations", false)
		want(app, "put or remove", false, create(0), nil)
		want(app, "bytes", false, &client.Operation{Remove: strings.Repeat("x", client.MaxWriteSize)})
		want(writer(t, cluster, keys.Generate[keys.Application]()), "no grant", false, create(0))
		setFresh(false)
		want(app, "nothing was sent", false, create(0))
		setFresh(true)
		for _, s := range cluster.Servers {
			s.Behave(standin.Hang(pbconnect.ViewServiceWriteProcedure))
		}
		want(app, "may or may not", true, create(0))
		for _, s := range cluster.Servers {
			s.Behave(nil)
		}
		stop := cluster.SaveWrites()
		if saved, err := app.Write(t.Context(), create(0)); err != nil || saved.Revision != 2 {
			t.Errorf("the lost write's number was not filled: %+v, %v", saved, err)
		}
		stop()
		cluster.Change(&pb.PlanEdit{Grants: []*pb.PlanGrant{{Name: "shop", Revoked: true}}})
		want(app, "revoked", false, create(1))
		want(app, "revoked", false, create(1))
	})
}

func TestAWatchListsEveryPageAndThenTheChanges(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app, other := writer(t, cluster, cluster.Grant("shop")), writer(t, cluster, cluster.Grant("other"))
		cluster.SaveWrites()
		const count = 40 * client.MaxOperations
		createMany(t, app, count)
		must.Get(other.Write(t.Context(), create(count)))
		next, stop := iter.Pull2(open(t, cluster).WatchServices(t.Context(), "shop"))
		defer stop()
		if u, err, _ := next(); err != nil || len(u.Changed) != count || u.Changed[0].State != "down" || u.Changed[0].Revision != 1 {
			t.Fatalf("got %d services, and %v", len(u.Changed), err)
		}
		saved := must.Get(app.Write(t.Context(), create(count+1), &client.Operation{Remove: "s9999"}))
		if u, err, _ := next(); err != nil || len(u.Changed) != 1 || u.Changed[0].Revision != saved.Revision || fmt.Sprint(u.Removed) != "[s9999]" {
			t.Fatalf("got %+v, %v", u, err)
		}
		for _, s := range cluster.Servers {
			s.Behave(standin.Hang(""))
		}
		if u, err, _ := next(); err != nil || !u.Stale || u.Version != saved.Version {
			t.Errorf("with no answers, got %+v, %v", u, err)
		}
	})
}

func TestLateWritesNarrowTheWindowAndTimelyOnesWidenIt(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		// With nothing saved, all that are begun end up late.
		window := func() int {
			ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
			defer cancel()
			begun := -1
			for ; ctx.Err() == nil; begun++ {
				app.Begin(ctx, create(0))
			}
			defer cluster.SaveWrites()()
			time.Sleep(time.Second)
			return begun
		}
		first, second := window(), window()
		stop := cluster.SaveWrites()
		for range 700 {
			app.Begin(t.Context(), create(0))
		}
		time.Sleep(time.Second)
		if stop(); first != 192 || second != 32 || window() != 192 {
			t.Errorf("%d were in flight, and then %d, or the window did not widen again", first, second)
		}
	})
}

func TestWritesThatBeginTogetherShareCallsButNotFates(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		var calls atomic.Int64
		for _, s := range cluster.Servers {
			s.Behave(standin.Tamper(pbconnect.ViewServiceWriteProcedure, func(*pb.WriteResponse) { calls.Add(1) }))
		}
		cluster.SaveWrites()
		var waits []func() (client.Saved, error)
		for i := range 100 {
			waits = append(waits, app.Begin(t.Context(), create(i/2)))
			time.Sleep(time.Millisecond)
		}
		for i, wait := range waits {
			if saved, err := wait(); saved.Revision != uint64(i+1) || (err == nil) != (i%2 == 0) {
				t.Fatalf("write %d: %+v, %v", i+1, saved, err)
			}
		}
		if calls.Load() > 12 {
			t.Errorf("they took %d calls", calls.Load())
		}
	})
}

func TestATrueProofThatAWriteIsAbsentIsNoReceipt(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		app := writer(t, cluster, cluster.Grant("shop"))
		cluster.SaveWrites()
		var earlier atomic.Pointer[pb.ProveResponse]
		var lies atomic.Int64
		for _, s := range cluster.Servers {
			s.Behave(standin.Tamper(pbconnect.ViewServiceWriteProcedure, func(r *pb.WriteResponse) {
				if r.NextNumber == 2 {
					_, proof := fact.Prove(cluster.Head.View.Tree(), lookup.Written(1, 2, ident.Hash{}))
					earlier.Store(&pb.ProveResponse{Version: r.Receipt.Version, Proof: proof})
				} else if lies.Add(1) <= 2 {
					r.Receipt = earlier.Load()
				}
			}))
		}
		must.Get(app.Write(t.Context(), create(1)))
		if saved, err := app.Write(t.Context(), create(2)); err != nil || saved.Revision != 2 || lies.Load() < 3 {
			t.Errorf("got %+v, %v", saved, err)
		}
	})
}

func TestASilentCarrierDoesNotKeepAWriteFromThoseThatCameBack(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 8 * time.Second} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			app := writer(t, cluster, cluster.Grant("shop"))
			cluster.SaveWrites()
			must.Get(app.Write(t.Context(), create(0)))
			cluster.Servers[0].Behave(standin.Hang(pbconnect.ViewServiceWriteProcedure))
			for _, s := range cluster.Servers[1:] {
				s.Behave(func(http.Handler) http.Handler {
					return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
				})
				time.AfterFunc(outage, func() { s.Behave(nil) })
			}
			back := time.Now().Add(outage)
			if _, err := app.Write(t.Context(), create(1)); err != nil || time.Since(back) > 500*time.Millisecond {
				t.Errorf("%v after an outage of %v: %v", time.Since(back), outage, err)
			}
		})
	}
}
