package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	claimEvery      = time.Second
	exchangeTimeout = 10 * time.Second
)

// claim tells the controllers which blocks to keep for the archive, until ctx ends. It also gives them the blocks that they ask for.
func (m *Mirror) claim(ctx context.Context) error {
	var (
		calls sync.WaitGroup
		busy  sync.Map // by controller
	)
	defer calls.Wait()
	lenders := map[string]*lender{}
	var sought time.Time
	var inGaps uint64
	var unnamed sync.Once
	claimant := backfill.Claimant{Key: m.config.Key, Cluster: m.config.Lineage.Cluster()}
	for rest := time.Duration(0); elapsed.Pause(ctx, rest); rest = claimEvery {
		lineage := m.ring.Lineage()
		if lineage.Detours() > 0 && time.Since(sought) > seekEvery { // This comes first, since a claim would leave that history out.
			if err := m.seekStraighter(ctx, lineage); err != nil {
				return err
			}
			sought = time.Now()
		}
		if claimant.Archive == 0 { // This may add a gap, which the first claim must name.
			var err error
			if claimant.Archive, err = m.takeOver(ctx, lineage); err != nil && !errors.Is(err, errTooEarly) {
				unnamed.Do(func() { m.log.Error("cannot name the archive yet, so no controller keeps blocks for it", "error", err) })
			}
		}
		nameless := m.isNameless() // A volume may come or go while it is listed.
		gaps, err := m.archive.Gaps(lineage)
		if err == nil && (nameless || m.isNameless()) {
			claimant.Archive = 0
		}
		if err == nil && (claimant.Archive != 0 || m.claimed.Load() == nil) {
			inGaps = gaps.Blocks.Blocks() + uint64(len(gaps.Recoveries))
		}
		m.metrics.missing.Set(float64(inGaps + gaps.Unwritten))
		if err != nil || claimant.Archive == 0 { // The filler reports the error, and the controllers go by the last claim.
			continue
		}
		if gaps.Newest.Epoch == 0 { // It is yet to begin, and a claim with no epoch would retire it.
			gaps.Newest.Epoch = lineage.Roster().Epoch
		}
		m.claimed.Store(claimant.Claim(after(m.claimed.Load()), gaps.Newest, gaps.Wanted()))
		for name, controller := range m.follower.Controllers() {
			if _, calling := busy.LoadOrStore(name, true); !calling {
				l := cmp.Or(lenders[name], &lender{archive: m.archive})
				lenders[name] = l
				calls.Go(func() {
					defer busy.Delete(name)
					if err := m.exchange(ctx, controller, l); connect.CodeOf(err) == connect.CodeFailedPrecondition {
						m.log.Warn("a controller keeps no blocks for this archive", "controller", name, "error", err)
						elapsed.Pause(ctx, time.Minute)
					}
				})
			}
		}
	}
	return nil
}

// exchange calls a controller again and again, until it fails to answer.
func (m *Mirror) exchange(ctx context.Context, controller *remote.Server, l *lender) error {
	// A controller asks for no more than one run a turn, so a liar cannot keep the archive's disk busy.
	const turn = 250 * time.Millisecond
	for reply, began := (*pb.CatchupReply)(nil), (time.Time{}); elapsed.Pause(ctx, turn-time.Since(began)); {
		began = time.Now()
		limited, cancel := context.WithTimeout(ctx, exchangeTimeout)
		asked, err := controller.Exchange(limited, &pb.KeptMessage{Claims: []*pb.ArchiveClaim{m.claimed.Load()}, Reply: reply})
		if cancel(); err != nil {
			return err
		}
		if reply = nil; asked.Request != nil {
			reply = l.answer(ctx, m.ring.Lineage(), asked.Request)
		}
	}
	return nil
}

// Retire tells the controllers to keep no more blocks for the archives that have a mirror's key. One that runs claims its place again.
func Retire(ctx context.Context, conf *config.Mirror) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	roster := conf.Lineage.Roster()
	var calls sync.WaitGroup
	var told atomic.Int32
	failures := make([]error, roster.N())
	for i := range roster.Members {
		calls.Go(func() {
			controller := remote.Controller(transport.NewIdentity(conf.Key), transport.TCP{}.Dial, &roster.Members[i])
			defer controller.Close()
			if failures[i] = retireAt(ctx, controller, backfill.Claimant{Key: conf.Key, Cluster: roster.Cluster}); failures[i] == nil {
				told.Add(1)
			}
		})
	}
	if calls.Wait(); int(told.Load()) <= roster.F() {
		return fmt.Errorf("only %d controllers were told: %w", told.Load(), errors.Join(failures...))
	}
	return nil
}

// retireAt outdates the claims that a controller holds, whatever clocks they were dated by.
func retireAt(ctx context.Context, controller *remote.Server, claimant backfill.Claimant) error {
	held, err := controller.Exchange(ctx, new(pb.KeptMessage))
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(held.Claims, func(c *pb.ArchiveClaim) bool {
		c.Key = claimant.Key.Public().Bytes()
		_, err := backfill.VerifyClaim(claimant.Cluster, c)
		return err != nil
	})
	_, err = controller.Exchange(ctx, &pb.KeptMessage{Claims: []*pb.ArchiveClaim{claimant.Claim(after(own...), durable.Place{}, nil)}})
	return err
}

// after dates a claim that must count as later than others.
func after(claims ...*pb.ArchiveClaim) time.Time {
	date := time.Now().UnixMicro()
	for _, c := range claims {
		date = max(date, c.GetTime()+1)
	}
	return time.UnixMicro(date)
}
