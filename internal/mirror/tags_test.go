package mirror_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/cli"
	"github.com/cairn-sdn/cairn/internal/net/web"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// through returns a client that reaches the mirror by way of a proxy.
func (m *running) through(cluster *standin.Cluster, behaviour standin.Behaviour) *client.Client {
	proxy := httptest.NewServer(behaviour(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: m.address})))
	m.t.Cleanup(proxy.Close)
	c := must.Get(client.Open(cluster.Config, client.WithMirror(proxy.URL)))
	m.t.Cleanup(c.Close)
	return c
}

func (m *running) command(cluster *standin.Cluster, line string) string {
	var out bytes.Buffer
	cli.Run(m.t.Context(), append(strings.Fields(line), "--config", cluster.Config, "--mirror", m.address), nil, &out, &out)
	return out.String()
}

func TestAReadIsNoOlderThanTheWatchBeforeIt(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("w", "1")
	m.await(2, false)
	for name, learn := range map[string]func(*client.Client){
		"a watch": func(c *client.Client) {
			for u, err := range c.Watch(t.Context(), client.AsOf{Version: 1}, false) {
				if must.Pass(t, err); u.Version == 2 {
					return
				}
			}
		},
		"a diff":    func(c *client.Client) { must.Get(c.Diff(t.Context(), 1, 0, false)) },
		"a history": func(c *client.Client) { must.Get(c.History(t.Context(), "w", "1", 0, 1)) },
	} {
		// Every poll is as old as one that was shared from before the change.
		c := m.through(cluster, func(mirror http.Handler) http.Handler {
			mux := http.NewServeMux()
			mux.Handle("/", mirror)
			mux.Handle(pbconnect.ViewServiceHeadProcedure, standin.Tamper(pbconnect.ViewServiceHeadProcedure, func(h *pb.HeadResponse) { h.Version = 1 })(mirror))
			return mux
		})
		learn(c)
		if link, asOf, err := c.Link(t.Context(), "w", "1"); err != nil || link.Up {
			t.Errorf("after %s gave the cut, a read gave %v at %+v, %v", name, link, asOf, err)
		}
	}
}

func TestASlowWatcherIsToldThatItsUpdatesAreStale(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	watcher := must.Get(client.Open(cluster.Config, client.WithMirror(m.address))) // It reads nothing else, which would make its updates stale too.
	defer watcher.Close()
	last := uint64(0)
	for u, err := range watcher.Watch(t.Context(), client.AsOf{Version: 1}, false) {
		switch must.Pass(t, err); {
		case last == 0:
			for cost := range uint32(5) {
				cluster.LinkUp("w", "1", "hub", "1", 2+cost)
				m.await(cluster.Head.Header.Version(), false)
			}
			// Once the mirror has been stale, the time for which it called those versions fresh is over.
			for _, fresh := range []bool{false, true} {
				for _, s := range cluster.Servers {
					s.SetFresh(fresh)
				}
				m.await(6, !fresh)
			}
		case u.Version > last+1 || len(u.Differences) != int(u.Version-last):
			t.Fatalf("after version %d came %+v", last, u)
		case u.Version < 6 && (!u.Stale || u.Age < time.Second):
			t.Errorf("long after version 6, the watch gave %+v", u.AsOf)
		case u.Version == 6 && !u.Stale:
			return
		}
		last = u.Version
	}
}

func TestAWatchTurnsStaleBeforeItGivesUpOnASilentMirror(t *testing.T) {
	cluster := sample(t)
	var calls atomic.Pointer[context.Context]
	paused := httptest.NewServer(web.Speaking(connect.NewServerStreamHandlerSimple(pbconnect.MirrorServiceWatchProcedure,
		func(ctx context.Context, _ *pb.WatchRequest, stream *connect.ServerStream[pb.WatchResponse]) error {
			calls.CompareAndSwap(nil, &ctx)
			err := stream.Send(&pb.WatchResponse{AsOf: &pb.AsOf{Version: 1}, Root: make([]byte, 32), FreshUntil: durationpb.New(time.Second / 2)})
			<-ctx.Done()
			return err
		})))
	defer paused.Close()
	c := must.Get(client.Open(cluster.Config, client.WithMirror(paused.URL)))
	defer c.Close()
	for u, err := range c.Watch(t.Context(), client.AsOf{}, false) {
		if must.Pass(t, err); u.Stale {
			if time.Sleep(time.Second / 4); (*calls.Load()).Err() != nil {
				t.Error("the watcher was told only once the connection was given up")
			}
			return
		}
	}
}

func TestAWatchJoinsTheLargestVersion(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, false)
	const flows = 40_000
	cluster.AddFlows("w", flows)
	for u, err := range m.Watch(t.Context(), client.AsOf{Version: 1}, true) {
		if must.Pass(t, err); len(u.Differences) > 0 {
			if whole := (&pb.WatchResponse{Differences: u.Differences}); u.Version != 2 || len(u.Differences) != flows || whole.SizeVT() < 1100<<10 {
				t.Errorf("version %d came with %d differences, of %d bytes", u.Version, len(u.Differences), whole.SizeVT())
			}
			return
		}
	}
}

func TestThePastSaysWhereItEnds(t *testing.T) {
	cluster := sample(t)
	m := follow(t, cluster, true)
	cluster.PortDown("w", "1")
	at := time.UnixMicro(cluster.Head.Header.Time).UTC().Format(time.RFC3339Nano)
	m.await(2, false)
	for _, s := range cluster.Servers {
		s.Stop()
	}
	m.await(2, true)
	for command, want := range map[string]string{
		"diff 1":                  "version 2, STALE",
		"diff 1 --json":           `"stale": true`,
		"history":                 "version 2, STALE",
		"history w 1 --json":      `"stale": true`,
		"why w e " + at:           "NOT SEARCHED",
		"history w 11":            `port "11" of w has no link`,
		"history w 11 --before 2": `port "11" of w has no link`,
		"history w 1 --before 1":  "no such change",
	} {
		if out := m.command(cluster, command); !strings.Contains(out, want) {
			t.Errorf("%s: no %q in:\n%s", command, want, out)
		}
	}
}

func TestACallAboutThePastEndsWithTheClientOrTheMirror(t *testing.T) {
	for name, call := range map[string]func(*client.Client) error{
		"diff": func(c *client.Client) error {
			_, err := c.Diff(context.Background(), 1, 0, false)
			return err
		},
		"history": func(c *client.Client) error {
			_, err := c.PlanHistory(context.Background(), 0, 1)
			return err
		},
		"why": func(c *client.Client) error {
			for _, err := range c.RouteHistory(context.Background(), "w", "e", time.Now(), time.Now().Add(time.Second)) {
				return err
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := sample(t)
			m := follow(t, cluster, true)
			for _, want := range []error{context.Canceled, client.ErrUnavailable} {
				// The mirror freezes when the call arrives.
				frozen, freeze := context.WithCancel(context.Background())
				c := m.through(cluster, func(mirror http.Handler) http.Handler {
					return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						if r.URL.Path == pbconnect.ViewServiceHeadProcedure && frozen.Err() == nil {
							mirror.ServeHTTP(w, r)
							return
						}
						freeze()
						standin.Hang("")(mirror).ServeHTTP(w, r.WithContext(t.Context()))
					})
				})
				if errors.Is(want, context.Canceled) {
					context.AfterFunc(frozen, c.Close)
				}
				result := make(chan error, 1)
				go func() { result <- call(c) }()
				select {
				case err := <-result:
					if !errors.Is(err, want) {
						t.Errorf("got %v, want %v", err, want)
					}
				case <-time.After(patience):
					t.Fatalf("the call did not end with %v", want)
				}
			}
		})
	}
}
