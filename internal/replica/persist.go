package replica

import (
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// persist asks for the sync and the checkpoint that are due.
func (r *Replica) persist() {
	d := &r.disk
	if d.sync {
		if d.done == d.asked {
			d.moved = r.awake
		}
		d.asked++
		r.out.Sync, r.out.Watermark, d.sync, d.dirty = d.asked, r.restart.watermark(), false, false
	}
	if (d.checkpointDue || d.unsaved) && !d.checkpointing {
		d.checkpointDue, d.checkpointing, d.saving = false, true, d.unsaved
		m := r.core.Memory()
		r.out.Checkpoint = &durable.State{
			Head: r.head, Lineage: r.lineage, Memory: r.memory(),
			TermEnd: m.TermEnd, Lock: m.Lock, Prepared: m.Prepared, Blocks: m.Blocks, Awaited: d.unsaved,
		}
	}
}

func (r *Replica) memory() *pb.Memory {
	m := &pb.Memory{
		Incarnation: r.restart.incarnation, Alias: r.restart.alias, Counter: r.core.Counter(), Lost: r.restart.lost,
		Fork: r.halt.fork, Beginning: r.recoveryOrder.storedBeginning(), Host: r.restart.host,
	}
	for _, id := range r.core.Others() {
		if v := r.peers.of(id).newest; v != nil {
			m.Witnessed = append(m.Witnessed, v)
		}
	}
	return m
}

// storeWitnessed lets the peers' newest votes go with the next sync, so that a restart of all leaves witnesses to a rollback.
func (r *Replica) storeWitnessed() {
	if r.peers.witnessed {
		r.peers.witnessed = false
		r.out.Store = append(r.out.Store, &pb.Record{Kind: &pb.Record_Memory{Memory: r.memory()}}) // No promise waits for it.
	}
}
