package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/backoff"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// fillRate is in bytes a second. The blocks share the links between sites with the commits.
	fillRate = 4 << 20
	// remoteRun is what a peer at another site is asked for at a time, since votes wait behind it. Such runs are not ample,
	// so a peer at this site that has the blocks soon gets every turn.
	remoteRun = 192 << 10
	// The gaps are looked for every lookEvery. One that nobody can fill is asked for less and less often, down to once in askEvery.
	lookEvery, askEvery = 250 * time.Millisecond, 5 * time.Second
)

// retry is when a gap is next asked for.
type retry struct {
	due  time.Time
	wait time.Duration
}

// fill fetches the blocks that the log lacks, newest gap first, until ctx ends or the disk fails.
func (k *Keeper) fill(ctx context.Context) error {
	fetcher, retries := backfill.Fetcher{Skip: true, Caught: k.Offence}, map[backfill.Span]retry{}
	var lineage *cert.Lineage
	for rest := lookEvery; elapsed.Pause(ctx, rest); {
		if now := k.Ring.Lineage(); now != lineage {
			lineage = now
			if err := k.keepOrderedChanges(ctx, lineage); err != nil {
				return err
			}
		}
		newest, forArchives := k.Blocks.Missing(backfill.History(lineage))
		earlier, run := retries, (*pb.CertifiedRun)(nil)
		retries = map[backfill.Span]retry{}
		for _, gap := range slices.Backward(slices.Concat(forArchives, newest.Minus(forArchives))) {
			r := earlier[gap]
			if run == nil && !time.Now().Before(r.due) {
				run = fetcher.Fetch(ctx, k.sources(ctx, gap, forArchives.Overlaps(gap)), lineage, gap)
				r.wait = backoff.Doubling{First: lookEvery, Longest: askEvery}.Next(r.wait)
				r.due = time.Now().Add(r.wait)
			}
			retries[gap] = r
		}
		if rest = lookEvery; run != nil {
			if err := k.Blocks.Fill(run); err != nil {
				return err
			}
			rest = time.Duration(run.SizeVT()) * time.Second / fillRate
		}
	}
	return nil
}

// sources returns whom to ask for a gap. Archives are asked only on each other's behalf, since they hold far more than is worth keeping here.
func (k *Keeper) sources(ctx context.Context, gap backfill.Span, archives bool) (sources []backfill.Source) {
	roster := k.Ring.Lineage().Roster()
	for peer, l := range k.meet(ctx) {
		source := l.source(func(m *pb.KeptMessage) { k.Send(peer, m) })
		if self, other := roster.Member(k.Self), roster.Member(peer); self != nil && other != nil && self.Site != other.Site {
			source.RunSize = remoteRun
		}
		sources = append(sources, source)
	}
	return append(sources, k.calling(func(a *archive) bool {
		return archives && len(backfill.Spans{gap}.Minus(backfill.Lacks(a.claim.ArchiveClaim, k.Ring.Lineage()))) > 0
	})...)
}

// calling returns those of the archives that have called lately which pass a test.
func (k *Keeper) calling(passes func(*archive) bool) (sources []backfill.Source) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, ofKey := range k.archives {
		for _, a := range ofKey {
			if time.Since(a.heard) < 3*callLasts && a.claim.Epoch != 0 && passes(a) {
				sources = append(sources, a.source(func(m *pb.KeptMessage) { offer(a.queue, m) }))
			}
		}
	}
	return sources
}
