package delivery

import (
	"slices"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// heldRoom bounds the bytes of the held reports, each of which counts for heldOverhead more. It is a second of a national storm four times over.
	heldRoom, heldOverhead = 64 << 20, 512
	// crowd is about 100 reports. Among so many, later ones soon show whether one has been left behind.
	crowd = 100 * usualReport
	// maxParked bounds the queries that wait for a version.
	maxParked = 1 << 16
)

// standby holds, undecoded and in order of arrival, the reports that are not this controller's to carry yet. It takes one up
//   - at once, when none of the controllers before it is able to carry it, and it can itself;
//   - or when no lane has shown it, after a turn for each of those that is able.
//
// The first has no limit, as nobody else has the report. The second has little room, since a carrier's lane may
// only be full. If a carrier shows a report and then lets it lapse, or withholds the receipt, the switch's timer mends that.
type standby struct {
	held  []held
	bytes int
	// judged[k] counts the held reports that have been looked at after k+1 turns.
	judged [cert.MaxMembers / 3]int
	// unable is the list that they were last compared with.
	unable []ident.Member
	// freshSince is when the controller last turned writable, or zero while it is not.
	freshSince time.Time
	parked     []parked
	copies     []copyOf
	// through is when the newest report came that was carried here first, and has been saved.
	through time.Time
	// slow says that its own reports last took long enough to be retried, so that a retry shows no fault of the carrier.
	slow bool
}

type held struct {
	report // Its bytes are nil once it needs nothing more.
	from   *account
	path   Path
	before []uint32
	since  time.Time
}

// copyOf is a retry of a report that another lane shows, which came while a crowd waited here too, as in a change of leader.
// It is submitted only if its report is left behind.
type copyOf struct {
	entry *evidence.Entry
	// since is when the report first came.
	since time.Time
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

// takesRetry carries a report that comes here again after a turn, and those that have waited behind it, if there is room.
// The second carrier may be a liar too, and another wait would break the promise.
func (s *shard) takesRetry(a *account, path Path, r report, before []uint32) bool {
	if r.at.Compare(a.stoodBy) > 0 && s.now.Sub(a.retriedAt) > s.promise()/2 {
		a.stoodBy, a.stoodAt, a.stoodFor = r.at, s.now, before
	}
	if s.now.Sub(a.stoodAt) < s.turn() || s.standby.slow || s.credit.window.standing() || !s.hasRoom(spare) || !s.carry(a, path, r, spare, s.standsBy(a, r.at)) {
		return false
	}
	if s.out.TakenUp++; r.at.Compare(a.stoodBy) <= 0 {
		a.retriedAt = s.now
	}
	return true
}

// standsBy reports whether a report has been left to a carrier that is still able.
func (s *shard) standsBy(a *account, at evidence.Position) bool {
	return at.Compare(a.stoodBy) <= 0 && s.ableAmong(a.stoodFor) > 0
}

// crowded reports whether a crowd of reports waits here. A standing queue has its own rule: see swamped.
func (s *shard) crowded() bool {
	return !s.credit.window.standing() && s.credit.used[express] > s.part(crowd)
}

// submitCopies submits those that reports which came later have overtaken, or all once there is no cause to wait.
func (s *shard) submitCopies(all bool) {
	s.standby.copies = slices.DeleteFunc(s.standby.copies, func(c copyOf) bool {
		due := all || s.standby.through.Sub(c.since) > s.promise()/32 || s.now.Sub(c.since) > s.promise()
		if r := c.entry.Report; due && r.Compare(s.saved(r.Switch)) > 0 {
			s.out.Submit = append(s.out.Submit, c.entry)
		}
		return due
	})
}

func (s *shard) hold(a *account, path Path, r report, before []uint32) {
	if len(before) > 0 && s.writable(s.now) && s.takesRetry(a, path, r, before) {
		return
	}
	if b := &s.standby; b.bytes < s.part(heldRoom) {
		b.held, b.bytes = append(b.held, held{r, a, path, before, s.now}), b.bytes+len(r.raw)+heldOverhead
	}
	if !s.writable(s.now) {
		s.standby.freshSince = time.Time{}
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
	b.expire(s.now.Add(-life))
	if len(s.out.Took) > 0 {
		b.slow = slices.Max(s.out.Took) > s.promise()/2
	}
	if !s.writable(s.now) {
		b.freshSince = time.Time{}
		return life
	}
	failed := slices.ContainsFunc(s.unable, func(m ident.Member) bool { return !slices.Contains(b.unable, m) })
	if b.unable = s.unable; b.freshSince.IsZero() {
		b.freshSince, failed = s.now, true
	}
	if failed {
		s.takeOrphans()
	}
	s.submitCopies(failed || !s.crowded())
	wait = life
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
	b.held = b.held[n:]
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
			s.reply(h.from, h.path).receipt = true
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
		if h.raw == nil || s.ableAmong(h.before) > turns || s.credit.window.standing() {
			continue
		}
		if sw := h.from.sw; h.at.Compare(s.shown[s.slot(sw)]) <= 0 || h.at.Compare(s.saved(sw)) <= 0 {
			continue
		}
		if !s.hasRoom(spare) {
			break
		}
		s.takeUp(h, spare)
		b.release(h)
	}
	return patience
}

// takeUp carries a held report, unless it is a copy of one that is carried already.
func (s *shard) takeUp(h *held, c class) {
	carried := slices.ContainsFunc(h.from.awaited, func(r awaited) bool { return r.at == h.at && r.sentAt.After(h.since) })
	if !carried && s.carry(h.from, h.path, h.report, c, false) && len(h.before) > 0 {
		s.out.TakenUp++
	}
}
