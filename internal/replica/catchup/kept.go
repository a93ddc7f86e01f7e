package catchup

import (
	"cmp"
	"iter"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Kept is a final block that is kept for followers. It is encoded: decoded, the kept blocks would be
// most of a million objects for the garbage collector to walk.
type Kept struct {
	durable.Place
	// Certificate is empty if the block became final through a descendant.
	Block, Certificate []byte
	// ChangesPlan is set only by Keep.
	ChangesPlan bool
}

// Keep encodes final blocks. All who keep them share the result.
func Keep(finals []durable.Final) []Kept {
	kept := make([]Kept, len(finals))
	for i, f := range finals {
		block, _ := f.Block.MarshalVT() // Neither ever fails.
		certificate, _ := f.Certificate.MarshalVT()
		kept[i] = Kept{f.Place, block, certificate, ChangesPlan(f.Block)}
	}
	return kept
}

// ChangesPlan reports whether a block holds a change of the plan.
func ChangesPlan(b *pb.Block) bool {
	return slices.ContainsFunc(b.GetEntries(), func(entry []byte) bool {
		return len(entry) > 0 && evidence.Kind(entry[0]) == evidence.KindChange
	})
}

func (k *Kept) size() int64 { return int64(len(k.Block) + blockOverhead) }

// Run is consecutive kept blocks that fit one reply.
type Run []Kept

// RunAfter returns the run that follows a place, or nil if there is none. It ends in a certificate if any
// is in reach. The blocks must be those after the place, in order.
func RunAfter(at durable.Place, blocks iter.Seq[Kept]) Run {
	var run Run
	certified, size := 0, int64(0)
	for b := range blocks {
		at.Height++
		if size += b.size(); b.Place != at || size > maxRun || len(run) == MaxRunBlocks {
			break
		}
		if run = append(run, b); len(b.Certificate) > 0 {
			if certified = len(run); size >= fullRun {
				break
			}
		}
	}
	return run[:cmp.Or(certified, len(run))]
}

// UpTo ends the run at the first certificate past a size, unless that is 0.
func (r Run) UpTo(size uint64) Run {
	var sum uint64
	for i := range r {
		if sum += uint64(r[i].size()); size > 0 && sum >= size && len(r[i].Certificate) > 0 {
			return r[:i+1]
		}
	}
	return r
}

// Answers reports whether the run may be sent for a request.
func (r Run) Answers(request *pb.RunRequest) bool {
	return len(r) > 0 && (request.GetInParts() || len(r[len(r)-1].Certificate) > 0)
}

func (r Run) size() (size int64) {
	for i := range r {
		size += r[i].size()
	}
	return size
}

// Reply returns the run as the answer to the request with that id.
func (r Run) Reply(id uint64) *pb.CatchupReply {
	run := &pb.CertifiedRun{Blocks: make([]*pb.Block, len(r))}
	for i, b := range r {
		run.Blocks[i] = new(pb.Block)
		_ = run.Blocks[i].UnmarshalVTUnsafe(b.Block) // Keep encoded both.
	}
	if raw := r[len(r)-1].Certificate; len(raw) > 0 {
		run.Certificate = new(pb.Certificate)
		_ = run.Certificate.UnmarshalVTUnsafe(raw)
	}
	return &pb.CatchupReply{Id: id, Kind: &pb.CatchupReply_Run{Run: run}}
}
