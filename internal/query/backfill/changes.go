package backfill

import (
	"context"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// changesTimeout is the longest that slow sources can hold up the other gaps.
const changesTimeout = 20 * time.Second

// Changes returns the changes of the plan in a gap, by version. Controllers keep those for longer than other blocks. Each is a run
// of the block that made it, and then headers alone. It asks every source that has not yet given all of its own, since each may
// lack some, or hide them.
func (f *Fetcher) Changes(ctx context.Context, sources []Source, l *cert.Lineage, gap Span) map[uint64]*pb.CertifiedRun {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		found  = map[uint64]*pb.CertifiedRun{}
	)
	for _, s := range f.ready(sources) {
		r := f.records[s.Name]
		asking.Go(func() {
			for at := gap.Start(); !r.listed[gap]; {
				run, err := s.ask(ctx, &pb.CatchupRequest{Epoch: at.Epoch, Height: at.Height, Kind: &pb.CatchupRequest_Change{Change: new(pb.ChangeRequest)}})
				if err != nil {
					return
				}
				run, h := checkChange(l, run)
				if run == nil || h.Epoch != at.Epoch || h.Height <= at.Height || h.Height > gap.Last {
					r.listed[gap] = true
					return
				}
				mu.Lock()
				found[h.Version()], at.Height = run, h.Height
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	return found
}

// checkChange returns a run without whatever else its sender attached, and its first header. It is nil unless that
// block is final and changes the plan.
func checkChange(lineage *cert.Lineage, run *pb.CertifiedRun) (*pb.CertifiedRun, cert.Header) {
	if len(run.GetBlocks()) == 0 {
		return nil, cert.Header{}
	}
	first := run.Blocks[0]
	h, err := cert.ParseHeader(first.GetHeader())
	if _, malformed := catchup.EndOf(run); err != nil || malformed != nil || !catchup.ChangesPlan(first) || durable.CheckBody(first, &h) != nil {
		return nil, h
	}
	if proven, err := lineage.VerifyVersion(versions.Proofs(run)[0]); err != nil || proven != h {
		return nil, h
	}
	bare := &pb.CertifiedRun{Certificate: cert.Bare(run.Certificate)}
	for _, b := range run.Blocks {
		bare.Blocks = append(bare.Blocks, &pb.Block{Header: b.Header})
	}
	bare.Blocks[0].Entries, bare.Blocks[0].Opening = first.Entries, first.Opening
	bare.Blocks[len(bare.Blocks)-1].Header = run.Certificate.Header
	return bare, h
}
