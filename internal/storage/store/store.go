// Package store is a controller's data folder: an owner file, a snapshot, and
// the log of records since that snapshot. It is synchronous, and hands its slow
// work to the caller as functions to run in the background.
//
// Any error from a Store means that the disk can no longer be relied on. The
// process must stop, and must not send what it meant to store.
package store

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Store is an open data folder. One goroutine at a time may call its methods.
type Store struct {
	folder
	lock      io.Closer
	log       *wal.Log
	snapshots *snapshot.Series
	scratch   []byte

	replayed []durable.Final

	growth   growth
	viewSize int64 // at the last checkpoint
	// warm is set by the first checkpoint since the folder was opened.
	warm bool

	checkpointing, preparing atomic.Bool
}

// growth measures the log since the last checkpoint.
type growth struct{ bytes, entryBytes, blocks int64 }

func (g *growth) add(r *pb.Record, size int) {
	g.bytes += int64(size)
	if r.GetBlock() != nil {
		g.blocks++
	}
	for _, e := range r.GetBlock().GetEntries() {
		g.entryBytes += int64(len(e))
	}
}

// A restart's time goes on replaying entries, and the disk's space on all
// records. Both limits rise with the view, so that snapshots never cost more
// than a fixed multiple of what the log does.
const (
	minEntryBytes = 16 << 20
	minLogBytes   = 64 << 20
	entryShare    = 16
	logShare      = 4
	// Half the entries are enough after calmBlocks, which take 5 s or more. So a start replays half as much,
	// except when no CPU can be spared for a snapshot: at the highest rates, and just after a start.
	calmBlocks = 1000
)

// Replayed hands over the final blocks that the log held when it was opened, in order.
func (s *Store) Replayed() (finals []durable.Final) {
	finals, s.replayed = s.replayed, nil
	return finals
}

// Append adds records to the log. They are durable after Sync.
func (s *Store) Append(records []*pb.Record) error {
	for _, r := range records {
		size := r.SizeVT()
		if size > len(s.scratch) {
			s.scratch = make([]byte, 2*size)
		}
		if _, err := r.MarshalToSizedBufferVT(s.scratch[:size]); err != nil {
			return err
		}
		s.log.Append(s.scratch[:size])
		s.growth.add(r, size)
	}
	return nil
}

// Sync makes the appended records durable. A crash keeps all of those since the
// last Sync, or none.
func (s *Store) Sync() error { return s.explain(s.log.Sync()) }

// Due reports whether the log has grown enough for a checkpoint to pay.
func (s *Store) Due() bool {
	entryLimit := max(minEntryBytes, s.viewSize/entryShare)
	if s.warm && s.growth.blocks >= calmBlocks {
		entryLimit /= 2
	}
	grown := s.growth.entryBytes >= entryLimit || s.growth.bytes >= max(minLogBytes, s.viewSize/logShare)
	return grown && !s.checkpointing.Load() && !s.preparing.Load()
}

// Checkpoint syncs the log and starts a checkpoint of state, which must sum up
// every record appended so far. The function that it returns saves the snapshot
// and trims the log. That may run beside Append and Sync, and must have
// returned before the next Checkpoint, and before Close.
func (s *Store) Checkpoint(state durable.State) (write func() error, err error) {
	if s.checkpointing.Swap(true) {
		return nil, errors.New("a checkpoint is already being written")
	}
	first, err := s.log.Rotate()
	if err != nil {
		return nil, s.explain(err)
	}
	s.growth, s.viewSize, s.warm = growth{}, state.Head.View.Tree().Size(), true
	snap := snapshot.Snapshot{State: state, Segment: first, Member: s.owner.Member}
	return func() error {
		defer s.checkpointing.Store(false)
		if err := s.snapshots.Save(&snap); err != nil {
			return s.explain(fmt.Errorf("cannot write a snapshot: %w", err))
		}
		// The first segment is never kept, so that a folder that loses its snapshot is seen to be damaged.
		return s.explain(errors.Join(s.log.Trim(firstSegment+1), s.log.Retire(first)))
	}, nil
}

// Upkeep returns a function that makes the log's next segment, or nil if that is
// made or under way. Call it after each Sync, run the function in the background,
// and wait for it before Close. Without it the log is as safe, but syncs slower.
func (s *Store) Upkeep() func() error {
	if s.log.Prepared() || s.preparing.Swap(true) {
		return nil
	}
	return func() error {
		defer s.preparing.Store(false)
		return s.explain(s.log.Prepare())
	}
}

// Close syncs the log, deletes the spare files, and unlocks the folder.
func (s *Store) Close() error {
	var err error
	if s.log != nil {
		err = errors.Join(s.log.Close(), s.snapshots.RemoveSpares())
	}
	return s.explain(errors.Join(err, s.lock.Close()))
}
