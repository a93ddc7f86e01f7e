package client_test

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/kit/standin"
	"github.com/cairn-sdn/cairn/proto/pb"
	"github.com/cairn-sdn/cairn/proto/pb/pbconnect"
)

// resign alters route answers and signs them properly.
func resign(s *standin.Server, alter func(*pb.RouteAnswers)) standin.Behaviour {
	return standin.Tamper(pbconnect.ViewServiceAskProcedure, func(signed *pb.SignedAnswers) {
		var answers pb.RouteAnswers
		_ = answers.UnmarshalVT(signed.Answers)
		alter(&answers)
		signed.Answers, _ = answers.MarshalVT()
		signed.Signature = s.Signer.Key.Sign(keys.Answer, s.Signer.Cluster, ident.Sum(signed.Answers))
	})
}

func bypass(s *standin.Server) standin.Behaviour {
	return resign(s, func(a *pb.RouteAnswers) {
		a.Answers[0].Route = &pb.RouteInfo{Cost: 2, Path: []string{"w", "hub", "e"}, Ports: []string{"1", "4"}}
	})
}

// oldProof answers for the link at w:1 from version 1, when it was still up.
func oldProof(s *standin.Server, alter func(answer, old *pb.ProveResponse)) standin.Behaviour {
	v := s.Ring.At(1)
	_, proof := fact.Prove(v.View.Tree(), lookup.Link("w", "1")(v.Header.Time))
	return standin.Tamper(pbconnect.ViewServiceProveProcedure, func(r *pb.ProveResponse) { alter(r, &pb.ProveResponse{Version: v.Proof, Proof: proof}) })
}

func head(alter func(*pb.HeadResponse)) func(*standin.Server) standin.Behaviour {
	return func(*standin.Server) standin.Behaviour {
		return standin.Tamper(pbconnect.ViewServiceHeadProcedure, alter)
	}
}

var lies = []struct {
	name     string
	provable bool
	behave   func(*standin.Server) standin.Behaviour
}{
	{"a route round the firewall", true, bypass},
	{"no route", true, func(s *standin.Server) standin.Behaviour {
		return resign(s, func(a *pb.RouteAnswers) { a.Answers[0].Route = nil })
	}},
	{"an answer to another question", true, func(s *standin.Server) standin.Behaviour {
		return resign(s, func(a *pb.RouteAnswers) { a.Answers[0].Question.Dst = "far" })
	}},
	{"routes of a version from the future", true, func(s *standin.Server) standin.Behaviour {
		return resign(s, func(a *pb.RouteAnswers) { a.Version += 1000 })
	}},
	{"routes of an old version", true, func(s *standin.Server) standin.Behaviour {
		return resign(s, func(a *pb.RouteAnswers) { a.Version, a.Answers[0].Route.Cost = 1, 8 })
	}},
	{"a bad signature", true, func(*standin.Server) standin.Behaviour {
		return standin.Tamper(pbconnect.ViewServiceAskProcedure, func(a *pb.SignedAnswers) { a.Signature[3]++ })
	}},
	{"an old version with its true proof", true, func(s *standin.Server) standin.Behaviour {
		return oldProof(s, func(r, old *pb.ProveResponse) { r.Version, r.Proof = old.Version, old.Proof })
	}},
	{"an old proof under the new certificate", true, func(s *standin.Server) standin.Behaviour {
		return oldProof(s, func(r, old *pb.ProveResponse) { r.Proof = old.Proof })
	}},
	{"a certificate altered to fit an old proof", true, func(s *standin.Server) standin.Behaviour {
		return oldProof(s, func(r, old *pb.ProveResponse) {
			h, _ := cert.ParseHeader(r.Version.Certificate.Header)
			h.Root = s.Ring.At(1).Header.Root
			r.Version.Certificate.Header, r.Proof = h.Bytes(), old.Proof
		})
	}},
	{"no certificate", true, func(s *standin.Server) standin.Behaviour {
		return oldProof(s, func(r, _ *pb.ProveResponse) { r.Version = nil })
	}},
	{"a forged change of membership", true, head(func(h *pb.HeadResponse) { h.Changes = []*pb.EpochChange{{Roster: []byte{8, 2}}} })},
	{"a change of membership that no block names", true, func(s *standin.Server) standin.Behaviour {
		newest := s.Ring.Latest()
		next := newest.View.Plan().NextRoster()
		next.Members = next.Members[:4]
		change := &pb.EpochChange{Roster: must.Get(next.MarshalVT()), Proof: &pb.EpochChange_Certificate{Certificate: newest.Proof.Certificate}}
		return head(func(h *pb.HeadResponse) { h.Changes = []*pb.EpochChange{change} })(s)
	}},
	{"an old version called fresh", false, head(func(h *pb.HeadResponse) { h.Version = 1 })},
	{"a version from the future", false, head(func(h *pb.HeadResponse) { h.Version = math.MaxUint64 })},
	{"a claim to be stale", false, head(func(h *pb.HeadResponse) { h.Stale = true })},
	{"silence on routes", false, func(*standin.Server) standin.Behaviour { return standin.Hang(pbconnect.ViewServiceAskProcedure) }},
	{"silence on proofs", false, func(*standin.Server) standin.Behaviour { return standin.Hang(pbconnect.ViewServiceProveProcedure) }},
}

func TestTwoLiarsChangeNoAnswer(t *testing.T) {
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			t.Parallel()
			standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
				cluster.PortDown("w", "1")
				for _, s := range cluster.Servers[:2] {
					s.Behave(lie.behave(s))
				}
				var mu sync.Mutex
				var blamed []string
				c := open(t, cluster, client.WithAlarm(func(err error) {
					mu.Lock()
					defer mu.Unlock()
					if lie, ok := errors.AsType[*client.LieError](err); ok {
						blamed = append(blamed, lie.Controller)
					}
				}))
				// The chance that no liar is picked for a proof in so many rounds is 1 in 700 million.
				for range 60 {
					wantRoute(t, c, 9, 2, false)
					if l, asOf, err := c.Link(t.Context(), "w", "1"); err != nil || l.Up || asOf.Version != 2 || asOf.Stale {
						t.Fatalf("got %v, %+v, %v", l, asOf, err)
					}
				}
				mu.Lock()
				defer mu.Unlock()
				if lie.provable != (len(blamed) > 0) || slices.ContainsFunc(blamed, func(name string) bool { return name != "c1" && name != "c2" }) {
					t.Errorf("the client blamed %v", blamed)
				}
			})
		})
	}
}

func TestLiarsCannotMakeAStaleClusterLookFresh(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[2:] {
			s.SetFresh(false)
		}
		wantRoute(t, open(t, cluster), 8, 1, true)
	})
}

func TestTwoLiarsAndOneHonestControllerGiveTheRightRoute(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:2] {
			s.Behave(bypass(s))
		}
		for _, s := range cluster.Servers[3:] {
			s.Stop()
		}
		wantRoute(t, open(t, cluster), 8, 1, true)
	})
}

// One honest controller is stale too, so the first three replies all say so.
func TestLiarsCannotHurryAPollBackToAnOldVersion(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:2] {
			s.Frozen = true
		}
		cluster.PortDown("w", "1")
		for _, s := range cluster.Servers[:3] {
			s.SetFresh(false)
		}
		for _, s := range cluster.Servers[3:] {
			s.Behave(slowPolls(400*time.Millisecond, new(atomic.Int64)))
		}
		if r, err := open(t, cluster).Route(t.Context(), "w", "e"); err != nil || r.Version != 2 {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}

func TestAStaleAnswerIsQuickOnceTheRestHaveBeenSilent(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for i, s := range cluster.Servers {
			if s.SetFresh(false); i >= 4 {
				s.Behave(standin.Hang(""))
			}
		}
		c := open(t, cluster)
		for _, longest := range []time.Duration{time.Second, 50 * time.Millisecond, 50 * time.Millisecond} {
			start := time.Now()
			if wantRoute(t, c, 8, 1, true); time.Since(start) > longest {
				t.Errorf("it took %v", time.Since(start))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestTwoSilentLiarsDoNotProlongAStaleRead(t *testing.T) {
	standin.Simulate(t, func(t *testing.T, cluster *standin.Cluster) {
		for _, s := range cluster.Servers[:2] {
			s.Behave(standin.Hang(pbconnect.ViewServiceAskProcedure))
		}
		for _, s := range cluster.Servers[2:] {
			s.Stop()
		}
		start := time.Now()
		if wantRoute(t, open(t, cluster), 8, 1, true); time.Since(start) > time.Second {
			t.Errorf("it took %v", time.Since(start))
		}
	})
}
