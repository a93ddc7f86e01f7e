package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/lab/kit/entries"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// shop puts services that stay within the switch w, and plays that switch.
type shop struct {
	*testing.T
	cluster *standin.Cluster
	app     *client.Application
}

func newShop(t *testing.T, cluster *standin.Cluster) shop {
	s := shop{t, cluster, writer(t, cluster, cluster.Grant("shop"))}
	cluster.SetFlow("w", entries.Forwards())
	return s
}

func (s shop) write(count int, constraints *client.ServiceConstraints) (_ client.Saved, names []string) {
	defer s.cluster.SaveWrites()()
	var puts []*client.Operation
	for i := range count {
		put := create(i)
		put.IfRevision, put.Put.To.Switch, put.Put.Constraints = nil, "w", constraints
		puts, names = append(puts, put), append(names, put.Put.Name)
	}
	return must.Get(s.app.Write(s.Context(), puts...)), names
}

func (s shop) lay(names ...string) { s.cluster.LayLocal("shop", names...) }

func (s shop) wait(limit time.Duration, saved client.Saved, names ...string) (client.AsOf, error) {
	ctx, cancel := context.WithTimeout(s.Context(), limit)
	defer cancel()
	return s.app.WaitInForce(ctx, saved, names...)
}

var avoidE = &client.ServiceConstraints{AvoidSwitches: []string{"e"}}

func TestAWriterWaitsForTheRulesOfItsOwnWrite(t *testing.T) {
	for _, count := range []int{1, 9} {
		standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
			s := newShop(t, cluster)
			first, names := s.write(count, nil)
			lacks := func(saved client.Saved, why string) {
				t.Helper()
				_, err := s.wait(time.Second, saved, names...)
				if !errors.Is(err, context.DeadlineExceeded) || err.Error() != fmt.Sprintf("%s is not in force: %s", names[count-1], why) {
					t.Errorf("got %v", err)
				}
			}
			s.lay(names[:count-1]...)
			lacks(first, "at w, its first switch has no rule for it")
			laid := make(chan uint64, 1)
			time.AfterFunc(time.Second/4, func() {
				s.lay(names[count-1])
				laid <- cluster.Head.View.Version()
			})
			if asOf, err := s.wait(time.Second, first, names...); asOf.Version != <-laid || err != nil {
				t.Errorf("got %v, %v", asOf, err)
			}
			second, _ := s.write(count, avoidE)
			s.lay(names[:count-1]...)
			lacks(second, "it still has its former rules")
			if _, err := s.wait(time.Second, first, names...); !errors.Is(err, client.ErrReplaced) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// After the recovery the service has its former definition, which is in force, and a revision that a put which changed nothing would leave.
func TestAWaitFailsOnlyIfARecoveryHasLostItsWrite(t *testing.T) {
	for _, lost := range []bool{true, false} {
		for _, waited := range []time.Duration{0, time.Millisecond, 30 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprint("lost ", lost, " after ", waited), func(t *testing.T) {
				standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
					s := newShop(t, cluster)
					_, names := s.write(2, nil)
					s.lay(names...)
					kept := cluster.Head
					saved, _ := s.write(2, avoidE)
					if !lost {
						kept = cluster.Head
					}
					cluster.Heartbeat("w")
					recovered := make(chan struct{})
					time.AfterFunc(waited, func() {
						defer close(recovered)
						cluster.RecoverFrom(kept)
						cluster.Certify()
						cluster.Reboot("w")
						s.lay(names...)
					})
					if waited == 0 {
						<-recovered
					}
					_, err := s.wait(10*time.Second, saved, names...)
					if <-recovered; lost != (err != nil) || lost && !strings.Contains(err.Error(), "gave it up") {
						t.Errorf("got %v", err)
					}
				})
			})
		}
	}
}

// The question was for a version of before the recovery, or a later one. The controllers have restarted, and have only those after it.
func TestAWaitFailsIfItsWriteIsLostWhileItAsks(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		s := newShop(t, cluster)
		_, names := s.write(1, nil)
		s.lay(names...)
		kept := cluster.Head
		saved, _ := s.write(1, avoidE)
		recovered := make(chan struct{})
		time.AfterFunc(100*time.Millisecond, func() {
			defer close(recovered)
			cluster.RecoverFrom(kept)
			cluster.Certify()
			cluster.Reboot("w")
		})
		for _, server := range cluster.Servers {
			server.Behave(func(honest http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == pbconnect.ViewServiceAskProcedure {
						<-recovered
						var ask pb.AskRequest
						if ask.UnmarshalVT(must.Get(io.ReadAll(r.Body))) == nil && ask.OrLater {
							ask.Version = server.Ring.Latest().Header.Version()
						}
						body := must.Get(ask.MarshalVT())
						r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
					}
					honest.ServeHTTP(w, r)
				})
			})
		}
		if asOf, err := s.wait(10*time.Second, saved, names...); err == nil || !strings.Contains(err.Error(), "gave it up") {
			t.Errorf("got %+v, %v", asOf, err)
		}
	})
}

func TestAWaitListsFewServicesButItsOwn(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		s := newShop(t, cluster)
		saved, all := s.write(200, nil)
		names := []string{all[199], all[3], all[100], all[101], all[50], all[3]}
		s.lay(names...)
		var most atomic.Uint32
		for _, server := range cluster.Servers {
			server.Behave(standin.Tamper(pbconnect.ViewServiceAskProcedure, func(r *pb.SignedAnswers) { most.Store(max(most.Load(), uint32(r.SizeVT()))) }))
		}
		if _, err := s.wait(time.Second, saved, names...); err != nil || most.Load() == 0 || most.Load() > 2000 {
			t.Errorf("got %v, by answers of up to %d bytes", err, most.Load())
		}
	})
}

func TestAWaitFailsForAServiceWhosePortIsNotAdopted(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		s, put, stop := newShop(t, cluster), create(0), cluster.SaveWrites()
		put.Put.To, put.Put.ToMac = &client.ServiceEnd{Switch: "w", Port: "slip"}, "06:00:00:00:00:02"
		saved := must.Get(s.app.Write(t.Context(), put))
		stop()
		s.lay("s0")
		cluster.SetFlow("w", segment.Condition{Kind: segment.PortMissing, Port: "slip"}.Entry().Flow())
		_, err := s.wait(time.Second, saved, "s0")
		if left, is := errors.AsType[*client.NotInForceError](err); !is || !left.Waiting[0].InForce || !strings.Contains(err.Error(), "at w:slip") {
			t.Errorf("got %v", err)
		}
	})
}
