// Package intake holds entries from when they arrive until they are final. It has each signature
// verified once, shares its bounded room fairly among senders, says what to forward, escalate and
// time, and fills the leader's blocks. It is pure: its times are readings of the caller's clock.
package intake

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// homeRoom is the work that a controller holds for its own switches: about 10,000 typical reports,
	// so that a burst fits, and a full cluster's worth drains well within the promise.
	homeRoom evidence.Work = 8 * evidence.MaxBlockWork
	// peerRoom is the work held for each peer. It is more than an honest one has outstanding, even
	// when it sees commits a little sooner.
	peerRoom = 2 * homeRoom
	// switchRoom is the most that one switch may hold, and switchShare the most once the room is half full.
	switchRoom  = homeRoom / 8
	switchShare = homeRoom / 128
	// streamReports bounds one switch's reports, but for those that are near their turn. A switch may be several windows ahead of a lagging home.
	streamReports = 4 * evidence.Window
	// abandonAfter is how long an entry is held that cannot commit, or that nobody presses for.
	abandonAfter = 10 * time.Second
)

// ErrFull refuses an entry for lack of room.
var ErrFull = errors.New("no room")

// Item is an entry that the pool knows.
type Item struct {
	*evidence.Entry
	work  evidence.Work
	since time.Duration

	stage stage
	// err is the verdict of Verify, under the plan with that hash.
	err  error
	plan ident.Hash
	// inBlock is set if a proposed block holds the entry, which must then be verified whatever else happens.
	inBlock bool

	// offer is the first offer, whose sender is charged for the entry. It is nil if only blocks hold it.
	offer *Offer
	// home is set if the controller answers for getting the entry to the leader.
	home bool
	// pressedBy is the first peer to call the entry overdue, or 0.
	pressedBy ident.Member
	// placed is set once the entry is verified and may be passed on, and gone once it is dropped.
	placed, gone bool
	watch
}

// Offer says where an entry came from. The zero Offer is the controller itself, or one of its switches.
type Offer struct {
	From  ident.Member
	Batch *pb.Batch
	Index int
}

// Rejection is an offered entry that turned out to be invalid.
type Rejection struct {
	Entry *evidence.Entry
	Offer Offer
	Err   error
	// Home is set if the controller's own switch or operator waits for the entry.
	Home bool
	// Lie is set if no honest sender could have offered it.
	Lie bool
}

// Pool holds the pending entries.
type Pool struct {
	view  *view.View
	items map[ident.Hash]*Item
	// order holds the items oldest first. Like the other lists it may still hold some that are gone.
	order []*Item
	// streams holds each switch's placed reports, and others the placed entries of other kinds.
	streams map[ident.Switch]*stream
	others  []*Item
	// charged and pressed hold the work that each sender has offered, and has called overdue.
	charged, pressed map[ident.Member]evidence.Work
	rejections       []Rejection
	// rejoins holds the newest rejoin that each sender has offered for each member.
	rejoins map[[2]ident.Member]*Item

	verifier verifier
	watcher  watcher
	filler   filler
	load     load
}

// New returns an empty pool over the newest final view. The controller runs that many verifications
// at once, and promises that rate of reports a second.
func New(v *view.View, workers, rate int) *Pool {
	return &Pool{
		view: v, items: map[ident.Hash]*Item{}, streams: map[ident.Switch]*stream{},
		charged: map[ident.Member]evidence.Work{}, pressed: map[ident.Member]evidence.Work{},
		rejoins:  map[[2]ident.Member]*Item{},
		verifier: verifier{workers: max(workers, 1), suspects: map[ident.Switch]bool{}},
		load:     load{rate: rate},
	}
}

// Len returns the number of entries held.
func (p *Pool) Len() int { return len(p.items) }

// Submit takes an entry that the controller is a home for.
func (p *Pool) Submit(now time.Duration, e *evidence.Entry) error {
	it, err := p.admit(now, p.items[e.ID], e, Offer{}, false)
	if err == nil && !it.home {
		it.home = true
		if it.placed {
			p.adopt(now, it)
		}
	}
	return err
}

// Receive takes one entry of a peer's batch.
func (p *Pool) Receive(now time.Duration, offer Offer) (err error) {
	raw := offer.Batch.Entries[offer.Index]
	var e *evidence.Entry
	it := p.items[ident.Sum(raw)]
	if it != nil {
		e = it.Entry
	} else if e, err = evidence.Parse(raw); err != nil {
		return err
	}
	overdue := offer.Batch.Overdue && p.pressed[offer.From] < peerRoom
	if it, err = p.admit(now, it, e, offer, overdue); err != nil || !overdue || it.gone {
		return err
	}
	if it.pressedBy == 0 {
		it.pressedBy = offer.From
		p.pressed[offer.From] += it.work
		p.verifier.expedite(it, offer.From)
	}
	if it.placed {
		p.press(it, offer.From)
	}
	return nil
}

// admit makes sure that an entry is held as offered. Overdue entries have room of their own.
func (p *Pool) admit(now time.Duration, it *Item, e *evidence.Entry, offer Offer, overdue bool) (*Item, error) {
	if it != nil && it.offer != nil {
		return it, nil
	}
	if err := p.view.Screen(e); err != nil {
		return nil, err
	}
	if it == nil {
		if !overdue && !p.hasRoom(offer.From, e) {
			return nil, ErrFull
		}
		key := [2]ident.Member{offer.From, ident.Member(e.Rejoin.GetMember())}
		// An honest peer holds one rejoin for each member. Rivals would be verified only to be dropped.
		if earlier := p.rejoins[key]; offer.From != 0 && earlier != nil && !earlier.gone {
			return nil, ErrFull
		}
		if it = p.add(now, e); e.Rejoin != nil {
			p.rejoins[key] = it
		}
		defer p.verifier.enqueue(it)
	}
	it.offer = &offer
	p.charged[offer.From] += it.work
	if it.stage == verified {
		p.place(now, it)
	}
	return it, nil
}

func (p *Pool) hasRoom(from ident.Member, e *evidence.Entry) bool {
	room, used := homeRoom, p.charged[from]
	if from != 0 {
		room = peerRoom
	}
	if e.Report == nil {
		return used < 2*room
	}
	var own evidence.Work
	if s := p.streams[e.Report.Switch]; s != nil && s.items[0].Report.Compare(e.Report.Position) < 0 {
		own = s.work
	}
	return used < room && own < switchRoom*room/homeRoom && (own < switchShare || used < room/2)
}

func (p *Pool) add(now time.Duration, e *evidence.Entry) *Item {
	it := &Item{Entry: e, work: e.Work(), since: now}
	p.items[e.ID], p.order = it, append(p.order, it)
	return it
}

// place makes a verified entry available, unless another has its place.
func (p *Pool) place(now time.Duration, it *Item) {
	var holder *Item
	if it.Report != nil {
		holder = p.placeReport(it)
	} else {
		holder = p.placeOther(it)
	}
	if holder != it {
		p.drop(it)
	}
	if holder == nil {
		return
	}
	// Whoever waits for a rival is served when the entry in its place commits.
	if it.home && (holder == it || !holder.home) {
		holder.home = true
		p.adopt(now, holder)
	}
	if it.pressedBy != 0 {
		p.press(holder, it.pressedBy)
	}
}

func (p *Pool) drop(it *Item) {
	if it.gone {
		return
	}
	it.gone = true
	delete(p.items, it.ID)
	if it.offer != nil {
		p.charged[it.offer.From] -= it.work
	}
	if it.pressedBy != 0 {
		p.pressed[it.pressedBy] -= it.work
	}
	if it.placed {
		p.unplace(it)
	}
}

func (p *Pool) reject(it *Item, err error, lie bool) {
	if it.offer != nil && !it.gone {
		p.rejections = append(p.rejections, Rejection{it.Entry, *it.offer, err, it.home, lie})
	}
	p.drop(it)
}

// Rejections returns the entries that were found invalid since the last call.
func (p *Pool) Rejections() []Rejection {
	list := p.rejections
	p.rejections = nil
	return list
}

// Commit moves the pool to the next final view, whose block held those items.
func (p *Pool) Commit(now time.Duration, v *view.View, items []*Item) {
	replanned := v.Plan() != p.view.Plan()
	p.view = v
	for _, it := range items {
		if r := it.Report; r != nil {
			p.passStream(now, r.Switch, r.Position)
		}
		p.finish(now, it)
	}
	if replanned {
		p.rescreen(p.order)
	} else {
		p.rescreen(slices.Clone(p.others))
	}
}

// Jump moves the pool to a final view that was reached by catching up. The clocks of the entries that
// are still pending run on, since a leader can make its voters catch up as often as it likes.
func (p *Pool) Jump(v *view.View) {
	p.view = v
	for sw, s := range p.streams {
		s.floor = v.Position(sw)
	}
	p.rescreen(p.order)
}

// rescreen drops the offered entries that can no longer commit.
func (p *Pool) rescreen(items []*Item) {
	for _, it := range items {
		if it.gone || it.offer == nil {
			continue
		}
		switch err := p.screen(it); {
		case errors.Is(err, view.ErrReplayed):
			p.drop(it)
		case err != nil:
			p.reject(it, err, false)
		}
	}
}

// screen is Screen for an item that may have been verified under an earlier plan. An operators' change
// outlives on-call changes, but may no longer apply after them, and no leader could then commit it.
func (p *Pool) screen(it *Item) error {
	if it.Kind == evidence.KindChange && it.stage == verified && it.plan != p.view.Plan().Hash() {
		if err := p.view.Screen(it.Entry); err != nil {
			return err
		}
		return p.view.Verify([]*evidence.Entry{it.Entry})[0]
	}
	return p.view.Screen(it.Entry)
}

// Sweep drops what has been held too long, such as a report whose predecessor never came.
func (p *Pool) Sweep(now time.Duration) {
	p.order = slices.DeleteFunc(p.order, func(it *Item) bool {
		if !it.gone && now-it.since > abandonAfter && !p.awaited(it) {
			p.drop(it)
		}
		return it.gone
	})
}

func (p *Pool) awaited(it *Item) bool { return it.placed && (it.home || it.overdue) && p.ready(it) }

// Shun drops a peer's entries that have not been verified yet.
func (p *Pool) Shun(peer ident.Member) {
	for _, it := range p.order {
		if it.offer != nil && it.offer.From == peer && it.stage == waiting && !it.home && !it.inBlock && (it.pressedBy == 0 || it.pressedBy == peer) {
			p.drop(it)
		}
	}
}
