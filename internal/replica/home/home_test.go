package home

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica/lanes"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const tick = 2 * time.Millisecond

type bench struct {
	*Home
	net *vt.Net
	tb  testing.TB
	now time.Duration
}

func newBench(tb testing.TB, switches int) *bench {
	net := vt.New(tb, vt.Ring(switches, 1)).Boot()
	return &bench{Home: New(net.View, new(view.Memo), 2), net: net, tb: tb}
}

func (b *bench) submit(entries ...*evidence.Entry) {
	b.tb.Helper()
	for _, e := range entries {
		must.Pass(b.tb, b.Submit(b.now, e))
	}
}

// batch verifies all that waits, and returns the next batch.
func (b *bench) batch() []*evidence.Entry {
	for b.verifier.waiting.len() > 0 {
		b.now += tick
		job, _ := b.Next(b.now, tick)
		job.Run()
		b.Done(job)
	}
	entries, _ := b.Fill(lanes.Window)
	return entries
}

func (b *bench) want(entries ...*evidence.Entry) {
	b.tb.Helper()
	if got := b.batch(); !slices.Equal(got, entries) {
		b.tb.Errorf("the batch holds %d entries, or other ones than the %d expected", len(got), len(entries))
	}
}

func (b *bench) commit(entries ...*evidence.Entry) {
	b.net.Commit(entries...)
	var switches []ident.Switch
	for _, e := range entries {
		if e.Report != nil {
			switches = append(switches, e.Report.Switch)
		}
	}
	b.Commit(b.net.View, switches)
}

func reports(s *vt.Switch, count, flows int) (list []*evidence.Entry) {
	observations := slices.Repeat([]*pb.Observation{vt.Clear()}, flows)
	for range count {
		list = append(list, s.Report(observations...))
	}
	return list
}

func TestSwitchesTakeTurns(t *testing.T) {
	b := newBench(t, 2)
	x, y := reports(b.net.S[0], 3, 1), reports(b.net.S[1], 2, 1)
	b.submit(slices.Concat(x, y, x)...)
	b.want(x[0], y[0], x[1], y[1], x[2])
	if b.commit(slices.Concat(x, y)...); b.Len() != 0 || b.length != 0 {
		t.Errorf("%d entries of length %d are left", b.Len(), b.length)
	}
}

func TestAReportBehindAGapStaysHomeUntilTheGapIsFilledHereOrCommits(t *testing.T) {
	b := newBench(t, 2)
	x := reports(b.net.S[0], 4, 1)
	b.submit(x[1], x[3])
	b.want()
	b.submit(x[0])
	b.want(x[0], x[1])
	b.commit(x[:3]...)
	b.want(x[3])
}

func TestANewBootOvertakesAGap(t *testing.T) {
	b := newBench(t, 2)
	x, boot := reports(b.net.S[0], 2, 1), b.net.S[0].Boot()
	b.submit(x[1], boot)
	b.want(boot)
	if b.commit(boot); b.Len() != 0 {
		t.Error("the overtaken report is still held")
	}
}

func TestOnlyAReportBehindAGapIsAbandoned(t *testing.T) {
	b := newBench(t, 2)
	x := reports(b.net.S[0], 3, 1)
	b.submit(x[0], x[2])
	if b.Sweep(abandonAfter); b.Len() != 2 {
		t.Error("one was abandoned too soon")
	}
	b.Sweep(2 * abandonAfter)
	b.submit(x[1])
	b.want(x[0], x[1])
}

func TestWhatTheLanePassesWithoutCommittingGoesAgain(t *testing.T) {
	b := newBench(t, 2)
	x := reports(b.net.S[0], 2, 1)
	b.submit(x...)
	sent := b.batch()
	b.commit(x[0])
	b.want()
	b.Passed(sent)
	b.want(x[1])
}

func TestANewEpochSendsEverythingAgainAndTrustsNoEarlierVerdict(t *testing.T) {
	b := newBench(t, 2)
	x := reports(b.net.S[0], 2, 1)
	b.submit(x[0])
	b.batch()
	b.submit(x[1])
	job, _ := b.Next(time.Hour, 0)
	job.Run()
	b.Restart()
	b.Done(job)
	if entries, _ := b.Fill(lanes.Window); entries != nil {
		t.Error("a verdict from before still counts")
	}
	b.now = time.Hour
	b.want(x...)
}

func TestAVerdictUnderAKeyThatARecoveryLostDoesNotCount(t *testing.T) {
	b := newBench(t, 2)
	backup, s := b.net.View, b.net.S[0]
	b.net.Rekey(s)
	b.Jump(b.net.View)
	next := backup.Plan().NextRoster()
	next.LastRecovery = next.Epoch
	b.net.View = must.Get(backup.Recover(must.Get(next.MarshalVT())))
	// The holder of the lost key signs for the recovered stream, while the home still has the old view.
	s.At = b.net.View.Position(s.ID)
	b.submit(s.Boot())
	b.want()

	other := keys.FromSeed[keys.Switch]([32]byte{7}).Public().Bytes()
	was := backup.Plan().Switch(s.ID)
	b.net.Commit(b.net.Change(&pb.PlanEdit{Switches: []*pb.PlanSwitchEdit{{Name: was.Name, Region: was.Region, Role: string(was.Role), Key: other}}}))
	b.Jump(b.net.View)
	b.want()
	if refusals := b.Refusals(); len(refusals) != 1 || !errors.Is(refusals[0].Err, view.ErrForged) {
		t.Errorf("the refusals are %v", refusals)
	}
}

func TestOneSwitchFillsOnlyItsShareOfTheLane(t *testing.T) {
	b := newBench(t, 2)
	x := reports(b.net.S[0], 20, 500)
	b.submit(x...)
	sent := b.batch()
	if length := evidence.Work(len(sent)) * lanes.Length(x[0]); length < laneShare || length > laneShare+lanes.Length(x[0]) || b.batch() != nil {
		t.Fatalf("it has sent %d", length)
	}
	b.commit(sent[0])
	b.want(x[len(sent)])
}

func TestInASurgeALongTableGetsALargerShare(t *testing.T) {
	b := newBench(t, 2)
	x := reports(b.net.S[0], 20, 500)
	b.Surge = true
	b.submit(x...)
	sent := len(b.batch()) + len(b.batch()) + len(b.batch()) + len(b.batch())
	if length := evidence.Work(sent) * lanes.Length(x[0]); length < surgeShare || length > surgeShare+lanes.Length(x[0]) {
		t.Errorf("it has sent %d", length)
	}
}

func TestASwitchsLinksBorrowALargerShareOnlyNowAndThen(t *testing.T) {
	b := newBench(t, 2)
	up, _ := vt.Handshake(b.net.S[0], "e0", b.net.S[1], "w0", vt.Floor)
	ups := slices.Repeat([]*pb.Observation{up}, 20*evidence.MaxLinkUps)
	for _, c := range []struct {
		after time.Duration
		share evidence.Work
	}{{0, surgeShare}, {0, laneShare}, {repayIn, surgeShare}} {
		b.now += c.after
		x := b.net.S[0].Reports(ups)
		b.submit(x...)
		sent, each := len(b.batch())+len(b.batch())+len(b.batch())+len(b.batch()), lanes.Length(x[0])
		if length := evidence.Work(sent) * each; length < c.share-each || length > c.share+each {
			t.Errorf("after %v it has sent %d, and its share is %d", b.now, length, c.share)
		}
		for _, e := range x {
			b.commit(e)
		}
	}
}

func TestABatchKeepsWithinItsLengthAndTheLanesRoom(t *testing.T) {
	b := newBench(t, 20)
	for _, s := range b.net.S {
		b.submit(reports(s, 1, 500)...)
	}
	each := lanes.Length(reports(b.net.S[0], 1, 500)[0])
	if got := len(b.batch()); got != int(lanes.BatchLength/each) {
		t.Errorf("a batch has %d reports", got)
	}
	if entries, length := b.Fill(3*each - 1); len(entries) != 2 || length != 2*each {
		t.Errorf("%d reports fill the room of two", len(entries))
	}
}

// fill submits a switch's reports until one is refused, and returns the length that it took.
func (b *bench) fill(s *vt.Switch) (length evidence.Work) {
	for {
		e := reports(s, 1, 500)[0]
		if err := b.Submit(0, e); errors.Is(err, ErrFull) {
			return length
		}
		length += lanes.Length(e)
	}
}

func TestTheRoomIsSharedAmongSwitchesAndNeverKeepsOutAPlanChange(t *testing.T) {
	b := newBench(t, 320)
	b.net.Unsigned = true
	var took []evidence.Work
	for _, s := range b.net.S {
		took = append(took, b.fill(s))
	}
	if took[0] < switchRoom || took[0] > switchRoom*11/10 || took[40] < switchShare || took[40] > 2*switchShare || took[319] != 0 || b.length > room*101/100 {
		t.Errorf("the switches took %v", took)
	}
	b.submit(b.net.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
}

func TestReportsBehindAGapMakeWayForTheOneThatFillsIt(t *testing.T) {
	for _, flows := range []int{1, 500} {
		b := newBench(t, 2)
		x := reports(b.net.S[0], 2*streamReports, flows)
		for _, e := range x[1:] {
			_ = b.Submit(0, e)
		}
		held := b.Len()
		if b.submit(x[0]); held > streamReports || b.Len() != held || len(b.Refusals()) != 1 || b.batch()[0] != x[0] {
			t.Errorf("it held %d reports, and now holds %d", held, b.Len())
		}
	}
}

func TestAForgedReportIsRefusedAndFreesItsPlace(t *testing.T) {
	b := newBench(t, 2)
	thief := *b.net.S[0]
	thief.Key = b.net.S[1].Key
	forged, genuine := thief.Report(), b.net.S[0].Report()
	b.submit(forged)
	b.want()
	if r := b.Refusals(); len(r) != 1 || !errors.Is(r[0].Err, view.ErrForged) {
		t.Errorf("it refused %v", r)
	}
	b.submit(genuine)
	b.want(genuine)
}

func TestAPlanChangeDropsWhatItMakesInvalid(t *testing.T) {
	b := newBench(t, 2)
	kept := b.net.S[1].Report()
	b.submit(b.net.S[0].Report(), kept, b.net.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}}))
	b.net.Revoke(b.net.S[0])
	b.Commit(b.net.View, nil)
	if r := b.Refusals(); len(r) != 1 || !errors.Is(r[0].Err, view.ErrNotEnrolled) {
		t.Errorf("it refused %v", r)
	}
	b.want(kept)
}

func TestAPlanChangeGoesAloneAndFirstAndItsRivalNotAtAll(t *testing.T) {
	b := newBench(t, 2)
	report, change := b.net.S[0].Report(), b.net.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5001}})
	b.submit(report, change, change, b.net.Change(&pb.PlanEdit{Promise: &pb.PlanPromise{LatencyMs: 500, Rate: 5002}}))
	job, _ := b.Next(0, tick)
	job.Run()
	b.Done(job)
	if entries, _ := b.Fill(lanes.BlockLength - 1); entries != nil {
		t.Error("a report took the room that the change waits for")
	}
	b.want(change)
	b.want(report)
	b.want()
}

func TestVerificationsStartATickApartUnlessManyEntriesWait(t *testing.T) {
	b := newBench(t, 2*minJob)
	b.submit(b.net.S[0].Report())
	first, _ := b.Next(0, tick)
	b.submit(b.net.S[0].Report())
	if job, again := b.Next(0, tick); first == nil || job != nil || again != tick {
		t.Fatalf("the second may start at %v", again)
	}
	many := func() {
		for i := range minJob {
			b.submit(b.net.S[i%len(b.net.S)].Report())
		}
	}
	many()
	second, _ := b.Next(0, tick)
	many()
	if third, _ := b.Next(0, tick); second == nil || third != nil {
		t.Error("both workers, and no more, must have a job")
	}
}
