package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Whatever f liars say, and in whatever order the replies come, an honest
// controller has reached the version, and if it is called fresh then an honest
// controller that is fresh is not past it.
func TestJudgeTrustsNoLiar(t *testing.T) {
	rng := rand.New(rand.NewPCG(7, 7))
	freshOutcomes := 0
	for range 20_000 {
		n := 4 + rng.IntN(10)
		f := (n - 1) / 3
		quorum := (n + f + 2) / 2
		var replies, honest []*pb.HeadResponse
		for _, member := range rng.Perm(n) {
			r := &pb.HeadResponse{Version: 10 + rng.Uint64N(4), Stale: rng.IntN(4) == 0}
			if member < f {
				r.Version = []uint64{1, 11, 1000}[rng.IntN(3)]
			} else {
				honest = append(honest, r)
			}
			replies = append(replies, r)
			var h head
			h.judge(replies, f, quorum)
			if len(replies) > f && !slices.ContainsFunc(honest, func(r *pb.HeadResponse) bool { return r.Version >= h.version }) {
				t.Fatalf("version %d was made up: %v", h.version, replies)
			}
			if h.stale && count(honest, func(r *pb.HeadResponse) bool { return !r.Stale }) >= quorum {
				t.Fatalf("a fresh quorum passed for stale: %v", replies)
			} else if h.stale {
				continue
			}
			if !slices.ContainsFunc(honest, func(r *pb.HeadResponse) bool { return !r.Stale && r.Version >= h.version }) {
				t.Fatalf("version %d is not backed: %v", h.version, replies)
			}
			freshOutcomes++
			if len(replies) < quorum || !slices.ContainsFunc(honest, func(r *pb.HeadResponse) bool { return !r.Stale && r.Version <= h.version }) {
				t.Fatalf("version %d passed for fresh: %v", h.version, replies)
			}
		}
	}
	if freshOutcomes == 0 {
		t.Error("no poll was ever judged fresh")
	}
}

// An honest controller that is stale shows all that its own disk has, and two liars claim that too.
func TestAFreshPollNamesOnlyAVersionThatIsBacked(t *testing.T) {
	const backed = 9
	replies := []*pb.HeadResponse{{Version: backed + 1, Stale: true}, {Version: backed + 1}, {Version: backed + 1}, {Version: backed}, {Version: backed}, {Version: backed}}
	var h head
	if h.judge(replies, 2, 5); h.stale || h.version != backed {
		t.Errorf("got %+v", h)
	}
}

func TestLiarsCannotLengthenALease(t *testing.T) {
	var replies []*pb.HeadResponse
	for _, left := range []time.Duration{time.Hour, time.Hour, 7 * time.Millisecond, 5 * time.Millisecond, 0} {
		replies = append(replies, &pb.HeadResponse{Version: 3, FreshFor: durationpb.New(left)})
	}
	var h head
	if h.judge(replies, 2, 5); h.stale || h.lease != 7*time.Millisecond {
		t.Errorf("got %+v", h)
	}
}

// The clock stands still in the bubble, but for the sleeps.
func TestAPollIsNotSharedPastItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		founded := chain.New(2, 1)
		c := newClient(founded.Reader, founded.Lineage, []Option{WithDial(func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed })})
		defer time.Sleep(headTimeout)
		defer c.Close()
		c.heads.newest = &sharedHead{began: time.Now(), done: make(chan struct{}), head: head{began: time.Now(), lease: 5 * time.Millisecond}}
		close(c.heads.newest.done)
		time.Sleep(5 * time.Millisecond)
		if h, err := c.currentHead(t.Context()); err != nil || h.stale {
			t.Errorf("within the lease, got %+v, %v", h, err)
		}
		time.Sleep(time.Microsecond)
		if h, err := c.currentHead(t.Context()); !errors.Is(err, ErrUnavailable) {
			t.Errorf("after the lease, with no controller in reach, got %+v, %v", h, err)
		}
	})
}

func TestAPollThatHearsNothingAtAllSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &head{stale: true, began: time.Now()}
		err := h.collect(nil, map[*peer]time.Time{new(peer): h.began}, 2, 5, nil)
		if !errors.Is(err, ErrUnavailable) || !strings.HasSuffix(err.Error(), "no controller answered") {
			t.Errorf("the error is %v", err)
		}
	})
}
