package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// disk tracks what is durable, and holds messages back until what they promise is.
type disk struct {
	// asked and done number the newest syncs that were asked for and have finished.
	asked, done uint64
	// moved is when a sync last finished, or was asked of an idle disk.
	moved time.Duration
	// dirty is set if records were stored since the last sync was asked for, and sync if one is wanted.
	dirty, sync bool
	held        []heldMessage

	checkpointDue, checkpointing bool
	// unsaved is set while the head came by a transfer that no snapshot holds yet. The log does not
	// lead to such a head, so blocks stored on top of it would not survive a crash.
	unsaved bool
	// saving is set if the checkpoint under way ends that.
	saving bool
}

type heldMessage struct {
	consensus.Message
	sync uint64
}

func (r *Replica) store(records ...*pb.Record) {
	r.out.Store = append(r.out.Store, records...)
	r.disk.dirty = r.disk.dirty || len(records) > 0
}

// promise sends a message once everything stored so far is durable.
func (r *Replica) promise(m consensus.Message) {
	d := &r.disk
	if d.dirty {
		d.sync, d.held = true, append(d.held, heldMessage{m, d.asked + 1})
		return
	}
	r.afterPendingSync(m)
}

// afterPendingSync sends a message once the sync under way, if any, has finished.
func (r *Replica) afterPendingSync(m consensus.Message) {
	if d := &r.disk; d.done < d.asked {
		d.held = append(d.held, heldMessage{m, d.asked})
		return
	}
	r.release(m)
}

func (r *Replica) synced(sync uint64) {
	d := &r.disk
	d.done, d.moved = max(d.done, sync), r.awake
	held := d.held
	d.held = nil
	for _, m := range held {
		if m.sync <= d.done {
			r.release(m.Message)
		} else {
			d.held = append(d.held, m)
		}
	}
}

func (r *Replica) release(m consensus.Message) {
	others := m.To
	if slices.Contains(m.To, r.self.ID) {
		others = slices.DeleteFunc(slices.Clone(m.To), func(to ident.Member) bool { return to == r.self.ID })
		if err := r.core.Receive(r.self.ID, m.Body); err != nil {
			panic("replica: its own message is invalid: " + err.Error())
		}
		r.wakeAt(r.now)
	}
	if len(others) > 0 {
		r.send(others, m.Body)
	}
	if kind := m.Body.GetVote().GetKind(); kind == cert.Prepare || kind == cert.Commit {
		r.status.Votes++
	}
}

// persist asks for the sync and the checkpoint that are due.
func (r *Replica) persist() {
	d := &r.disk
	if d.sync {
		if d.done == d.asked {
			d.moved = r.awake
		}
		d.asked++
		r.out.Sync, r.out.Watermark, d.sync, d.dirty = d.asked, r.watermark(), false, false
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

func (r *Replica) checkpointed() {
	d := &r.disk
	d.checkpointing, d.unsaved, d.saving = false, d.unsaved && !d.saving, false
}

func (r *Replica) memory() *pb.Memory {
	m := &pb.Memory{
		Incarnation: r.restart.incarnation, Counter: r.core.Counter(), Lost: r.restart.lost,
		Fork: r.halt.fork, Beginning: r.storedBeginning(), Host: r.restart.host,
	}
	for _, id := range r.core.Others() {
		if v := r.peer(id).newest; v != nil {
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

// storeMemory records a change of incarnation or its loss, and syncs it without waiting for a vote.
func (r *Replica) storeMemory() {
	r.store(&pb.Record{Kind: &pb.Record_Memory{Memory: r.memory()}})
	r.disk.sync = true
}
