package controller

import (
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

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
	// Both pass an event to the loop. Post wakes it, and leave is for when a turn follows anyway.
	post, leave func(replica.Event)
	metrics     *metrics
	log         *slog.Logger
	writes      mailbox[write]
	// unwritten is the size of the writes that wait.
	unwritten atomic.Int64

	unsynced int64
	reminded time.Time
}

func newWriter(s *store.Store, mark *watermark.File, keepBlocks func() error, post, leave func(replica.Event), m *metrics, log *slog.Logger) *writer {
	return &writer{store: s, watermark: mark, keepBlocks: keepBlocks, post: post, leave: leave, metrics: m, log: log}
}

// add queues a write, and reports whether a flush must follow. Records that nobody waits for go with the next.
func (w *writer) add(e *replica.Effects) bool {
	if len(e.Store) == 0 && e.Sync == 0 && e.Checkpoint == nil {
		return false
	}
	next := write{records: e.Store, sync: e.Sync, watermark: e.Watermark, checkpoint: e.Checkpoint}
	for _, r := range e.Store {
		next.size += int64(r.SizeVT())
	}
	w.writes.post(next)
	return w.unwritten.Add(next.size) >= maxUnsynced || e.Sync != 0 || e.Checkpoint != nil
}

// behind reports whether the loop must wait for the disk.
func (w *writer) behind() bool { return w.unwritten.Load() >= maxUnwritten }

// flush carries out the queued writes. One goroutine at a time may call it. Slow work goes to background.
func (w *writer) flush(background *errgroup.Group) error {
	if err := w.commit(w.writes.take(), background); err != nil {
		return err
	}
	if upkeep := w.store.Upkeep(); upkeep != nil {
		background.Go(upkeep)
	}
	if w.store.Due() && time.Since(w.reminded) > remindEvery {
		w.reminded = time.Now()
		w.leave(replica.CheckpointDue{Repeated: true})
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
	if wanted != 0 {
		w.leave(replica.Synced{Sync: wanted})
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
