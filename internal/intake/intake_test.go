package intake

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/evidence"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/plan"
	"github.com/cairn-sdn/cairn/internal/view"
	"github.com/cairn-sdn/cairn/internal/view/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const gather = 2 * time.Millisecond

const (
	ms       = time.Millisecond
	patience = 25 * ms
	deadline = 100 * ms
)

type fixture struct {
	*Pool
	t   *testing.T
	net *viewtest.Net
	now time.Duration
	// checked counts the entries that have been through a job.
	checked int
}

func newFixture(t *testing.T, switches, rate int, leading bool) *fixture {
	net := viewtest.New(t, viewtest.Ring(switches, 1)).Boot()
	f := &fixture{Pool: New(net.View, 2, rate), t: t, net: net}
	f.BeginTerm(0, 1, leading)
	return f
}

func (f *fixture) report(sw int, flows int) *evidence.Entry {
	var observations []*pb.Observation
	for i := range flows {
		observations = append(observations, viewtest.Set(viewtest.Flow(uint32(i), "1")))
	}
	return f.net.S[sw].Report(observations...)
}

func (f *fixture) submit(entries ...*evidence.Entry) {
	f.t.Helper()
	for _, e := range entries {
		if err := f.Submit(f.now, e); err != nil {
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) receive(from ident.Member, overdue bool, e *evidence.Entry) error {
	return f.Receive(f.now, Offer{From: from, Batch: &pb.Batch{Entries: [][]byte{e.Raw}, Overdue: overdue}})
}

func (f *fixture) verify() {
	for {
		f.now += gather
		jobs, _ := f.Jobs(f.now, gather)
		if len(jobs) == 0 {
			return
		}
		for _, j := range jobs {
			j.Run()
			f.checked += len(j.items)
			f.Done(f.now, j)
		}
	}
}

// commit fills a block as the leader, and makes it final.
func (f *fixture) commit(limit evidence.Work) []*Item {
	c, v := f.Pick(f.now, limit).Build(f.view, f.view.Version()+1, f.view.Time())
	f.Commit(f.now, v, c.Items)
	return c.Items
}

func (f *fixture) assertEmpty() {
	f.t.Helper()
	for from := range ident.Member(8) {
		if f.charged[from] != 0 || f.pressed[from] != 0 {
			f.t.Errorf("sender %d is charged %d and %d", from, f.charged[from], f.pressed[from])
		}
	}
	if f.Len() != 0 || len(f.streams) != 0 {
		f.t.Errorf("%d entries and %d streams are left", f.Len(), len(f.streams))
	}
}

func TestEachSignatureIsVerifiedOnce(t *testing.T) {
	f := newFixture(t, 4, 5000, false)
	e := f.report(0, 1)
	f.submit(e, e)
	content, err := f.Examine(f.now, 1, [][]byte{e.Raw}, []ident.Hash{e.ID}, false)
	if err = errors.Join(err, f.receive(2, false, e), f.receive(3, true, e)); err != nil {
		t.Fatal(err)
	}
	if f.verify(); f.checked != 1 || !content.Verified() {
		t.Errorf("verified %d times", f.checked)
	}
}

func TestACertifiedBlocksReportsAreNotVerified(t *testing.T) {
	f := newFixture(t, 4, 5000, false)
	var blocks []*Content
	for sw := range 2 {
		e := f.report(sw, 1)
		content, err := f.Examine(f.now, 1, [][]byte{e.Raw}, []ident.Hash{e.ID}, false)
		if blocks = append(blocks, content); err != nil {
			t.Fatal(err)
		}
	}
	if blocks[0].Certified(); blocks[1].Verified() {
		t.Error("one block's certificate verified another's report")
	}
	if f.verify(); f.checked != 1 || !blocks[1].Verified() {
		t.Errorf("verified %d reports; want the uncertified one alone", f.checked)
	}
}

func TestABacklogKeepsAJobInReserveForEachWorker(t *testing.T) {
	const switches = 64
	for reports, want := range map[int]int{1: 1, 4 * largeJob: 2, 16 * largeJob: 4} {
		f := newFixture(t, switches, 5000, false)
		for i := range reports {
			f.submit(f.report(i%switches, 0))
		}
		jobs, _ := f.Jobs(gather, gather)
		if more, _ := f.Jobs(2*gather, gather); len(jobs) != want || len(more) > 0 {
			t.Errorf("%d reports make %d jobs for two workers, and then %d; want %d", reports, len(jobs), len(more), want)
		}
	}
}

func TestA7CopiesDuringAndAfterTheCommitStartNoClock(t *testing.T) {
	f := newFixture(t, 4, 5000, true)
	e := f.report(0, 1)
	f.submit(e)
	f.verify()
	if err := f.receive(2, true, e); err != nil {
		t.Fatal(err)
	}
	f.commit(evidence.MaxBlockWork)
	if err := f.receive(3, true, e); !errors.Is(err, view.ErrReplayed) {
		t.Errorf("a late copy: %v", err)
	}
	for range 2 {
		f.now += time.Second
		if r := f.Review(f.now, patience, deadline); len(r.Escalate)+len(r.Urge)+len(r.Late) > 0 {
			t.Errorf("%+v", r)
		}
	}
	f.assertEmpty()
}

func TestClockStartsWhenPredecessorsAreHeld(t *testing.T) {
	f := newFixture(t, 4, 5000, false)
	first, second := f.report(0, 1), f.report(0, 2)
	_ = f.receive(2, true, second)
	f.verify()
	f.Review(f.now, patience, deadline)
	if f.now += time.Second; len(f.Review(f.now, patience, deadline).Late) > 0 {
		t.Fatal("the leader is late with a report that cannot commit")
	}
	_ = f.receive(2, true, first)
	f.verify()
	if r := f.Review(f.now, patience, deadline); len(r.Urge) != 2 || len(r.Late) != 0 {
		t.Fatalf("once both are held: %+v", r)
	}
	if r := f.Review(f.now+deadline+ms, patience, deadline); len(r.Late) != 2 {
		t.Errorf("after the deadline: %+v", r)
	}
	f.BeginTerm(f.now+deadline, 2, false)
	if r := f.Review(f.now+deadline+2*ms, patience, deadline); len(r.Urge) != 2 || len(r.Late) != 0 {
		t.Errorf("in the next term: %+v", r)
	}
}

func TestFloodingSwitchLeavesRoomAndTurnsForOthers(t *testing.T) {
	f := newFixture(t, 4, 5000, true)
	taken := 0
	for ; f.Submit(f.now, f.report(0, 500)) == nil; taken++ {
		f.verify()
	}
	quiet := f.report(1, 1)
	f.submit(quiet)
	f.verify()
	if block := f.commit(evidence.MaxBlockWork / 8); taken > streamReports/2 || !slices.ContainsFunc(block, func(it *Item) bool { return it.ID == quiet.ID }) {
		t.Errorf("took %d of the flood, and the quiet switch is not among the first %d", taken, len(block))
	}
}

func TestForgeryIsPinnedOnItsSenderAlone(t *testing.T) {
	f := newFixture(t, 4, 5000, true)
	honest := f.report(0, 1)
	raw := slices.Clone(honest.Raw)
	raw[5]++
	_ = f.receive(2, false, f.net.Entry(raw))
	_ = f.receive(3, false, honest)
	f.verify()
	if r := f.Rejections(); len(r) != 1 || r[0].Offer.From != 2 || !r[0].Lie || !errors.Is(r[0].Err, view.ErrForged) {
		t.Errorf("%+v", r)
	}
	if block := f.commit(evidence.MaxBlockWork); len(block) != 1 || block[0].ID != honest.ID {
		t.Errorf("committed %d", len(block))
	}
	f.assertEmpty()
}

func TestPlanChangeIsAloneInItsBlockAndDropsWhatItInvalidates(t *testing.T) {
	f := newFixture(t, 4, 5000, true)
	revocation := plan.WireSwitch(f.view.Plan().Switch(0).Row())
	revocation.Revoke = true
	report, change := f.report(0, 1), f.net.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{revocation}})
	both := [][]byte{report.Raw, change.Raw}
	if _, err := f.Examine(f.now, 1, both, cert.EntryIDs(both), true); err == nil {
		t.Error("a block may hold a change and a report")
	}
	f.submit(report, change)
	f.verify()
	if block := f.commit(evidence.MaxBlockWork); len(block) != 1 || block[0].Kind != evidence.KindChange {
		t.Fatalf("committed %d", len(block))
	}
	if r := f.Rejections(); len(r) != 1 || !r[0].Home || r[0].Lie {
		t.Errorf("%+v", r)
	}
	f.assertEmpty()
}

func TestReportBehindAGapIsAbandoned(t *testing.T) {
	f := newFixture(t, 4, 5000, true)
	f.report(0, 1)
	f.submit(f.report(0, 1))
	f.verify()
	if len(f.commit(evidence.MaxBlockWork)) != 0 {
		t.Error("it commits")
	}
	f.Sweep(f.now + abandonAfter + ms)
	f.assertEmpty()
}
