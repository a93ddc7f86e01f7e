package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// overloaded runs a read while each server's questions wait for so long, and versions last 0.8 s. The read has 5 s.
func overloaded(t *testing.T, wait func(server int) time.Duration, read func(context.Context, *client.Client) error) (err error) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		const versionEvery = 200 * time.Millisecond
		c := must.Get(client.Open(cluster.Config, client.WithDial(cluster.Dial), client.WithAlarm(func(err error) { t.Error(err) })))
		defer c.Close()
		wantRoute(t, c, 8, 1, false)
		for i, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == pbconnect.ViewServiceAskProcedure || r.URL.Path == pbconnect.ViewServiceProveProcedure {
						time.Sleep(wait(i))
					}
					honest.ServeHTTP(w, r)
				})
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var storm sync.WaitGroup
		storm.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(versionEvery) {
				v := cluster.Pause(versionEvery).Version()
				v.Block = nil // The ring then counts it as 12,000 reports.
				for _, s := range cluster.Servers {
					s.Ring.Add(time.Now(), v)
				}
			}
		})
		time.Sleep(versionEvery / 2)
		err = read(ctx, c)
		cancel()
		storm.Wait()
		time.Sleep(5 * time.Second)
	})
	return err
}

func TestAReadSurvivesALongOverload(t *testing.T) {
	waits := map[string]func(int) time.Duration{
		"all wait":         func(int) time.Duration { return 1500 * time.Millisecond },
		"two answer early": func(server int) time.Duration { return time.Duration(server/2) * 800 * time.Millisecond },
	}
	reads := map[string]func(context.Context, *client.Client) error{
		"a route": func(ctx context.Context, c *client.Client) error {
			_, err := c.Route(ctx, "w", "e")
			return err
		},
		"a link": func(ctx context.Context, c *client.Client) error {
			_, _, err := c.Link(ctx, "w", "1")
			return err
		},
		"a receipt": func(ctx context.Context, c *client.Client) error {
			_, _, err := c.Receipt(ctx, "w")
			return err
		},
	}
	for how, wait := range waits {
		for what, read := range reads {
			if err := overloaded(t, wait, read); err != nil {
				t.Errorf("%s, when %s: %v", what, how, err)
			}
		}
	}
}

func TestNoOtherVersionStandsInForOneThatWasNamed(t *testing.T) {
	_ = overloaded(t, func(int) time.Duration { return 1500 * time.Millisecond }, func(ctx context.Context, c *client.Client) error {
		if r, err := c.Route(ctx, "w", "e", client.At(2)); err == nil && r.Version != 2 {
			t.Errorf("got %+v", r)
		}
		return nil
	})
}
