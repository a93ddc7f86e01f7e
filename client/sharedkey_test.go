package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
)

// delayed is a connection that delivers all that is written after a delay, even if its owner has died meanwhile.
type delayed struct {
	net.Conn
	delay time.Duration
	// sent is closed once all that was written so far is delivered.
	mu   sync.Mutex
	sent chan struct{}
}

func (c *delayed) later(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before, sent := c.sent, make(chan struct{})
	c.sent = sent
	time.AfterFunc(c.delay, func() {
		if before != nil {
			<-before
		}
		do()
		close(sent)
	})
}

func (c *delayed) Write(b []byte) (int, error) {
	data := slices.Clone(b)
	c.later(func() { _, _ = c.Conn.Write(data) })
	return len(b), nil
}

func (c *delayed) Close() error {
	c.later(func() { time.AfterFunc(time.Millisecond, func() { _ = c.Conn.Close() }) })
	return nil
}

func openDelayed(cluster *standin.Cluster, delay time.Duration) *client.Client {
	return must.Get(client.Open(cluster.Config, client.WithDial(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := cluster.Dial(ctx, address)
		return &delayed{Conn: conn, delay: delay}, err
	})))
}

// keepBusy begins a write at each tick until ctx ends. Its result waits for them, and gives their revisions by when they began.
func keepBusy(ctx context.Context, t *testing.T, app *client.Application, every time.Duration) func() map[time.Time]uint64 {
	waits := map[time.Time]func() (client.Saved, error){}
	var writing sync.WaitGroup
	writing.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(every) {
			began := time.Now()
			waits[began] = app.Begin(t.Context(), &client.Operation{Remove: "busy"})
		}
	})
	return func() map[time.Time]uint64 {
		writing.Wait()
		revisions := map[time.Time]uint64{}
		for began, wait := range waits {
			revisions[began] = must.Get(wait()).Revision
		}
		return revisions
	}
}

func TestADeadHoldersWriteNeverPassesALaterOneOfABusyHolder(t *testing.T) {
	landed := 0
	for life := 500 * time.Millisecond; life < 1500*time.Millisecond; life += 30 * time.Millisecond {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key, dying := cluster.Grant("shop"), openDelayed(cluster, 90*time.Millisecond)
			cluster.SaveWrites()
			ctx, cancel := context.WithTimeout(t.Context(), life+time.Second)
			defer cancel()
			busy := keepBusy(ctx, t, writer(t, cluster, key), 25*time.Millisecond)
			time.Sleep(100 * time.Millisecond)
			late := create(0)
			must.Get(dying.Application(key.Secret())).Begin(t.Context(), late)
			time.Sleep(life)
			dying.Close()
			died, revisions := time.Now(), busy()
			time.Sleep(6 * time.Second) // The delayed calls end.
			revision, _, err := open(t, cluster).Revision(t.Context(), "shop", late.Put.Name)
			if err == nil {
				landed++
			}
			for began, later := range revisions {
				if began.After(died) && later < revision {
					t.Fatalf("a holder that lived for %v has write %d, after write %d, which began once it had died", life, revision, later)
				}
			}
		})
	}
	if landed == 0 {
		t.Error("the busy holder kept the other out for good")
	}
}

func TestAFarHolderGetsEachWriteThroughBesideANearAndBusyOne(t *testing.T) {
	for _, every := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			key := cluster.Grant("shop")
			cluster.SaveWrites()
			ctx, cancel := context.WithCancel(t.Context())
			defer keepBusy(ctx, t, writer(t, cluster, key), every)()
			defer cancel()
			far := openDelayed(cluster, 80*time.Millisecond)
			defer time.Sleep(time.Second)
			defer far.Close()
			for i := range 5 {
				time.Sleep(time.Second)
				patience, stop := context.WithTimeout(t.Context(), 5*time.Second)
				_, err := must.Get(far.Application(key.Secret())).Write(patience, create(i))
				if stop(); err != nil {
					t.Fatalf("beside a write every %v: %v", every, err)
				}
			}
		})
	}
}
