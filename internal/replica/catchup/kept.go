package catchup

import (
	"iter"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Kept is a final block that is kept for followers. It is encoded: decoded, the kept blocks would be
// most of a million objects for the garbage collector to walk.
type Kept struct {
	durable.Place
	// Certificate is empty if the block became final through a descendant.
	Block, Certificate []byte
}

// Keep encodes final blocks. All who keep them share the result.
func Keep(finals []durable.Final) []Kept {
	kept := make([]Kept, len(finals))
	for i, f := range finals {
		block, _ := f.Block.MarshalVT() // Neither ever fails.
		certificate, _ := f.Certificate.MarshalVT()
		kept[i] = Kept{f.Place, block, certificate}
	}
	return kept
}

func (k *Kept) size() int64 { return int64(len(k.Block) + blockOverhead) }

// Run is consecutive kept blocks that end in a certificate, and fit one reply.
type Run []Kept

// RunAfter returns the run that follows a place, or nil if there is none. The blocks must be those
// after the place, in order.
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
	if certified == 0 {
		return nil
	}
	return run[:certified]
}

func (r Run) size() (size int64) {
	for i := range r {
		size += r[i].size()
	}
	return size
}

// Reply returns the run as the answer to the request with that id.
func (r Run) Reply(id uint64) *pb.CatchupReply {
	run := &pb.CertifiedRun{Blocks: make([]*pb.Block, len(r)), Certificate: new(pb.Certificate)}
	for i, b := range r {
		run.Blocks[i] = new(pb.Block)
		_ = run.Blocks[i].UnmarshalVTUnsafe(b.Block) // Keep encoded both.
	}
	_ = run.Certificate.UnmarshalVTUnsafe(r[len(r)-1].Certificate)
	return &pb.CatchupReply{Id: id, Kind: &pb.CatchupReply_Run{Run: run}}
}
