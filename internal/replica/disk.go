package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/consensus"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// disk tracks what is durable, and holds messages back until what they promise is.
type disk struct {
	*shared
	// memory returns what the parts must remember through a restart.
	memory func() *pb.Memory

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

func (d *disk) store(records ...*pb.Record) {
	d.out.Store = append(d.out.Store, records...)
	d.dirty = d.dirty || len(records) > 0
}

// promise sends a message once everything stored so far is durable.
func (d *disk) promise(m consensus.Message) {
	if d.dirty {
		d.sync, d.held = true, append(d.held, heldMessage{m, d.asked + 1})
		return
	}
	d.afterPendingSync(m)
}

// afterPendingSync sends a message once the sync under way, if any, has finished.
func (d *disk) afterPendingSync(m consensus.Message) {
	if d.done < d.asked {
		d.held = append(d.held, heldMessage{m, d.asked})
		return
	}
	d.release(m)
}

func (d *disk) synced(sync uint64) {
	d.done, d.moved = max(d.done, sync), d.awake
	held := d.held
	d.held = nil
	for _, m := range held {
		if m.sync <= d.done {
			d.release(m.Message)
		} else {
			d.held = append(d.held, m)
		}
	}
}

func (d *disk) release(m consensus.Message) {
	others := m.To
	if slices.Contains(m.To, d.self.ID) {
		others = slices.DeleteFunc(slices.Clone(m.To), func(to ident.Member) bool { return to == d.self.ID })
		if err := d.core.Receive(d.self.ID, m.Body); err != nil {
			panic("replica: its own message is invalid: " + err.Error())
		}
		d.wakeAt(d.now)
	}
	if len(others) > 0 {
		d.send(others, m.Body)
	}
	if kind := m.Body.GetVote().GetKind(); kind == cert.Prepare || kind == cert.Commit {
		d.status.Votes++
	}
}

func (d *disk) checkpointed() {
	d.checkpointing, d.unsaved, d.saving = false, d.unsaved && !d.saving, false
}

// storeMemory records a change of incarnation or its loss, and syncs it without waiting for a vote.
func (d *disk) storeMemory() {
	d.store(&pb.Record{Kind: &pb.Record_Memory{Memory: d.memory()}})
	d.sync = true
}
