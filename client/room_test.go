package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// countFlows takes so long over each flow.
func countFlows(ctx context.Context, c *client.Client, only string, want int, each time.Duration) error {
	got := 0
	_, err := c.FlowEntries(ctx, only, func(string, *pb.Flow) error {
		got++
		time.Sleep(each)
		return nil
	})
	if err == nil && got != want {
		return fmt.Errorf("%d flows of %d", got, want)
	}
	return err
}

// widen adds more switches than a read of all flows fetches ahead.
func widen(cluster *standin.Cluster) {
	edit := new(pb.PlanEdit)
	for i := range 1100 {
		edit.Switches = append(edit.Switches, &pb.PlanSwitchEdit{Name: fmt.Sprint("s", i), Region: "r", Role: "core", Key: keys.Generate[keys.Switch]().Public().Bytes()})
	}
	cluster.Change(edit)
}

// More reads than a key has room for begin, each at another version.
func TestLongReadsWaitForRoom(t *testing.T) {
	for _, only := range []string{"w", ""} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			c := open(t, cluster)
			cluster.AddFlows("w", 2)
			widen(cluster)
			slowAt(cluster, pbconnect.ViewServiceProveProcedure, 5*time.Second)
			during(t, cluster, func(ctx context.Context) error {
				var reads errgroup.Group
				for range 12 {
					reads.Go(func() error { return countFlows(ctx, c, only, 2, time.Minute) })
					time.Sleep(time.Second)
				}
				return reads.Wait()
			})
		})
	}
}

func TestAReadMayTakeOverTenMinutes(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		cluster.AddFlows("w", 11)
		widen(cluster)
		during(t, cluster, func(ctx context.Context) error { return countFlows(ctx, c, "", 11, time.Minute) })
	})
}

func TestAQuickReadOfAllFlowsNeedsNoRoom(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		cluster.AddFlows("w", 2)
		widen(cluster)
		during(t, cluster, func(ctx context.Context) error {
			var slow errgroup.Group
			for range 5 {
				slow.Go(func() error { return countFlows(ctx, c, "", 2, time.Minute) })
				time.Sleep(2500 * time.Millisecond)
			}
			brief, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			return errors.Join(countFlows(brief, c, "", 2, 0), slow.Wait())
		})
	})
}

// The controllers fail every request to hold. The version is gone long before the caller has taken its first flow.
func TestAReadWithNoHoldGivesNoFlowUntilItHasAll(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		c := open(t, cluster)
		cluster.AddFlows("w", 2)
		widen(cluster)
		for _, s := range cluster.Servers {
			s.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					body, request := must.Get(io.ReadAll(r.Body)), new(pb.HeadRequest)
					if r.URL.Path == pbconnect.ViewServiceHeadProcedure && request.UnmarshalVT(body) == nil && request.Hold != 0 {
						w.WriteHeader(http.StatusServiceUnavailable)
						return
					}
					r.Body = io.NopCloser(bytes.NewReader(body))
					honest.ServeHTTP(w, r)
				})
			})
		}
		during(t, cluster, func(ctx context.Context) error { return countFlows(ctx, c, "", 2, time.Minute) })
	})
}
