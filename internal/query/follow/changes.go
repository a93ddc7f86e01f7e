package follow

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// changesTimeout is the longest that slow controllers can hold up a leap.
const changesTimeout = 20 * time.Second

// fetchChanges returns the changes of the plan after one block and up to another, oldest first. It asks
// every controller, since each may lack some, or hide them.
func (f *Follower) fetchChanges(ctx context.Context, from, to cert.Header) []*pb.CertifiedRun {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		found   = map[uint64]*pb.CertifiedRun{}
		lineage = f.Ring.Lineage()
	)
	for _, s := range *f.sources.Load() {
		asking.Go(func() {
			for at := from; ; {
				run, h := s.changeAfter(ctx, at)
				if run == nil || durable.Compare(&h, &at) <= 0 || durable.Compare(&h, &to) > 0 {
					return
				}
				if at = h; lineage.GivenUp(h) {
					continue
				}
				if run = checkChange(lineage, run, h); run == nil {
					return
				}
				mu.Lock()
				found[h.Version()] = run
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	var changes []*pb.CertifiedRun
	for _, version := range slices.Sorted(maps.Keys(found)) {
		changes = append(changes, found[version])
	}
	return changes
}

// changeAfter returns what a controller says is the next change after a block, and its header. It is nil if
// the controller has none, or does not answer.
func (s *source) changeAfter(ctx context.Context, at cert.Header) (*pb.CertifiedRun, cert.Header) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request := &pb.CatchupRequest{Epoch: at.Epoch, Height: at.Height, Kind: &pb.CatchupRequest_Change{Change: new(pb.ChangeRequest)}}
	reply, err := s.api.Catchup(ctx, request)
	for connect.CodeOf(err) == connect.CodeResourceExhausted && elapsed.Pause(ctx, pollEvery) {
		reply, err = s.api.Catchup(ctx, request)
	}
	if blocks := reply.GetRun().GetBlocks(); len(blocks) > 0 {
		if h, err := cert.ParseHeader(blocks[0].GetHeader()); err == nil {
			return reply.GetRun(), h
		}
	}
	return nil, cert.Header{}
}

// checkChange returns a run without whatever else its sender attached. It is nil unless the first block,
// whose header is h, is final and changes the plan.
func checkChange(lineage *cert.Lineage, run *pb.CertifiedRun, h cert.Header) *pb.CertifiedRun {
	first := run.Blocks[0]
	if _, err := catchup.EndOf(run); err != nil || !catchup.ChangesPlan(first) || durable.CheckBody(first, &h) != nil {
		return nil
	}
	if proven, err := lineage.VerifyVersion(versions.Proofs(run)[0]); err != nil || proven != h {
		return nil
	}
	bare := &pb.CertifiedRun{Certificate: cert.Bare(run.Certificate)}
	for _, b := range run.Blocks {
		bare.Blocks = append(bare.Blocks, &pb.Block{Header: b.Header})
	}
	bare.Blocks[0].Entries, bare.Blocks[0].Opening = first.Entries, first.Opening
	bare.Blocks[len(bare.Blocks)-1].Header = run.Certificate.Header
	return bare
}
