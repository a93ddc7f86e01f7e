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
// a quorum's do. Only then is it shown or receipted, and only a backed version makes the controller fresh.
//
// The others' word may never come, and a stale reader is owed the best there is. So a stale controller shows
// all that its own disk has, though it gives no receipt for it. It is fresh again only once all of that is backed.
//
// That disk may be an old copy. So a start shows nothing until it is fresh, or has stopped getting nearer to that.
type display struct {
	*shared
	chain      *chain
	disk       *disk
	meetings   *meetings
	peers      *peers
	catchingUp *catchingUp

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
func (d *display) syncHead() {
	if d.head.Place() != d.stored {
		d.disk.sync, d.syncing = true, append(d.syncing, syncingHead{d.head.Place(), d.disk.asked + 1})
	}
}

func (d *display) announceStored() {
	at := d.stored
	d.send(d.core.Others(), &pb.PeerMessage{Kind: &pb.PeerMessage_Stored{Stored: &pb.Stored{Epoch: at.Epoch, Height: at.Height}}})
}

// followDisk takes note of the heads that have reached the disk. The log does not lead to one that rests on an unsaved transfer.
func (d *display) followDisk() {
	n := 0
	for !d.disk.unsaved && n < len(d.syncing) && d.syncing[n].sync <= d.disk.done {
		n++
	}
	if n > 0 {
		d.stored = d.syncing[n-1].Place
		d.syncing = slices.Delete(d.syncing, 0, n)
		d.announceStored()
	}
}

// backedPlace returns the newest place that is on this controller's disk, and on a quorum's.
func (d *display) backedPlace() durable.Place {
	own, claims := d.stored, make([]durable.Place, 0, cert.MaxMembers)
	if d.member() {
		claims = append(claims, own)
	}
	for _, id := range d.core.Others() {
		claims = append(claims, d.peers.of(id).stored)
	}
	slices.SortFunc(claims, durable.Place.Compare)
	return slices.MinFunc([]durable.Place{own, claims[len(claims)-d.roster().Quorum()]}, durable.Place.Compare)
}

// confirm says until when the controller is fresh, and takes writes. What the pings confirm of the head holds for
// readers only once that is backed. Writers need not wait for that, unless their receipts have stopped coming.
func (d *display) confirm(backed durable.Place) {
	s := &d.status
	if !d.core.Voting() {
		s.FreshUntil, s.WritableUntil = time.Time{}, time.Time{}
		return
	}
	at := d.peers.freshness.Confirmed(d.head.Header.Mark(), d.chain.committed, d.roster().Quorum())
	head := confirmation{at, at.Add(d.limits.Promise)}
	d.confirmed = d.backlog.confirm(head, d.confirmed, backed)
	if s.WritableUntil = head.until; d.unbacked.Compare(backed) <= 0 {
		s.FreshUntil, d.unbacked = d.confirmed.until, durable.Place{}
	}
	if d.now.Before(s.FreshUntil) {
		s.Confirmed = d.confirmed.at // It releases barriers. One that is too old to make the controller fresh may be of versions that are not shown.
	}
	if len(d.backlog) > 0 && d.now.Sub(d.backlog[0].finalAt) > 2*d.limits.Promise {
		s.WritableUntil = time.Time{}
	}
}

// show lets go of the commits that have waited enough.
func (d *display) show() {
	d.followDisk()
	s, backed := &d.status, d.backedPlace()
	returning := d.meetings.returning()
	if d.halted() || returning {
		backed = durable.Place{}
	}
	if !returning {
		d.confirm(backed)
	}
	if d.open = d.open || d.now.Before(s.FreshUntil) || d.startHasStalled(); !d.open {
		d.backlog.skip(backed)
		return
	}
	if d.core.Voting() && d.now.Before(d.confirmed.until) {
		d.out.Shown = d.backlog.show(backed)
		d.wakeAt(d.confirmed.until)
	} else if d.out.Shown = d.backlog.show(d.stored); d.out.Shown != nil {
		d.unbacked = d.out.Shown[len(d.out.Shown)-1].Head.Place()
	}
	d.out.Saved = d.backlog.take(backed)
}

func (d *display) startHasStalled() bool {
	progress := d.catchingUp.follower.Progress()
	_, target := d.core.Target()
	if now := (reach{target, progress.Have, progress.Done}); now != d.reach && (d.catchingUp.behind() || d.disk.unsaved) {
		d.reach, d.gained = now, d.awake
	}
	return d.awake-d.gained >= startPatience
}

// showLife has the controller say something to everyone several times in a heartbeat. Under load it does so anyway.
func (d *display) showLife() {
	others, every := len(d.core.Others()), d.peers.breath()
	if slices.ContainsFunc(d.out.Send, func(e Envelope) bool { return len(e.To) == others && !e.Bulk }) {
		d.peers.spoke = d.awake
	} else if d.awake-d.peers.spoke >= every {
		d.peers.spoke = d.awake
		d.announceStored()
	}
	d.wakeWhen(d.peers.spoke + every)
}
