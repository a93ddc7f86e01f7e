package delivery

import (
	"time"

	"github.com/cairn-sdn/cairn/internal/state/receipt"
)

// Credit is in bytes of reports that have no receipt yet. A carrier takes whatever it is sent, and a switch at rest has
// credit, so a burst goes in whole. While a class is full the answers grant none, and changes wait at their switches,
// unsigned, where they merge. Those switches say how much waits, and are granted that in turn.
const (
	// maxGrant is the most that a switch is granted in one turn, and reportOverhead what a report takes besides its changes.
	maxGrant, reportOverhead = 512 << 10, 128

	// expressRoom is about 7,000 reports of a link. The window never closes further than leastRoom.
	expressRoom, leastRoom = 1 << 20, 64 << 10
	usualReport            = 150
	// bulkRoom fits in the controller's lane with room to spare, so that tables wait at their switches, and links' reports pass.
	bulkRoom = 256 << 10
	// spareRoom is about 900 reports: all that a carrier drops in a storm, and a small part of a burst.
	spareRoom = 128 << 10
)

// class says whose room a report takes.
type class uint8

const (
	express class = iota
	bulk
	// spare reports were taken up because no lane showed them.
	spare
	classes
)

func classOf(size int) class {
	if size > receipt.RestingCredit {
		return bulk
	}
	return express
}

type credit struct {
	used   [classes]int
	lines  [spare][]*account
	window window
}

// share is one switch's part of the credit.
type share struct {
	counted [classes]int
	// granted is what it may still send in its turn, which is of grantClass. It lapses some time after grantedAt.
	granted    int
	grantClass class
	grantedAt  time.Time
	// wants is what it last asked for, at askedAt and by askedBy, and inLine says where it has a place.
	wants   int
	askedAt time.Time
	askedBy Path
	inLine  [spare]bool
}

// classFor returns the class of the switch's next report. A table that is sent in small reports is still a table.
func (s *share) classFor(size int) class {
	if s.granted > 0 {
		return max(s.grantClass, classOf(size))
	}
	return classOf(size)
}

func (s *shard) hasRoom(c class) bool {
	room := [classes]int{express: expressRoom - s.credit.window.closed, bulk: bulkRoom, spare: spareRoom}
	return s.credit.used[c] < s.part(room[c])
}

func (s *shard) creditOf(a *account) uint32 {
	bytes := 0
	switch {
	case !s.writable(s.now):
	case a.granted > 0:
		bytes = max(a.granted, receipt.RestingCredit)
		for _, r := range a.awaited {
			bytes += r.size
		}
	case len(s.credit.lines[express]) == 0 && s.hasRoom(express):
		bytes = receipt.RestingCredit
	}
	return uint32(bytes) //nolint:gosec // It is a few MB at most.
}

// spend counts a report that has begun to be carried.
func (s *shard) spend(a *account, size int) {
	if a.granted, a.grantedAt = a.granted-size, s.now; a.granted < receipt.RestingCredit {
		a.granted = 0
	}
	s.recount(a)
}

// recount brings a switch's part of the room up to date. That is bounded, since its reports may never commit.
func (s *shard) recount(a *account) {
	var is [classes]int
	is[a.grantClass] = a.granted
	own := 0
	for _, r := range a.awaited {
		if is[r.class] += r.size; !r.copied {
			own = 1
		}
	}
	s.progress.waiting, a.waiting = s.progress.waiting+own-a.waiting, own
	for c, room := range [classes]int{express: leastRoom / 4, bulk: bulkRoom / 2, spare: spareRoom / 8} {
		is[c] = min(is[c], s.part(room))
		s.credit.used[c] += is[c] - a.counted[c]
	}
	if a.counted = is; !a.busy {
		a.busy, s.busy = true, append(s.busy, a)
	}
}

// apply gives a switch whose changes wait for credit a place in line, which it keeps if it asks again.
func (s *shard) apply(a *account, path Path, backlog int) {
	switch c := classOf(backlog); {
	case a.granted > 0 && c <= a.grantClass:
		s.reply(a, path)
	default:
		if a.wants, a.askedAt, a.askedBy = backlog, s.now, path; !a.inLine[c] {
			a.inLine[c], s.credit.lines[c] = true, append(s.credit.lines[c], a)
		}
		if s.grant(); a.wants > 0 && s.writable(s.now) {
			s.out.Deferred++
		}
	}
}

// withdraw frees the place and the room of a switch that has no more to send here. Its backlog was only an estimate.
func (s *shard) withdraw(a *account) {
	if a.wants = 0; a.granted > 0 {
		a.granted = 0
		s.recount(a)
	}
}

// grant calls the switches in line, as far as there is room.
func (s *shard) grant() {
	if !s.writable(s.now) {
		s.credit.window = window{}
		return
	}
	// A commit takes about three round trips to a quorum, and the rest of the target is the queue that is put up with.
	// With controllers down it takes nearly four of the longest.
	head := s.plan.Head()
	promise := head.Latency
	target := max(promise/4, promise/8+3*min(s.trip, promise/8), 5*head.RoundTrip())
	// However slow the commits, one home has room for half of the promised rate.
	least := min(max(leastRoom, int(float64(head.Rate)*target.Seconds())*usualReport/2), expressRoom/2)
	s.credit.window.adjust(s.now, target, least, len(s.core.shards))
	for c := range spare {
		for line := &s.credit.lines[c]; len(*line) > 0 && s.hasRoom(c); {
			a := (*line)[0]
			*line, a.inLine[c] = (*line)[1:], false
			if a.wants == 0 || classOf(a.wants) != c || s.lapsed(a.askedAt) {
				continue
			}
			a.granted, a.grantClass, a.grantedAt, a.wants = min(a.wants+a.wants/64+reportOverhead, maxGrant), c, s.now, 0
			s.recount(a)
			s.reply(a, a.askedBy)
		}
	}
}

// window sizes the express class. A burst should go in whole, but a lasting overload's queue belongs at the switches, where
// link-downs overtake, and not in the log's pipeline, where they cannot. As CoDel does, it tells the two apart by the
// quickest report of an interval: only a standing queue makes that one slow. The zero value is wide open.
type window struct {
	// closed is how much of expressRoom is withheld.
	closed int
	// quickest and done are of the reports that have been saved in the interval that began at since.
	quickest time.Duration
	done     int
	since    time.Time
	// slow counts the slow intervals in a row.
	slow int
}

// standing reports whether there is a standing queue. One slow interval may be a change of leader.
func (w *window) standing() bool { return w.slow >= 2 }

func (w *window) took(d time.Duration, size int) {
	if w.done == 0 || d < w.quickest {
		w.quickest = d
	}
	w.done += size
}

// adjust ends the interval if it has lasted as long as the target. The window is that of one shard among several.
func (w *window) adjust(now time.Time, target time.Duration, least, shards int) {
	length := now.Sub(w.since)
	if length < target {
		return
	}
	size := expressRoom - w.closed
	if w.slow++; w.done == 0 || w.quickest <= target {
		w.slow, size = 0, size*5/4
	} else if w.standing() { // What is saved within the target is all that need be in.
		size = min(size*7/8, int(float64(w.done*shards)*target.Seconds()/length.Seconds()))
	}
	w.closed, w.done, w.since = expressRoom-min(max(size, least), expressRoom), 0, now
}
