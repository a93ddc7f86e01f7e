package controller

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/process/alarm"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/watermark"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxUnwritten is how far the disk may fall behind before the loop waits for it.
	maxUnwritten = 128 << 20
	// maxUnsynced is how much is appended before a sync that nobody asked for.
	maxUnsynced = 4 << 20
	// remindEvery spaces the requests for a checkpoint that the replica has put off.
	remindEvery = time.Second
)

// write is the disk's share of one Effects.
type write struct {
	records    []*pb.Record
	size       int64
	sync       uint64
	watermark  *durable.Watermark
	checkpoint *durable.State
}

// writer owns the store. All that is asked of it during one sync shares the next.
type writer struct {
	store *store.Store
	// watermark follows the log, and marked is set once this run has moved it.
	watermark *watermark.File
	moved     atomic.Bool
	// keepBlocks makes the copy of the final blocks durable, before a checkpoint trims them from the log.
	keepBlocks func() error
	// Both pass an event to the loop. Bring may take a turn, and post never does.
	post, bring func(replica.Event)
	metrics     *metrics
	log         *slog.Logger
	alarm       *alarm.Alarm
	writes      mailbox[write]
	// unwritten is the size of the writes that wait, and asked is set if any of them cannot be put off.
	unwritten atomic.Int64
	asked     atomic.Bool

	unsynced int64
	reminded time.Time
}

func newWriter(s *store.Store, mark *watermark.File, keepBlocks func() error, post, bring func(replica.Event), m *metrics, log *slog.Logger) *writer {
	return &writer{store: s, watermark: mark, keepBlocks: keepBlocks, post: post, bring: bring, metrics: m, log: log, alarm: alarm.New()}
}

// add queues a write. Records that nobody waits for go with the next sync.
func (w *writer) add(e *replica.Effects) {
	if len(e.Store) == 0 && e.Sync == 0 && e.Checkpoint == nil {
		return
	}
	next := write{records: e.Store, sync: e.Sync, watermark: e.Watermark, checkpoint: e.Checkpoint}
	for _, r := range e.Store {
		next.size += int64(r.SizeVT())
	}
	w.writes.post(next)
	if w.unwritten.Add(next.size) >= maxUnsynced || e.Sync != 0 || e.Checkpoint != nil {
		w.asked.Store(true)
		w.alarm.Ring()
	}
}

// behind reports whether the loop must wait for the disk.
func (w *writer) behind() bool { return w.unwritten.Load() >= maxUnwritten }

// run returns when ctx ends, or with the disk's first error. Slow work goes to background.
func (w *writer) run(ctx context.Context, background *errgroup.Group) error {
	defer context.AfterFunc(ctx, w.alarm.Ring)()
	for ctx.Err() == nil {
		if upkeep := w.store.Upkeep(); upkeep != nil {
			background.Go(upkeep)
		}
		w.alarm.Wait()
		w.asked.Store(false)
		if err := w.commit(w.writes.take(), background); err != nil {
			return err
		}
		if w.store.Due() && time.Since(w.reminded) > remindEvery {
			w.reminded = time.Now()
			w.post(replica.CheckpointDue{})
		}
	}
	return nil
}

func (w *writer) commit(group []write, background *errgroup.Group) error {
	var wanted uint64
	var mark *durable.Watermark
	for _, next := range group {
		if next.watermark != nil {
			mark = next.watermark
			if err := w.watermark.Set(w.watermark.Held().Towards(*mark)); err != nil {
				return err
			}
		}
		if err := w.store.Append(next.records); err != nil {
			return err
		}
		w.unwritten.Add(-next.size)
		w.unsynced += next.size
		wanted = max(wanted, next.sync)
		if next.checkpoint != nil {
			if err := w.checkpoint(*next.checkpoint, background); err != nil {
				return err
			}
		}
	}
	if wanted == 0 && w.unsynced < maxUnsynced {
		return nil
	}
	began := time.Now()
	if err := w.store.Sync(); err != nil {
		return err
	}
	if mark != nil {
		if err := w.watermark.Set(*mark); err != nil {
			return err
		}
		w.moved.Store(true)
	}
	w.unsynced = 0
	w.metrics.sync.Observe(time.Since(began).Seconds())
	switch {
	case wanted == 0:
	case w.asked.Load():
		w.post(replica.Synced{Sync: wanted})
	default:
		w.bring(replica.Synced{Sync: wanted})
	}
	return nil
}

func (w *writer) checkpoint(state durable.State, background *errgroup.Group) error {
	began := time.Now()
	save, err := w.store.Checkpoint(state)
	if err != nil {
		return err
	}
	background.Go(func() error {
		if err := w.keepBlocks(); err != nil {
			return err
		}
		if err := save(); err != nil {
			return err
		}
		version, took := state.Head.Header.Version(), time.Since(began)
		w.post(replica.Checkpointed{Version: version})
		w.metrics.checkpoint.Observe(took.Seconds())
		w.log.Info("saved a checkpoint", "version", version, "took", took.Round(time.Millisecond))
		return nil
	})
	return nil
}
