package backfill

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestSpansActAsSetsOfBlocks(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	random := func() (spans []Span) {
		for range rng.IntN(6) {
			spans = append(spans, Span{1 + rng.Uint64N(2), rng.Uint64N(20), rng.Uint64N(20)})
		}
		return spans
	}
	has := func(spans []Span, p durable.Place) bool {
		return slices.ContainsFunc(spans, func(s Span) bool { return s.Epoch == p.Epoch && s.After < p.Height && p.Height <= s.Last })
	}
	for range 500 {
		a, b := random(), random()
		after, last := durable.Place{Epoch: 1, Height: rng.Uint64N(20)}, durable.Place{Epoch: 1 + rng.Uint64N(2), Height: rng.Uint64N(20)}
		set := Union(a...)
		minus, between, coarse := set.Minus(Union(b...)), set.Between(after, last), set.Coarsen(2)
		for n := range uint64(44) {
			p := durable.Place{Epoch: 1 + n/22, Height: 1 + n%22}
			in := has(a, p)
			if has(set, p) != in || set.Overlaps(Span{p.Epoch, p.Height - 1, p.Height}) != in || has(minus, p) != (in && !has(b, p)) ||
				has(between, p) != (in && p.Compare(after) > 0 && p.Compare(last) <= 0) || in && !has(coarse, p) || len(coarse) > 3 {
				t.Fatalf("%v and %v, at %v", a, b, p)
			}
		}
	}
}

func TestWhatARecoveryGaveUpIsNoGap(t *testing.T) {
	c := chain.New(4, 1)
	kept := c.Next(1, 1).Head
	lost := c.Next(1, 1).Head
	c.Recover(kept.View)
	anchor := c.Head.Header
	if got, want := Extents(c.Lineage), (Spans{{lost.Header.Epoch, 0, kept.Header.Height}, {anchor.Epoch, anchor.Height, Endless}}); !slices.Equal(got, want) {
		t.Errorf("the history is %v, want %v", got, want)
	}
}

// serving answers with one block at a time, and a certificate only for every third.
func serving(name string, steps []chain.Step, alter func(*pb.CertifiedRun)) Source {
	return Source{Name: name, Ask: func(_ context.Context, r *pb.CatchupRequest) (*pb.CatchupReply, error) {
		run := &pb.CertifiedRun{Blocks: []*pb.Block{steps[r.Height].Block}}
		if r.Height%3 == 2 {
			run.Certificate = steps[r.Height].Head.Certificate
		}
		raw := must.Get(run.MarshalVT())
		run = new(pb.CertifiedRun)
		err := run.UnmarshalVT(raw)
		alter(run)
		return &pb.CatchupReply{Kind: &pb.CatchupReply_Run{Run: run}}, err
	}}
}

func TestOnlyProvenBlocksFillAGap(t *testing.T) {
	c, other := chain.New(4, 1), chain.New(4, 2)
	var steps, foreign []chain.Step
	for range 6 {
		steps, foreign = append(steps, c.Next(1, 2)), append(foreign, other.Next(1, 2))
	}
	synctest.Test(t, func(t *testing.T) {
		var caught []string
		f := Fetcher{Caught: func(name string, _ error) { caught = append(caught, name) }}
		sources := []Source{
			{Name: "down", Ask: func(context.Context, *pb.CatchupRequest) (*pb.CatchupReply, error) { return nil, errors.New("refused") }},
			{Name: "silent", Ask: func(ctx context.Context, _ *pb.CatchupRequest) (*pb.CatchupReply, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}},
			serving("entries", steps, func(r *pb.CertifiedRun) { r.Blocks[0].Entries = r.Blocks[0].Entries[1:] }),
			serving("cluster", foreign, func(*pb.CertifiedRun) {}),
			serving("certificate", steps, func(r *pb.CertifiedRun) { r.Certificate = steps[0].Head.Certificate }),
			serving("votes", steps, func(r *pb.CertifiedRun) { r.Certificate = &pb.Certificate{Header: r.Blocks[0].Header} }),
			serving("elsewhere", steps, func(r *pb.CertifiedRun) { r.Blocks[0], r.Certificate = steps[5].Block, steps[5].Head.Certificate }),
		}
		gap := Span{c.Lineage.Roster().Epoch, 3, 6}
		if run := f.Fetch(t.Context(), sources, c.Lineage, gap); run != nil || !slices.Equal(caught, []string{"entries", "cluster", "certificate", "votes"}) {
			t.Fatalf("it took %v, and caught %v", run, caught)
		}
		time.Sleep(askTimeout)
		began := time.Now()
		run := f.Fetch(t.Context(), append([]Source{sources[1]}, serving("honest", steps, func(*pb.CertifiedRun) {})), c.Lineage, gap)
		if len(run.GetBlocks()) != 3 || time.Since(began) > hedgeAfter {
			t.Errorf("after %v it had %d blocks", time.Since(began), len(run.GetBlocks()))
		}
	})
}

func FuzzOnlyAnArchivesOwnClaimVerifies(f *testing.F) {
	c := chain.New(2, 1)
	truth := Claimant{c.Reader, c.Lineage.Cluster(), 1}.Claim(time.Unix(1, 0), durable.Place{Epoch: 1, Height: 9}, Spans{{1, 2, 3}})
	for _, alter := range []func(*pb.ArchiveClaim){
		func(*pb.ArchiveClaim) {},
		func(c *pb.ArchiveClaim) { c.Height++ },
		func(c *pb.ArchiveClaim) { c.Time++ },
		func(c *pb.ArchiveClaim) { c.Archive++ },
		func(c *pb.ArchiveClaim) { c.Epoch = 0 },
		func(c *pb.ArchiveClaim) { c.Gaps = nil },
		func(c *pb.ArchiveClaim) { c.Key = keys.FromSeed[keys.Reader]([32]byte{}).Public().Bytes() },
	} {
		altered := new(pb.ArchiveClaim)
		must.Pass(f, altered.UnmarshalVT(must.Get(truth.MarshalVT())))
		alter(altered)
		f.Add(must.Get(altered.MarshalVT()))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		claim := new(pb.ArchiveClaim)
		if claim.UnmarshalVT(raw) != nil {
			return
		}
		want := slices.Equal(raw, must.Get(truth.MarshalVT()))
		if got, err := VerifyClaim(c.Lineage.Cluster(), claim); err != nil && want || err == nil && (got.Time != truth.Time || got.Archive != truth.Archive || !slices.Equal(Lacks(got, c.Lineage), Lacks(truth, c.Lineage))) {
			t.Fatalf("%v: %v", claim, err)
		}
	})
}
