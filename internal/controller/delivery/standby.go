package delivery

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// heldRoom bounds the bytes of the held reports, each of which counts for heldOverhead more. It is a second of a national storm four times over.
	heldRoom, heldOverhead = 64 << 20, 512
	// maxParked bounds the queries that wait for a version.
	maxParked = 1 << 16
)

// standby holds, undecoded and in order of arrival, the reports that are not this controller's to carry yet. It takes one up
//   - at once, when none of the controllers before it is able to carry it, and it can itself;
//   - or when no lane has shown it, after a turn for each of those that is able.
//
// The first has no limit, as nobody else has the report. The second has little room, since a carrier's lane may
// only be full. If a carrier shows a report and then lets it lapse, or withholds the receipt, the switch says that it is late: see late.go.
type standby struct {
	held  []held
	bytes int
	// judged[k] counts the held reports that have been looked at after k+1 turns.
	judged [cert.MaxMembers / 3]int
	// retried counts those whose first retry is past.
	retried int
	// unable is the list that they were last compared with.
	unable []ident.Member
	// lagging lists the carriers whose last report to be looked at was in no lane. More than may lie are only slow, as they last were at slowAt.
	lagging []uint32
	slowAt  time.Time
	// freshSince is when the controller last turned writable, or zero while it is not.
	freshSince time.Time
	parked     []parked
}

type held struct {
	report // Its bytes are nil once it needs nothing more.
	from   *account
	path   Path
	before []uint32
	since  time.Time
}

type parked struct {
	query *pb.RecordQuery
	from  *account
	path  Path
	since time.Time
}

// ableAmong counts the members that, as far as is known here, can carry a report.
func (st *state) ableAmong(members []uint32) (able int) {
	for _, id := range members {
		if m := ident.Member(id); st.lineage.Roster().Member(m) != nil && !slices.Contains(st.unable, m) {
			able++
		}
	}
	return able
}

// turn is how long a controller has to show a report in its lane: its way there and on to here, and a wait for each check.
func (st *state) turn() time.Duration {
	return st.promise()/8 + min(st.trip, st.promise()/8)
}

func (s *shard) hold(a *account, path Path, r report, before []uint32) {
	if b := &s.standby; b.bytes < s.part(heldRoom) {
		b.held, b.bytes = append(b.held, held{r, a, path, before, s.now}), b.bytes+len(r.raw)+heldOverhead
	}
}

func (b *standby) release(h *held) {
	if h.raw != nil {
		b.bytes -= len(h.raw) + heldOverhead
	}
	*h = held{since: h.since}
}

func (s *shard) park(a *account, path Path, q *pb.RecordQuery) {
	if s.charge(a, pageWork); len(s.standby.parked) < s.part(maxParked) {
		s.standby.parked = append(s.standby.parked, parked{q, a, path, s.now})
	}
}

// standBy takes up what is due, and returns how soon more may be.
func (s *shard) standBy() (wait time.Duration) {
	b, life := &s.standby, 2*s.promise()
	b.parked = slices.DeleteFunc(b.parked, func(p parked) bool { return s.query(p.from, p.path, p.query) || s.now.Sub(p.since) > life })
	s.standIn()
	b.expire(s.now.Add(-life))
	if wait = s.giveReminders(); !s.writable(s.now) {
		b.freshSince = time.Time{}
		return wait
	}
	failed := slices.ContainsFunc(s.unable, func(m ident.Member) bool { return !slices.Contains(b.unable, m) })
	s.watchLoad()
	if b.unable = s.unable; b.freshSince.IsZero() {
		b.freshSince, failed = s.now, true
	}
	if failed {
		s.takeOrphans()
	}
	s.takeLate(failed)
	for k := range min(s.lineage.Roster().F(), len(b.judged)) {
		wait = min(wait, s.takeUnshown(k+1))
	}
	return wait
}

func (b *standby) expire(before time.Time) {
	n := 0
	for ; n < len(b.held) && b.held[n].since.Before(before); n++ {
		b.release(&b.held[n])
	}
	b.held, b.retried = b.held[n:], max(b.retried-n, 0)
	for k := range b.judged {
		b.judged[k] = max(b.judged[k]-n, 0)
	}
}

// takeOrphans takes up the reports that nobody else can carry. For those that were saved in the time that it takes to
// notice a failure, it gives the receipt.
func (s *shard) takeOrphans() {
	for i := range s.standby.held {
		h := &s.standby.held[i]
		if h.raw == nil || s.ableAmong(h.before) > 0 {
			continue
		}
		if h.at.Compare(s.saved(h.from.sw)) > 0 {
			s.takeUp(h, classOf(len(h.raw)))
		} else if s.now.Sub(h.from.savedAt) < 2*s.turn() {
			s.giveReceipt(h.from, h.path)
		}
		s.standby.release(h)
	}
}

// takeUnshown takes up the reports that have had so many turns and no lane shows. It returns when the next will have.
func (s *shard) takeUnshown(turns int) (wait time.Duration) {
	b, patience := &s.standby, time.Duration(turns)*s.turn()
	for next := &b.judged[turns-1]; *next < len(b.held); *next++ {
		h := &b.held[*next]
		if waited := min(s.now.Sub(h.since), s.now.Sub(b.freshSince)); waited < patience {
			return max(patience-waited, patience/16)
		}
		if h.raw == nil || s.ableAmong(h.before) > turns {
			continue
		}
		shown := s.shows(h.from.sw, h.at) || h.at.Compare(s.saved(h.from.sw)) <= 0
		if s.judge(h.before, shown); shown {
			continue
		}
		if !s.hasRoom(spare) || s.now.Sub(b.slowAt) < s.promise() && !s.mayCopy(h.since, s.horizon()) {
			break
		}
		s.takeUp(h, spare)
		b.release(h)
	}
	return patience
}

func (s *shard) judge(before []uint32, shown bool) {
	b := &s.standby
	if len(before) == 0 {
		return
	}
	if b.lagging = slices.DeleteFunc(b.lagging, func(id uint32) bool { return id == before[0] }); !shown && len(b.lagging) < cert.MaxMembers {
		b.lagging = append(b.lagging, before[0])
	}
	if s.ableAmong(b.lagging) > s.lineage.Roster().F() || s.progress.took > s.promise()/2 {
		b.slowAt = s.now
	}
}

// takeUp carries a held report, unless it is a copy of one that is carried already.
func (s *shard) takeUp(h *held, c class) {
	carried := slices.ContainsFunc(h.from.awaited, func(r awaited) bool { return r.at == h.at && r.raw == nil && r.sentAt.After(h.since) })
	if !carried && s.carry(h.from, h.path, h.report, c) && len(h.before) > 0 {
		s.out.TakenUp++
	}
}
