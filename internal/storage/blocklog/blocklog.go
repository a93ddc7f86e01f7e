// Package blocklog keeps a controller's final blocks on disk for mirrors: the newest, up to a number of bytes,
// and the older ones that an archive lacks. The controller itself never needs them, and no commit waits for them.
//
// # Format, version 1
//
// The log is segment files named EPOCH-HEIGHT.blocks, after their first block. Integers are
// little-endian, and the checksum is the CRC-32C of the rest of its frame.
//
//	segment: "CAIRNBLK" format:4 cluster:32, frames
//	frame:   epoch:8 height:8 block-size:4 certificate-size:4, block, certificate, checksum:4
//
// A segment's frames are in the order of the log, with a gap wherever the controller fetched a view without its
// blocks. Whatever is torn, damaged or deleted is one more gap. Blocks that fill a gap get a segment of their own.
//
// The file blocks.index is a segment of one frame, whose block is a pb.KeptIndex. It says how much of each segment was
// synced at the last checkpoint, so that a cut can be told from a gap, and what each archive last claimed to lack.
//
// The blocks that changed the plan are also kept in segments named EPOCH-HEIGHT.changes, which last far longer.
// There a frame's block is a pb.CertifiedRun: that block, and the headers that lead on to a certificate, or to the block
// that a recovery's order names. Changes that are copied from a peer get a segment of their own.
package blocklog

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	flushEvery = 250 * time.Millisecond
	// changesBudget holds tens of thousands of small changes of the plan.
	changesBudget = 64 << 20
	// patience is how long a checkpoint or a mirror waits for the log's files.
	patience = 5 * time.Second
)

var errStuck = errors.New("the disk does not finish with the blocks kept for mirrors")

// Log is an open log. It is safe for concurrent use.
type Log struct {
	cluster         ident.Cluster
	blocks, changes *series
	claims          atomic.Pointer[[]Claim]
	// unindexed says that the log was opened without an index that could be read.
	unindexed  bool
	doubtUntil atomic.Int64
	recording  sync.Mutex
	// abandoned counts the work on the disk that has outlasted its caller's patience.
	abandoned atomic.Int32

	adding sync.Mutex
	// unproven are the changes whose certificate is yet to be added. All that were added up to proven are in their series.
	unproven []backfill.Change
	proven   durable.Place
	filling  sync.Mutex
}

// Open opens a cluster's log in a folder that the caller has locked. The newest blocks take up to budget bytes,
// and one segment more. With no budget, nothing at all is kept. If the log may have archives, it deletes nothing until Retain is called.
func Open(disk vfs.FS, dir string, cluster ident.Cluster, budget int64) (*Log, error) {
	index, err := readIndex(disk, dir, cluster)
	if err != nil && !errors.Is(err, errIndex) { // The archives and the peers tell the claims again.
		return nil, err
	}
	l, synced := &Log{cluster: cluster, unindexed: index == nil || err != nil}, syncedSizes(index)
	l.doubtUntil.Store(index.GetDoubtUntil())
	if l.blocks, err = openSeries(disk, dir, allBlocks, cluster, budget, synced); err != nil {
		return nil, err
	}
	if l.changes, err = openSeries(disk, dir, planChanges, cluster, min(budget, 1)*changesBudget, synced); err != nil {
		return nil, errors.Join(err, l.blocks.close())
	}
	if err := l.changes.surveyAll(); err != nil { // Changes are far apart, so nothing can be presumed of a segment.
		return nil, errors.Join(err, l.changes.close(), l.blocks.close())
	}
	l.proven = l.blocks.last
	if l.claims.Store(new(claimsIn(index))); len(l.Claims()) > 0 || index.GetDoubtUntil() != 0 {
		l.blocks.retention = nil
	}
	return l, vfs.RemoveSpare(disk, filepath.Join(dir, indexName))
}

// Add queues those of the blocks that are newer than all before them. It never waits for the disk.
func (l *Log) Add(blocks []catchup.Kept) {
	l.blocks.add(blocks)
	l.adding.Lock()
	defer l.adding.Unlock()
	for _, k := range blocks {
		if k.ChangesPlan || len(l.unproven) > 0 {
			l.prove(k)
		}
		if len(l.unproven) == 0 && k.Compare(l.proven) > 0 {
			l.proven = k.Place
		}
	}
}

// prove takes a block that changes the plan, or follows one that has no certificate yet.
func (l *Log) prove(k catchup.Kept) {
	block, certificate := new(pb.Block), new(pb.Certificate)
	_, _ = block.UnmarshalVTUnsafe(k.Block), certificate.UnmarshalVTUnsafe(k.Certificate) // Keep encoded both.
	for _, c := range l.unproven {
		c.Run.Blocks = append(c.Run.Blocks, &pb.Block{Header: block.Header})
	}
	if k.ChangesPlan {
		l.unproven = append(l.unproven, backfill.Change{Place: k.Place, Run: &pb.CertifiedRun{Blocks: []*pb.Block{block}}})
	}
	if len(k.Certificate) == 0 {
		return
	}
	for _, c := range l.unproven {
		c.Run.Certificate = certificate
		l.changes.add([]catchup.Kept{frameOf(c)})
	}
	l.unproven = nil
}

// Run flushes the log now and then, until ctx ends or the disk fails.
func (l *Log) Run(ctx context.Context) error {
	for ticks := time.Tick(flushEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			if err := errors.Join(l.Flush(), l.blocks.scrub(), l.changes.scrub()); err != nil {
				return err
			}
		}
	}
}

// Flush makes all that was added durable, and deletes what is past the budget. What the disk has no room for waits in memory.
// After any other failure it always fails.
func (l *Log) Flush() error { return errors.Join(l.changes.flush(), l.blocks.flush()) }

// Settle flushes the log and writes its index, but does without a disk that is stuck on these files. Other controllers keep the blocks too.
func (l *Log) Settle() error {
	_, err := patiently(l, func() (struct{}, error) { return struct{}{}, errors.Join(l.Flush(), unlessFull(l.record())) })
	if errors.Is(err, errStuck) {
		return nil
	}
	return err
}

// Close flushes and closes the log.
func (l *Log) Close() error {
	return errors.Join(l.changes.close(), l.blocks.close(), unlessFull(l.record()))
}

// After returns the run of blocks that follows a place and goes no further than last, or nil if the log lacks it.
func (l *Log) After(at, last durable.Place) (run catchup.Run, err error) {
	err = l.blocks.after(at, last, func(blocks iter.Seq[catchup.Kept]) {
		run = catchup.RunAfter(at, func(yield func(catchup.Kept) bool) {
			blocks(func(k catchup.Kept) bool { return k.Compare(last) <= 0 && yield(k) })
		})
	})
	return run, err
}

// Each gives use the blocks after a place, in order and with any gaps, until it returns false.
func (l *Log) Each(after durable.Place, use func(catchup.Kept) bool) error {
	return l.blocks.after(after, endless, func(blocks iter.Seq[catchup.Kept]) { blocks(use) })
}

// Answer returns the reply to a request for a run up to last, or for a change, or nil if the log has nothing for it.
func (l *Log) Answer(request *pb.CatchupRequest, last durable.Place) (*pb.CatchupReply, error) {
	at := durable.Place{Epoch: request.Epoch, Height: request.Height}
	return patiently(l, func() (reply *pb.CatchupReply, err error) {
		if request.GetChange() == nil {
			if found, start, _ := l.blocks.find(at, nil); found != nil && start != at {
				if !request.GetRun().GetSkip() {
					return nil, nil
				}
				at = start
			}
			run, err := l.After(at, last)
			if run = run.UpTo(request.GetRun().GetSize()); !run.Answers(request.GetRun()) {
				return nil, err
			}
			return run.Reply(request.Id), nil
		}
		err = l.changes.after(at, endless, func(changes iter.Seq[catchup.Kept]) {
			for k := range changes {
				if run := new(pb.CertifiedRun); run.UnmarshalVTUnsafe(k.Block) == nil {
					reply = &pb.CatchupReply{Id: request.Id, Kind: &pb.CatchupReply_Run{Run: run}}
					return
				}
			}
		})
		return reply, err
	})
}

// patiently does work on the disk, but fails with errStuck if it takes too long, or while earlier work still does.
func patiently[T any](l *Log, work func() (T, error)) (none T, _ error) {
	if l.abandoned.Load() > 0 {
		return none, errStuck
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = work()
	}()
	select {
	case <-done:
		return result, err
	case <-time.After(patience):
	}
	l.abandoned.Add(1)
	go func() {
		<-done // A failure to write is met again by Run.
		l.abandoned.Add(-1)
	}()
	return none, errStuck
}
