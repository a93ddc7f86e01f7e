package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// promiseAMinute boots a cluster, and has it promise the longest latency that a plan allows.
func promiseAMinute(t *testing.T) scene {
	s := stage(t, Config{Seed: 1}).boot()
	before := s.Operators.plan()
	_, rate := before.Promise()
	edit := &pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 60_000, Rate: uint32(rate)}}
	s.Nodes[0].Deliver(replica.Submitted{Entry: must.Get(evidence.Parse(must.Get(s.Cluster.Sign(before, edit)).Entry()))})
	s.await("the change commits", time.Second, func() bool { return s.Operators.plan() != before })
	s.run(time.Second)
	return s
}

func TestABarrierIsQuickUnderALongPromise(t *testing.T) {
	t.Parallel()
	s := promiseAMinute(t)
	for range 10 {
		asked := s.Nodes[0].clock()
		s.await("every controller confirms its version", time.Second, func() bool {
			return every(s.Nodes, func(n *Node) bool { return n.Status.Confirmed.After(asked) })
		})
		s.run(700 * time.Millisecond)
	}
}

func TestALongPromiseAllowsItsLongRoundTrips(t *testing.T) {
	t.Parallel()
	s := promiseAMinute(t)
	term := s.Nodes[0].Status.Term
	s.Network.Impose(Rule{Kinds: AllKinds, For: time.Hour, By: 1450 * time.Millisecond})
	for range 6 {
		s.save(20 * time.Second)
		if s.run(10 * time.Second); !every(s.Nodes, (*Node).Fresh) {
			t.Fatal("answers turned stale")
		}
	}
	s.wantTerm(term)
}
