package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

const promise = 500 * time.Millisecond

var (
	first = evidence.Position{Boot: 1}
	start = time.Unix(1e9, 0)
)

func small(sw ident.Switch, seq uint64, linkDown bool) heldReport {
	r := &evidence.Report{Switch: sw, Position: evidence.Position{Boot: 1, Seq: seq}}
	if linkDown {
		r.Statements = []evidence.Statement{{Port: "1"}}
	}
	return heldReport{entry: &evidence.Entry{Report: r}, work: expressWork}
}

// fullGate has let in one large report each from switches 0 to 7, and queued those of 8, 9 and 10.
func fullGate(t *testing.T) (g *gate, queued []*applicant) {
	g = new(gate)
	for sw := range ident.Switch(11) {
		if a := g.apply(sw, ticket{at: first, work: slowRoom / 8, since: start}); a != nil {
			queued = append(queued, a)
		}
	}
	if len(queued) != 3 {
		t.Fatalf("%d are queued", len(queued))
	}
	return g, queued
}

// fillExpress lets in one small report from each of the switches from 1000 on, until there is no room
// in any rank.
func fillExpress(g *gate) {
	const own = ident.Switch(rankRoom / expressWork)
	for sw := range ident.Switch(classRoom / expressWork) {
		r := small(1000+sw, 0, sw/own == 2)
		r.copy = sw/own == 3
		offer(g, start, r)
	}
}

// offer returns the reports that go in.
func offer(g *gate, now time.Time, r heldReport) []heldReport {
	in, _ := g.offer(nil, now, r)
	return in
}

func called(queued []*applicant) (n int) {
	for _, a := range queued {
		select {
		case <-a.turn:
			n++
		default:
			return n
		}
	}
	return n
}

// commit saves the first reports of some switches, and returns the switches whose small reports are let in.
func commit(g *gate, switches ...ident.Switch) (in []ident.Switch) {
	position := func(sw ident.Switch) (at evidence.Position) {
		if slices.Contains(switches, sw) {
			return first
		}
		return at
	}
	for _, r := range g.committed(start, position, append([]ident.Switch{}, switches...)) {
		in = append(in, r.entry.Report.Switch)
	}
	return in
}

func TestGateLetsReportsInAsOthersCommit(t *testing.T) {
	g, queued := fullGate(t)
	if offer(g, start, small(20, 0, false)) == nil || g.apply(0, ticket{at: first, work: slowRoom / 8, since: start}) != nil {
		t.Error("a small report, or a copy of one that is in, has to queue")
	}
	// Switch 8's report has committed through another home, and needs no room.
	if commit(g, 0, 8); called(queued) != 2 {
		t.Errorf("%d were called", called(queued))
	}
}

func TestGateIsNotHeldShutByReportsThatNeverCommit(t *testing.T) {
	g, queued := fullGate(t)
	g.sweep(start.Add(2*ticketLife), true, promise)
	if commit(g); called(queued) != 3 {
		t.Errorf("%d were called", called(queued))
	}
	for seq := range uint64(1000) {
		if g.apply(0, ticket{at: evidence.Position{Boot: 9, Seq: seq}, work: classRoom / 32, since: start}) != nil || offer(g, start, small(1, seq, true)) == nil {
			t.Fatal("one switch has filled a class")
		}
	}
}

func TestGateHoldsReportsThroughAMomentOfStalenessButNotForLong(t *testing.T) {
	g, large := fullGate(t)
	fillExpress(g)
	offer(g, start, small(20, 0, false))
	g.sweep(start, true, promise)
	if refused := append(g.sweep(start.Add(sweepEvery), false, promise), g.sweep(start.Add(smallGrace/2), false, promise)...); refused != nil {
		t.Error("a small report is let go at once")
	}
	if refused := g.sweep(start.Add(smallGrace), false, promise); len(refused) != 1 || called(large) != 0 {
		t.Errorf("after a second, %d small and %d large were let go", len(refused), called(large))
	}
	if g.sweep(start.Add(staleGrace), false, promise); called(large) != 3 {
		t.Errorf("in the end, %d large were called", called(large))
	}
}

func TestALinkDownOvertakesFlowsAndTakesItsSwitchsEarlierReportsAlong(t *testing.T) {
	g := new(gate)
	fillExpress(g)
	for _, r := range []heldReport{small(1, 0, false), small(2, 0, false), small(2, 0, false), small(3, 0, false), small(4, 0, false), small(3, 1, true)} {
		if offer(g, start, r) != nil {
			t.Fatal("a report does not wait")
		}
	}
	// Switch 1's report commits through another home.
	if got := commit(g, 1000, 1001, 1002, 1); !slices.Equal(got, []ident.Switch{3, 3, 2}) {
		t.Errorf("let in: %v", got)
	}
}

func TestCopiesWaitBehindOtherReportsButDoNotStarve(t *testing.T) {
	g := new(gate)
	fillExpress(g)
	var freed []ident.Switch
	for sw := range ident.Switch(64) {
		r := small(sw, 0, sw < 32)
		r.copy = sw < 32
		if offer(g, start, r); sw < 32 {
			freed = append(freed, 1062+sw) // Two of these are copies.
		}
	}
	if in := commit(g, freed...); len(in) != 34 || len(slices.DeleteFunc(slices.Clone(in), func(sw ident.Switch) bool { return sw >= 32 })) != 2 {
		t.Errorf("let in: %v", in)
	}
}

// The test offers twice what a pipeline can commit, with a link-down in every fourth report.
func TestInALastingOverloadLinkDownsAreQuickAndTheLogStaysFull(t *testing.T) {
	const switches, step, perStep, pipeline = 2000, 10 * time.Millisecond, 20, 4
	type flight struct {
		heldReport
		due int
	}
	g, random := new(gate), rand.New(rand.NewPCG(1, 1))
	saved, signed, sent := make([]uint64, switches), make([]uint64, switches), map[*evidence.Entry]int{}
	var log []flight
	var commits, slowestDown, slowestFlow int
	for tick := range 1000 {
		now := start.Add(time.Duration(tick) * step)
		for range 2 * perStep {
			if sw := random.IntN(switches); signed[sw] == saved[sw] { // A late switch merges its changes.
				signed[sw]++
				r := small(ident.Switch(sw), signed[sw], random.IntN(4) == 0)
				if sent[r.entry] = tick; offer(g, now, r) != nil {
					log = append(log, flight{r, tick + pipeline})
				}
			}
		}
		block := []ident.Switch{}
		for ; len(block) < perStep && len(log) > 0 && log[0].due <= tick; log = log[1:] {
			r, took := log[0].entry.Report, tick-sent[log[0].entry]
			if saved[r.Switch], block = r.Seq, append(block, r.Switch); tick < 500 {
				continue
			}
			if commits++; len(r.Statements) > 0 {
				slowestDown = max(slowestDown, took)
			}
			slowestFlow = max(slowestFlow, took)
		}
		for _, r := range g.committed(now, func(sw ident.Switch) evidence.Position { return evidence.Position{Boot: 1, Seq: saved[sw]} }, block) {
			log = append(log, flight{r, tick + pipeline})
		}
		g.sweep(now, true, promise)
	}
	if commits != 500*perStep || time.Duration(slowestDown)*step > promise/2 || slowestFlow < 2*slowestDown {
		t.Errorf("%d commits; the slowest link-down took %d steps, and the slowest flow %d", commits, slowestDown, slowestFlow)
	}
}

// standingQueue commits a hundred small reports in each sweep for 3 s, each 300 ms after it came, and returns the room that is
// left. A copy comes in each sweep too, and commits at once.
func standingQueue(g *gate, work evidence.Work) evidence.Work {
	const perSweep, sweepsLate = 100, 6
	saved := func(ident.Switch) evidence.Position { return first }
	for i := range ident.Switch(60) {
		now := start.Add(time.Duration(i) * sweepEvery)
		done := []ident.Switch{10_000 + i}
		for sw := i * perSweep; sw < (i+1)*perSweep; sw++ {
			r := small(sw, 0, false)
			r.work = work
			if offer(g, now, r); i >= sweepsLate {
				done = append(done, sw-sweepsLate*perSweep)
			}
		}
		spare := small(done[0], 0, false)
		spare.copy = true
		offer(g, now, spare)
		g.committed(now.Add(time.Millisecond), saved, done)
		g.sweep(now.Add(time.Millisecond), true, promise)
	}
	return g.room.size()
}

func TestTheWindowOpensPastItsRestingSizeOnlyWhileItIsUsed(t *testing.T) {
	w, now := new(congestionWindow), start
	for _, step := range []struct{ used, want evidence.Work }{{0, restingRoom}, {restingRoom, 2 * restingRoom}, {classRoom, classRoom}, {1000, restingRoom}} {
		for range 10 {
			now = now.Add(promise)
			w.adjust(now, step.used, promise)
		}
		if w.size() != step.want {
			t.Errorf("with %d in use the size is %d, not %d", step.used, w.size(), step.want)
		}
	}
}

func TestLinkDownsPassAClosedWindowAndCopiesWaitForAHalfEmptyClass(t *testing.T) {
	for rank, want := range [ranks]evidence.Work{linkDown: classRoom, other: classRoom * 3 / 4, copied: copyRoom} {
		g := &gate{room: congestionWindow{closed: classRoom / 4}}
		for sw := range ident.Switch(2000) {
			r := small(sw, 0, rank == int(linkDown))
			r.copy = rank == int(copied)
			offer(g, start, r)
		}
		if g.inExpress() != want {
			t.Errorf("rank %d has %d in, not %d", rank, g.inExpress(), want)
		}
	}
}

func TestCopiesDoNotHideAStandingQueue(t *testing.T) {
	if room := standingQueue(new(gate), expressWork); room == classRoom {
		t.Error("the gate is still wide open")
	}
}

func TestAHomeThatAddsLittleToAStandingQueueHoldsBackOnlyInASurge(t *testing.T) {
	if room := standingQueue(new(gate), expressWork/4); room != restingRoom {
		t.Errorf("with no surge the room is %d", room)
	}
	g := new(gate)
	if g.setSurge(true); standingQueue(g, expressWork/4) > classRoom/4 {
		t.Errorf("in a surge the room is %d", g.room.size())
	}
}

func TestALinkDownInALargeReportTakesItsSwitchsEarlierReportsAlong(t *testing.T) {
	g := new(gate)
	fillExpress(g)
	for sw := range ident.Switch(10) {
		offer(g, start, small(sw, 0, false))
	}
	g.overtaken(start, small(7, 1, true))
	if in := commit(g, 1000); !slices.Equal(in, []ident.Switch{7}) {
		t.Errorf("let in: %v", in)
	}
}

func TestALongTableKeepsItsTurnUntilItEnds(t *testing.T) {
	g, _ := fullGate(t)
	for seq, next := range []struct {
		work  evidence.Work
		after time.Duration
		in    bool
	}{{tableWork, ticketLife / 2, true}, {tableWork, ticketLife, true}, {tableWork / 2, ticketLife, false}, {tableWork, 3 * ticketLife, false}} {
		at := evidence.Position{Boot: 1, Seq: uint64(1 + seq)}
		if in := g.apply(0, ticket{at: at, work: next.work, since: start.Add(next.after)}) == nil; in != next.in {
			t.Errorf("%+v: in is %v", next, in)
		}
	}
}
