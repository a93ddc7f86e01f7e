// Package home holds the entries that a controller has taken from its own switches, applications and operators, until
// they are final. It has each verified, and
// fills the batches of the controller's lane fairly. It is pure: its times are readings of the caller's clock.
package home

import (
	"errors"
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const (
	// room is the length that a home holds: about 40,000 typical reports, so that a whole burst fits although two others are dead.
	room = 32 * lanes.BlockLength
	// switchRoom is the most that one switch may hold, and switchShare the most once the room is half full.
	switchRoom, switchShare = room / 32, room / 512
	// laneShare is the most of the lane's window that one switch may fill, as its key may be stolen.
	// In a surge no time is promised, and it may fill surgeShare: when a network boots, the longest table
	// would otherwise end seconds after all the rest.
	laneShare, surgeShare = lanes.Window / 16, lanes.Window / 4
	// At other times its link-ups may borrow the difference, which is paid back in repayIn. So the 900 links of a
	// large switch's boot take one commit and not four, while a thief can add to the delay only now and then.
	loan, repayIn = surgeShare - laneShare, 15 * time.Second
	// streamReports bounds one switch's reports. A switch may be several windows ahead of a lagging home.
	streamReports = 4 * evidence.Window
	// abandonAfter is how long a report is held whose predecessor does not come.
	abandonAfter = 10 * time.Second
)

// ErrFull refuses an entry for lack of room.
var ErrFull = errors.New("no room")

type stage uint8

const (
	unverified stage = iota
	verified
	// sent entries are in the controller's lane.
	sent
)

type item struct {
	*evidence.Entry
	// at repeats a report's position, so that a search need not fetch the entries.
	at     evidence.Position
	since  time.Duration
	length evidence.Work
	stage  stage
	// wait is how long it has yet to stay out of the lane, once it is verified.
	wait time.Duration
}

// stream is one switch's reports, in order of position, with one for each.
type stream struct {
	items  []item
	length evidence.Work
	// queued is set while the switch waits for its turn in a batch.
	queued bool
	// repaidAt is when it will owe nothing for what it has had past its share.
	repaidAt time.Duration
}

// Refusal is an entry that was taken and then found to be invalid.
type Refusal struct {
	Entry *evidence.Entry
	Err   error
}

// Home holds a controller's pending entries.
type Home struct {
	// Surge says that the switches send far more than the promised rate, which one stolen key cannot.
	Surge bool

	view *view.View
	// streams is indexed by switch, and others holds the entries that are neither reports nor writes.
	streams []stream
	writers writers
	others  []item
	// count is that of all that is held, and length leaves out the writes.
	count  int
	length evidence.Work

	turns    queue[ident.Switch]
	verifier verifier
	refusals []Refusal
	// swept is when the reports were last swept, and counted when the waits were.
	swept, counted time.Duration
}

// New returns an empty home over the newest final view. It runs that many verifications at once.
func New(v *view.View, memo *view.Memo, workers int) *Home {
	return &Home{
		view: v, streams: make([]stream, v.Plan().NumSwitches()), writers: writers{byName: map[string]*writer{}},
		verifier: verifier{memo: memo, workers: max(workers, 1)},
	}
}

// Len returns the number of entries held.
func (h *Home) Len() int { return h.count }

// Submit takes an entry, unless it cannot commit or there is no room. One whose place is taken is
// dropped without an error: its sender is served when the entry in that place commits.
func (h *Home) Submit(now time.Duration, e *evidence.Entry) error {
	if err := h.view.Screen(e); err != nil {
		return err
	}
	it := item{Entry: e, since: now, length: lanes.Length(e)}
	if e.Write != nil {
		return h.submitWrite(it)
	}
	if e.Report == nil {
		return h.submitOther(it)
	}
	it.at = e.Report.Position
	s := &h.streams[e.Report.Switch]
	i, taken := s.search(it.at)
	switch {
	case taken:
		return nil
	// A report that fills a gap is not held to the switch's share, or those behind it could keep it out.
	case h.length >= room || i >= streamReports || i == len(s.items) && (s.length >= switchRoom || s.length >= switchShare && h.length >= room/2):
		return ErrFull
	}
	s.items, s.length = slices.Insert(s.items, i, it), s.length+it.length
	h.add(it)
	for last := len(s.items) - 1; last > i && (last >= streamReports || s.length-s.items[last].length >= switchRoom); last-- {
		h.refusals = append(h.refusals, Refusal{s.items[last].Entry, ErrFull})
		h.remove(s, last, last+1)
	}
	return nil
}

func (h *Home) add(it item) {
	h.count, h.length = h.count+1, h.length+it.length
	h.verifier.add(it.Entry)
}

func (s *stream) search(at evidence.Position) (int, bool) {
	if n := len(s.items); n == 0 || s.items[n-1].at.Compare(at) < 0 {
		return n, false
	}
	return slices.BinarySearchFunc(s.items, at, func(it item, at evidence.Position) int { return it.at.Compare(at) })
}

// remove drops a stream's items from i up to j.
func (h *Home) remove(s *stream, i, j int) {
	for _, it := range s.items[i:j] {
		s.length, h.length = s.length-it.length, h.length-it.length
	}
	const keptItems = 4 // A switch's usual few reports then need no memory of their own.
	if s.items, h.count = slices.Delete(s.items, i, j), h.count-(j-i); len(s.items) == 0 && cap(s.items) > keptItems {
		s.items = nil
	}
}

// find returns the item that holds an entry, or nil. It is good until the next change.
func (h *Home) find(e *evidence.Entry) *item {
	list := h.others
	if e.Report != nil {
		s := &h.streams[e.Report.Switch]
		i, _ := s.search(e.Report.Position)
		list = s.items[i:min(i+1, len(s.items))]
	} else if e.Write != nil {
		list = h.writeAt(e)
	}
	for i := range list {
		if list[i].Entry == e {
			return &list[i]
		}
	}
	return nil
}

// drop forgets an entry that is held. Unless its turn has merely passed, its sender is told why.
func (h *Home) drop(e *evidence.Entry, why error) {
	if e.Write != nil {
		h.dropWrite(e, why)
		return
	}
	if why != nil && !errors.Is(why, view.ErrReplayed) {
		h.refusals = append(h.refusals, Refusal{e, why})
	}
	if e.Report != nil {
		s := &h.streams[e.Report.Switch]
		i, _ := s.search(e.Report.Position)
		h.remove(s, i, i+1)
		return
	}
	h.count, h.length = h.count-1, h.length-lanes.Length(e)
	h.others = slices.DeleteFunc(h.others, func(it item) bool { return it.Entry == e })
}

// Refusals returns the entries that were dropped since the last call.
func (h *Home) Refusals() []Refusal {
	list := h.refusals
	h.refusals = nil
	return list
}

// Commit moves the home to the next final view, whose block held reports of those switches.
func (h *Home) Commit(v *view.View, switches []ident.Switch) {
	if v.Plan() != h.view.Plan() {
		h.Jump(v)
		return
	}
	h.view = v
	for _, sw := range switches {
		if s := &h.streams[sw]; len(s.items) > 0 {
			i, last := s.search(v.Position(sw))
			if last {
				i++
			}
			h.remove(s, 0, i)
			h.offer(sw)
		}
	}
	h.passWrites()
	h.screen(h.others)
}

// Jump moves the home to any later final view.
func (h *Home) Jump(v *view.View) {
	was, is := h.view.Plan(), v.Plan()
	replanned := is.Hash() != was.Hash()
	h.view = v
	// Only a recovery withdraws a key, and its view may arrive long after its epoch has begun.
	if is.Roster().LastRecovery != was.Roster().LastRecovery {
		h.Restart()
	}
	h.streams = append(h.streams, make([]stream, max(v.Plan().NumSwitches()-len(h.streams), 0))...)
	for sw := range h.streams {
		h.screen(h.streams[sw].items)
		h.offer(ident.Switch(sw))
	}
	h.screenWrites()
	h.screen(h.others)
	// An operators' change outlives on-call changes, but may no longer apply after them.
	for i := range h.others {
		if it := &h.others[i]; replanned && it.stage == verified {
			h.reverify(it)
		}
	}
}

// screen drops those of a list of held items that can no longer commit.
func (h *Home) screen(items []item) {
	for i := len(items) - 1; i >= 0; i-- {
		if err := h.view.Screen(items[i].Entry); err != nil {
			h.drop(items[i].Entry, err)
		}
	}
}

// Restart forgets what was sent and verified. It is for lanes that start empty, as in a new epoch.
func (h *Home) Restart() {
	h.verifier.restart()
	for sw := range h.streams {
		for i := range h.streams[sw].items {
			h.reverify(&h.streams[sw].items[i])
		}
	}
	for _, w := range h.writers.busy {
		for i := range w.items {
			h.reverify(&w.items[i])
		}
	}
	for i := range h.others {
		h.reverify(&h.others[i])
	}
}

// Sweep ends the waits that Defer began, and drops the reports that have long waited behind a gap. The caller calls it often.
func (h *Home) Sweep(now time.Duration) {
	h.endWaits(now)
	if h.count == 0 || now-h.swept < abandonAfter/10 {
		return
	}
	h.swept = now
	for sw := range h.streams {
		s := &h.streams[sw]
		if len(s.items) == 0 {
			continue
		}
		at := h.view.Position(ident.Switch(sw))
		for i := 0; i < len(s.items); i++ {
			if it := &s.items[i]; it.Report.Follows(at) {
				at = it.Report.Position
			} else if now-it.since > abandonAfter {
				h.remove(s, i, i+1)
				i--
			}
		}
	}
}
