package backfill

import (
	"context"
	"maps"
	"slices"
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

// Change is a block that changed the plan. Controllers keep those for longer than other blocks.
type Change struct {
	durable.Place
	// Run has that block, and then headers alone, up to a certificate or to the block that a recovery's order names.
	Run *pb.CertifiedRun
}

// ChangesIn returns the changes in a checked run, in order, without whatever else its sender attached.
func ChangesIn(run *pb.CertifiedRun) (changes []Change) {
	for i, b := range run.Blocks {
		if catchup.ChangesPlan(b) {
			changes = append(changes, changeAt(run, i))
		}
	}
	return changes
}

func changeAt(run *pb.CertifiedRun, i int) Change {
	bare := &pb.CertifiedRun{Certificate: cert.Bare(run.Certificate)}
	for _, b := range run.Blocks[i:] {
		bare.Blocks = append(bare.Blocks, &pb.Block{Header: b.Header})
	}
	bare.Blocks[0].Entries, bare.Blocks[0].Opening = run.Blocks[i].Entries, run.Blocks[i].Opening
	bare.Blocks[len(bare.Blocks)-1].Header = run.Certificate.Header
	h, _ := cert.ParseHeader(bare.Blocks[0].Header) // It has been checked.
	return Change{durable.Head{Header: h}.Place(), bare}
}

// Changes returns the changes of the plan in a gap, in order. It asks every source that has not yet given all of its own, since each may
// lack some, or hide them.
func (f *Fetcher) Changes(ctx context.Context, sources []Source, l *cert.Lineage, gap Span) []Change {
	ctx, cancel := context.WithTimeout(ctx, changesTimeout)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		found  = map[durable.Place]Change{}
	)
	for _, s := range f.ready(sources) {
		r := f.records[s.Name]
		asking.Go(func() {
			for at := gap.Start(); !r.listed[gap]; {
				c, err := s.ChangeAfter(ctx, l, at)
				if err != nil {
					return
				}
				if c.Epoch != at.Epoch || c.Height <= at.Height || c.Height > gap.Last {
					r.listed[gap] = true
					return
				}
				mu.Lock()
				found[c.Place], at = c, c.Place
				mu.Unlock()
			}
		})
	}
	asking.Wait()
	return slices.SortedFunc(maps.Values(found), func(a, b Change) int { return a.Compare(b.Place) })
}

// ChangeAfter asks for the source's first change after a place. It returns the zero Change unless it gets a block that
// changes the plan, and whose work is part of the cluster's history.
func (s Source) ChangeAfter(ctx context.Context, l *cert.Lineage, at durable.Place) (Change, error) {
	run, err := s.ask(ctx, &pb.CatchupRequest{Epoch: at.Epoch, Height: at.Height, Kind: &pb.CatchupRequest_Change{Change: new(pb.ChangeRequest)}})
	if !isChange(l, run) {
		return Change{}, err
	}
	return changeAt(run, 0), nil
}

func isChange(lineage *cert.Lineage, run *pb.CertifiedRun) bool {
	if len(run.GetBlocks()) == 0 {
		return false
	}
	first := run.Blocks[0]
	h, err := cert.ParseHeader(first.GetHeader())
	if _, malformed := catchup.EndOf(run); err != nil || malformed != nil || !catchup.ChangesPlan(first) || durable.CheckBody(first, &h) != nil {
		return false
	}
	proven, _, err := lineage.VerifyWork(versions.Proofs(run)[0])
	return err == nil && proven == h
}
