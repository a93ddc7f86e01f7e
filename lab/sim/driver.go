package sim

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
)

// process is one run of a controller. Whatever was scheduled for a dead one comes to nothing.
type process struct {
	machine replica.Machine
	store   *store.Store
	core    *delivery.Core
	paused  bool
	inbox   []func()
	// buffer, unless 0, is how many bytes from each peer wait out a pause, and buffered how many do.
	buffer           int
	buffered         map[ident.Member]int
	alarm, coreAlarm alarm
	// flushing is set while a flush is due now.
	flushing bool
	// wanted is the newest sync that was asked for, and syncing is set while one is under way.
	wanted  uint64
	syncing bool
	// watermark is the newest that came with one.
	watermark *durable.Watermark
	// unsynced is the size of the records that no sync has begun on.
	unsynced int
	// spins counts the flushes in a row that asked for another at once.
	spins int
}

// overflows reports whether an event is a message for which a paused process's socket has no room left.
func (p *process) overflows(event replica.Event) bool {
	r, received := event.(replica.Received)
	if !received || p.buffer == 0 {
		return false
	}
	p.buffered[r.From] += r.Message.SizeVT()
	return p.buffered[r.From] > p.buffer
}

func (n *Node) run(p *process, f func()) {
	switch {
	case n.process != p:
	case p.paused:
		p.inbox = append(p.inbox, f)
	default:
		f()
	}
}

func (n *Node) after(p *process, d time.Duration, f func()) { n.world.After(d, func() { n.run(p, f) }) }

// step passes on an event. The flush comes a little later, so that events are sometimes taken together.
func (n *Node) step(p *process, event replica.Event) {
	n.world.Oracle.delivered(n, event)
	p.machine.Step(n.clock(), event)
	p.spins = 0
	if !p.flushing {
		p.flushing = true
		n.after(p, n.world.Within(300*time.Microsecond), func() { n.flush(p) })
	}
}

func (n *Node) flush(p *process) {
	w := n.world
	p.flushing = false
	effects := p.machine.Flush(n.clock())
	w.Oracle.observe(n, &effects)
	if n.Watch != nil {
		n.Watch(&effects)
	}
	n.report(&effects)
	for _, e := range effects.Send {
		w.Network.send(n, e)
	}
	n.write(p, &effects)
	for _, job := range effects.Jobs {
		n.after(p, w.Within(n.JobTime)+n.work(time.Duration(job.Entries)*n.EntryTime), func() { n.step(p, job.Run()) })
	}
	if p.spins++; effects.Wake.After(n.clock()) {
		p.spins = 0
	} else if p.spins > maxSpins && !n.Faulty {
		w.Fail("%v never sleeps", n)
	}
	p.alarm.set(w, effects.Wake.Sub(n.clock()), func() { n.run(p, func() { n.flush(p) }) })
	if p.core.Follow(&effects) {
		n.advance(p)
	}
}

func (n *Node) report(effects *replica.Effects) {
	w, s := n.world, effects.Status
	if s.Phase != n.Status.Phase || s.Term != n.Status.Term {
		w.log("%v is %s in term %d %s", n, s.Phase, s.Term, s.Why)
	}
	w.Oracle.checkStart(n, &s)
	n.Status = s
	for _, o := range effects.Offences {
		w.log("%v holds against c%d: %v", n, o.Member, o.Err)
	}
	for _, c := range effects.Commits {
		n.Head = c.Head
		if w.config.Transcript != nil {
			w.log("%v commits %d with %d reports", n, c.Head.Header.Height, len(c.Switches))
		}
	}
}

func (n *Node) write(p *process, effects *replica.Effects) {
	w := n.world
	if effects.Watermark != nil {
		n.watermark, p.watermark = n.watermark.Towards(*effects.Watermark), effects.Watermark
	}
	if !n.check(p.store.Append(effects.Store)) {
		return
	}
	for _, r := range effects.Store {
		p.unsynced += r.SizeVT()
	}
	if effects.Checkpoint != nil {
		save, err := p.store.Checkpoint(*effects.Checkpoint)
		if !n.check(err) {
			return
		}
		w.Oracle.synced(n)
		version := effects.Checkpoint.Head.View.Version()
		n.after(p, w.Within(50*time.Millisecond), func() {
			if n.check(save()) {
				n.step(p, replica.Checkpointed{Version: version})
			}
		})
	}
	if effects.Sync != 0 {
		p.wanted = effects.Sync
		n.sync(p)
	}
}

func (n *Node) sync(p *process) {
	if p.syncing {
		return
	}
	took, wanted := n.world.Within(n.SyncTime), p.wanted
	if n.DiskRate > 0 {
		took += time.Duration(p.unsynced) * time.Second / time.Duration(n.DiskRate)
	}
	p.syncing, p.unsynced = true, 0
	n.after(p, took, func() {
		p.syncing = false
		if !n.check(p.store.Sync()) {
			return
		}
		if p.watermark != nil {
			n.watermark, n.vouched = *p.watermark, false
		}
		n.world.Oracle.synced(n)
		n.step(p, replica.Synced{Sync: wanted})
		if p.wanted > wanted {
			n.sync(p)
		}
	})
}

// check stops the process after a disk error, as the server does.
func (n *Node) check(err error) bool {
	if err == nil {
		return true
	}
	if !n.failing {
		n.world.Fail("%v cannot use its sound disk: %v", n, err)
	}
	n.world.log("%v's disk fails: %v", n, err)
	n.CutPower()
	if n.Stopped != nil {
		n.Stopped()
	}
	return false
}
