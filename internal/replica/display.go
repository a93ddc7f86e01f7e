package replica

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// startPatience is how long a controller that has started, and gets no further, keeps its version to itself.
const startPatience = time.Second

// display decides when a final version is given to readers and to switches.
//
// A certificate may be known to one controller alone, and fewer than a quorum cannot make it again. So each
// controller syncs its head, and tells the others. A version is backed once this controller's disk has it, and
// a quorum's do. Only then is it shown, and only a backed version makes the controller fresh.
//
// A switch needs less. The signers synced the block and its lock before they voted, so every later quorum and every lossless
// recovery keeps it (spec/receipt.pml), and the switch keeps the certificate. So a fresh controller gives receipts at once.
//
// The others' word may never come, and a stale reader is owed the best there is. So a stale controller shows
// all that its own disk has, though it gives receipts only for what is backed. It is fresh again only once all of that is backed.
//
// That disk may be an old copy. So a start shows nothing until it is fresh, or has stopped getting nearer to that.
type display struct {
	// syncing lists the heads that are on their way to the disk, and stored is the newest that is there.
	syncing []syncingHead
	stored  durable.Place

	backlog backlog
	// confirmed holds for the backed versions.
	confirmed confirmation
	// unbacked is the newest version that has been shown, until that is backed.
	unbacked durable.Place

	// open is set once the start is over. Until then, gained is when catch-up last moved, to reach.
	open   bool
	gained time.Duration
	reach  reach
}

type syncingHead struct {
	durable.Place
	sync uint64
}

// reach is what changes while a controller catches up, or the others go on without it.
type reach struct {
	target  cert.Mark
	version uint64
	fetched int64
}

// syncHead asks for the sync that makes a new head durable. The records that lead to it have been stored.
func (r *Replica) syncHead() {
	if d := &r.display; r.head.Place() != d.stored {
		r.disk.sync, d.syncing = true, append(d.syncing, syncingHead{r.head.Place(), r.disk.asked + 1})
	}
}

func (r *Replica) announceStored() {
	at := r.display.stored
	r.send(r.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Stored{Stored: &pb.Stored{Epoch: at.Epoch, Height: at.Height}}})
}

// followDisk takes note of the heads that have reached the disk. The log does not lead to one that rests on an unsaved transfer.
func (r *Replica) followDisk() {
	d, n := &r.display, 0
	for !r.disk.unsaved && n < len(d.syncing) && d.syncing[n].sync <= r.disk.done {
		n++
	}
	if n > 0 {
		d.stored = d.syncing[n-1].Place
		d.syncing = slices.Delete(d.syncing, 0, n)
		r.announceStored()
	}
}

// backedPlace returns the newest place that is on this controller's disk, and on a quorum's.
func (r *Replica) backedPlace() durable.Place {
	own, claims := r.display.stored, make([]durable.Place, 0, cert.MaxMembers)
	if r.member() {
		claims = append(claims, own)
	}
	for _, id := range r.core.Others() {
		claims = append(claims, r.peer(id).stored)
	}
	slices.SortFunc(claims, durable.Place.Compare)
	return slices.MinFunc([]durable.Place{own, claims[len(claims)-r.roster().Quorum()]}, durable.Place.Compare)
}

// confirm says until when the controller is fresh, and takes writes. What the pings confirm of the head holds for
// readers only once that is backed. Writers need not wait for that, unless their receipts have stopped coming.
func (r *Replica) confirm(backed durable.Place) {
	d, s := &r.display, &r.status
	if !r.core.Voting() {
		s.FreshUntil, s.WritableUntil = time.Time{}, time.Time{}
		return
	}
	at := r.peers.freshness.Confirmed(r.head.Header.Mark(), r.chain.committed, r.roster().Quorum())
	head := confirmation{at, at.Add(r.limits.Promise)}
	d.confirmed = d.backlog.confirm(head, d.confirmed, backed)
	if s.WritableUntil = head.until; d.unbacked.Compare(backed) <= 0 {
		s.FreshUntil, d.unbacked = d.confirmed.until, durable.Place{}
	}
	if r.now.Before(s.FreshUntil) {
		s.Confirmed = d.confirmed.at // It releases barriers. One that is too old to make the controller fresh may be of versions that are not shown.
	}
	if len(d.backlog) > 0 && r.now.Sub(d.backlog[0].finalAt) > 2*r.limits.Promise {
		s.WritableUntil = time.Time{}
	}
}

// show lets go of the commits that have waited enough.
func (r *Replica) show() {
	r.followDisk()
	d, s, backed := &r.display, &r.status, r.backedPlace()
	returning := r.returning()
	withholds := r.halted() || returning
	if withholds {
		backed = durable.Place{}
	}
	if !returning {
		r.confirm(backed)
	}
	if d.open = d.open || r.now.Before(s.FreshUntil) || r.startHasStalled(); !d.open {
		d.backlog.skip(backed)
		return
	}
	if r.core.Voting() && r.now.Before(d.confirmed.until) {
		r.out.Shown = d.backlog.give(readers, backed)
		r.wakeAt(d.confirmed.until)
	} else if r.out.Shown = d.backlog.give(readers, d.stored); r.out.Shown != nil {
		d.unbacked = r.out.Shown[len(r.out.Shown)-1].Head.Place()
	}
	saved := backed
	if !withholds && r.now.Before(s.FreshUntil) {
		saved = r.head.Place()
	}
	r.out.Saved = d.backlog.give(switches, saved)
	d.backlog.drop(backed)
}

func (r *Replica) startHasStalled() bool {
	d, progress := &r.display, r.recovery.follower.Progress()
	_, target := r.core.Target()
	if now := (reach{target, progress.Have, progress.Done}); now != d.reach && (r.behind() || r.disk.unsaved) {
		d.reach, d.gained = now, r.awake
	}
	return r.awake-d.gained >= startPatience
}
