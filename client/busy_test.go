package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// crew is controllers that have little time for routes, as when their commits are pressed.
type crew struct {
	perRoute time.Duration
	// routes counts those that they have worked out.
	routes atomic.Int64
}

// member takes turns of 16 routes, one at a time, and none while its slot is held.
func (c *crew) member(slot chan struct{}, distance time.Duration) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return away(distance)(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for some := range slices.Chunk(askOf(r).GetQuestions(), 16) {
				if slot <- struct{}{}; r.Context().Err() == nil {
					c.routes.Add(int64(len(some)))
					time.Sleep(c.perRoute * time.Duration(len(some)))
				}
				<-slot
			}
			honest.ServeHTTP(w, r)
		}))
	}
}

// Five controllers can just carry the questions if three answer each. After a stall they are all late,
// and a client that then asked them all would keep them so.
func TestReadersDoNotSwampBusyControllers(t *testing.T) {
	const readers, every, lasting, stall = 3, 3 * time.Millisecond, 5 * time.Second, 400 * time.Millisecond
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		busy := &crew{perRoute: 1300 * time.Microsecond}
		var asking sync.WaitGroup
		for i, s := range cluster.Servers {
			if i >= 5 {
				s.Stop()
				continue
			}
			slot := make(chan struct{}, 1)
			s.Behave(busy.member(slot, time.Duration(i/3)*20*time.Millisecond))
			asking.Go(func() {
				time.Sleep(time.Second)
				slot <- struct{}{}
				time.Sleep(stall)
				<-slot
			})
		}
		var answered atomic.Int64
		for range readers {
			c := open(t, cluster)
			asking.Go(func() {
				for range lasting / every {
					time.Sleep(every)
					asking.Go(func() {
						ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
						defer cancel()
						if r, err := c.Route(ctx, "w", "e"); err == nil && r.Cost == 8 {
							answered.Add(1)
						}
					})
				}
			})
		}
		asking.Wait()
		asked := int64(readers * (lasting / every))
		if work := busy.routes.Load(); answered.Load() != asked || work > asked*7/2 {
			t.Errorf("%d of %d questions were answered in time, and cost %d routes", answered.Load(), asked, work)
		}
	})
}

// The two nearest take questions, and never answer.
func TestSlowLiarsCannotStretchAReadersPatience(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers {
			if s.Behave(slowPolls(10*time.Millisecond, new(atomic.Int64))); i < 2 {
				s.Behave(standin.Hang(pbconnect.ViewServiceAskProcedure))
			}
		}
		c := open(t, cluster)
		for range 200 {
			began := time.Now()
			if wantRoute(t, c, 8, 1, false); time.Since(began) > 150*time.Millisecond {
				t.Fatalf("a read took %v", time.Since(began))
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// The two nearest name a version that does not exist when they lead, and otherwise never answer. The
// others then wait for that version, which must not pass for a queue.
func TestBoastsCannotStretchAReadersPatience(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers {
			if s.Behave(away(10 * time.Millisecond)); i < 2 {
				s.Behave(onlyBoasts(s))
			}
		}
		c := open(t, cluster)
		var asking sync.WaitGroup
		defer asking.Wait()
		for range 100 {
			asking.Go(func() {
				began := time.Now()
				if r, err := c.Route(t.Context(), "w", "e"); err != nil || r.Cost != 8 || time.Since(began) > 200*time.Millisecond {
					t.Errorf("a read gave cost %d and error %v in %v", r.Cost, err, time.Since(began))
				}
			})
			time.Sleep(40 * time.Millisecond)
		}
	})
}

func away(distance time.Duration) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(distance)
			honest.ServeHTTP(w, r)
		})
	}
}

func onlyBoasts(s *standin.Server) standin.Behaviour {
	return func(honest http.Handler) http.Handler {
		boasting := resign(s, func(a *pb.RouteAnswers) { a.Version += 1000 })(honest)
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if askOf(r).GetVersion() != 0 {
				<-r.Context().Done()
				return
			}
			boasting.ServeHTTP(w, r)
		})
	}
}

// askOf returns the request for routes that r holds, or nil, and leaves r to be read again.
func askOf(r *http.Request) *pb.AskRequest {
	if r.URL.Path != pbconnect.ViewServiceAskProcedure {
		return nil
	}
	ask := new(pb.AskRequest)
	body, _ := io.ReadAll(r.Body)
	_ = ask.UnmarshalVT(body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return ask
}

func TestAReaderThatAsksTooMuchGetsWhatTheControllersCanGive(t *testing.T) {
	const perRoute, every, lasting = 1400 * time.Microsecond, 200 * time.Microsecond, 12 * time.Second
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		busy := &crew{perRoute: perRoute}
		for _, s := range cluster.Servers {
			s.Behave(busy.member(make(chan struct{}, 1), 0))
		}
		var asking sync.WaitGroup
		var answered atomic.Int64
		c := open(t, cluster)
		for range lasting / every {
			time.Sleep(every)
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				defer cancel()
				if _, err := c.Route(ctx, "w", "e"); err == nil {
					answered.Add(1)
				}
			})
		}
		asking.Wait()
		if possible := int64(7 * lasting / perRoute / 3); answered.Load() < possible*2/3 {
			t.Errorf("%d questions were answered in time, of a possible %d, and cost %d routes", answered.Load(), possible, busy.routes.Load())
		}
	})
}
