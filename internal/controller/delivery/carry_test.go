package delivery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestACarrierGivesOneReceiptAndAgainOnRequest(t *testing.T) {
	o := newOffice(t, 3)
	o.report(0, 0, self, 2, 3)
	o.wantSubmitted(1)
	o.wantNothing(0)
	o.save(1)
	if m := o.wantReceipt(0); m.Credit != receipt.RestingCredit {
		t.Errorf("the credit is %d", m.Credit)
	}
	o.run(time.Second)
	o.wantNothing(0)
	o.restart()
	o.run(tick)
	o.report(0, 0, 2, 3, self)
	o.wantSubmitted(0)
	o.wantReceipt(0)
}

func TestAStaleControllerRefusesButTakesTheReportUpOnceFresh(t *testing.T) {
	o := newOffice(t, 3)
	o.stale = true
	for range 3 {
		o.run(400 * time.Millisecond)
		o.report(0, 0, self, 2, 3)
		o.report(1, 0, 2, self, 3)
		for sw := range ident.Switch(2) {
			if m := o.only(sw); m.Refusal.GetReason() != pb.RefusalReason_REFUSAL_REASON_STALE || m.Credit != 0 {
				t.Fatalf("the answer is %v", m)
			}
		}
	}
	o.run(400 * time.Millisecond)
	o.wantSubmitted(0)
	o.stale = false
	o.run(tick)
	o.wantSubmitted(1) // The other's carrier has only just had its chance.
	o.save(1)
	o.wantReceipt(0)
}

func (o *office) show(sw ident.Switch) {
	o.carried = append(o.carried, replica.Carried{Switch: sw, Position: evidence.Position{Boot: 1}})
}

func TestAStandbyLeavesAloneWhatALaneShowsHoweverSlowTheCommit(t *testing.T) {
	o := newOffice(t, 3)
	o.show(1) // A lane may be quicker than the datagram.
	o.run(tick)
	o.report(0, 0, 2, self, 3)
	o.report(1, 0, 2, 3, self)
	o.show(0)
	o.run(900 * time.Millisecond)
	o.wantSubmitted(0)
	must.Pass(t, o.Submit(o.sign(0, 0, 1, 0)))
	o.run(time.Second)
	o.wantNothing(0)
}

func TestStandbysTakeUpInTurnWhatNoLaneShows(t *testing.T) {
	o := newOffice(t, 3)
	o.unable = []ident.Member{4}
	o.run(tick)
	o.report(0, 0, 2, self, 3)
	o.report(1, 0, 2, 4, self)
	o.report(2, 0, 2, 3, self)
	o.run(60 * time.Millisecond)
	o.wantSubmitted(0)
	o.run(60 * time.Millisecond)
	o.wantSubmitted(2)
	o.run(tick)
	o.wantSubmitted(3)
	o.save(3)
	o.wantReceipt(2)
}

func TestAStandbyTakesUpAWholeBurstOnlyIfItsCarrierHasFailed(t *testing.T) {
	const burst = 5000
	o := newOffice(t, burst+1)
	for sw := range ident.Switch(burst) {
		if o.report(sw, 0, 2, 3, self); sw%10 == 0 {
			o.show(sw)
		}
	}
	o.unable = []ident.Member{2}
	if o.run(400 * time.Millisecond); len(o.submitted) == 0 || len(o.submitted) > burst/3 {
		t.Fatalf("%d reports were taken up from a carrier whose lane is full", len(o.submitted))
	}
	o.unable = []ident.Member{2, 3}
	o.run(tick)
	o.wantSubmitted(burst)
	o.report(burst, 0, 2, 3, self)
	o.wantSubmitted(burst + 1)
}

func TestAStandbyGivesTheReceiptThatADeadCarrierMayNotHave(t *testing.T) {
	o := newOffice(t, 3)
	for sw := range ident.Switch(2) {
		o.run(300 * time.Millisecond)
		o.report(sw, 0, 2, self, 3)
		must.Pass(t, o.Submit(o.sign(sw, sw, 1, 0)))
		o.run(80 * time.Millisecond)
	}
	o.unable = []ident.Member{2}
	o.run(tick)
	o.wantSubmitted(0)
	o.wantNothing(0)
	o.wantReceipt(1)
}

func TestAReportThatFoundNoRoomGetsItsReceiptIfAnotherCarriesIt(t *testing.T) {
	o := newOffice(t, 3)
	o.report(0, 0)
	o.refusals = []replica.Refusal{{Entry: o.submitted[0], Err: replica.ErrBusy}}
	o.run(tick)
	o.save(1)
	o.wantReceipt(0)
}

func TestBadInputIsRecordedAgainstItsSender(t *testing.T) {
	o := newOffice(t, 3)
	boot := o.sign(1, 1, 1, 0)
	for name, m := range map[string]*pb.SwitchMessage{
		"junk":             {Reports: [][]byte{{1, 2, 3}}},
		"another's report": {Reports: [][]byte{o.sign(0, 0, 1, 0)}, Order: []uint32{2, self}},
		"a forgery":        {Reports: [][]byte{o.sign(0, 1, 1, 0)}},
		"a contest":        {Reports: [][]byte{evidence.SignContest(o.Plan.Cluster(), o.Switches[1], 1, 1)}},
		"too many":         {Reports: slices.Repeat([][]byte{boot}, evidence.Window+1)},
		"a wide scope":     {Queries: []*pb.RecordQuery{{Scope: &pb.RecordScope{Enrolments: make([]uint32, receipt.MaxEnrolments+1)}}}},
		"a long digest":    {Holds: &pb.Holdings{Wiring: make([]byte, 99)}},
		"no certificate":   {Newest: []byte{0xff}},
		"no contest":       {Contest: []byte{0xff}},
	} {
		o.offences = nil
		o.send(1, m)
		if o.save(9); len(o.offences) != 1 || o.offences[0].Switch != 1 || o.View().Position(0).Boot+o.View().Position(1).Boot != 0 {
			t.Errorf("%s: the offences are %v", name, o.offences)
		}
	}
}

func TestAReportUnderANumberFromBeforeARecoveryIsNoOffence(t *testing.T) {
	o := newOffice(t, 3)
	o.Recover(o.now, o.View())
	o.run(tick)
	o.send(1, &pb.SwitchMessage{Reports: [][]byte{o.sign(1, 2, 1, 0)}})
	if m := o.only(1); len(o.offences)+len(o.submitted) > 0 || m.EpochNews == nil || len(o.facts(m.Records[0]).Keys) != 1 {
		t.Fatalf("the offences are %v, and the answer is %v", o.offences, m)
	}
}

func TestASwitchHasOnlyItsShareOfTheWork(t *testing.T) {
	o := newOffice(t, 3)
	admitted := 0
	for range 10_000 {
		if o.now = o.now.Add(time.Millisecond); o.core.Admit(o.now, 0, 32<<10) == 0 {
			admitted++
		}
	}
	if admitted < 100 || admitted > 650 || o.core.Admit(o.now, 2, 32<<10) != 0 {
		t.Fatalf("%d large messages were admitted in 10 s, or none of another switch", admitted)
	}
}

func TestAQueryWaitsForItsVersion(t *testing.T) {
	o := newOffice(t, 3)
	o.send(0, &pb.SwitchMessage{Queries: []*pb.RecordQuery{{MinVersion: o.View().Version() + 2, Scope: &pb.RecordScope{Enrolments: []uint32{2}}}}})
	o.run(tick)
	o.wantNothing(0)
	if o.run(5 * tick); o.facts(o.only(0).Records[0]).Keys[0].Switch != 2 {
		t.Fatal("the answer proves another key")
	}
}

func TestAUsualSwitchsNeighboursComeInDatagrams(t *testing.T) {
	var links []netfile.Link
	for i := 1; i <= 40; i++ {
		links = append(links, netfile.Link{A: "s0", APort: fmt.Sprint(i), B: fmt.Sprint("s", 97*i), BPort: "1", Cost: 1})
	}
	o, proved := newOffice(t, 4000, links...), 0
	o.send(0, &pb.SwitchMessage{Queries: []*pb.RecordQuery{{Neighbours: true}}})
	for _, m := range o.heard(0) {
		if proved += len(o.facts(m.Records[0]).Keys); m.SizeVT() > datagram.MaxMessage*3/4 { // A larger network has longer proofs.
			t.Errorf("a message has %d bytes", m.SizeVT())
		}
	}
	if proved != len(links) {
		t.Errorf("%d keys came", proved)
	}
}

func TestASwitchIsAskedForACertificateThatCouldTellSomething(t *testing.T) {
	o := newOffice(t, 3)
	own := o.Ring.Latest().Header
	other := own
	other.Term++
	asked := func(header []byte) bool {
		o.send(0, &pb.SwitchMessage{Probe: &pb.SwitchProbe{Sent: 7, Header: header}})
		m := o.only(0)
		return m.Echo == 7 && m.ShowNewest
	}
	if asked(own.Bytes()) || asked(nil) || !asked(other.Bytes()) {
		t.Error("a fresh controller should ask only for a certificate of another term")
	}
	if o.restart(); !asked(own.Bytes()) {
		t.Error("a controller that has just started does not ask")
	}
	if o.send(0, &pb.SwitchMessage{Newest: must.Get(o.Ring.Latest().Proof.Certificate.MarshalVT())}); len(o.events) != 1 {
		t.Errorf("the replica is told %v", o.events)
	}
}

func FuzzSwitchMessage(f *testing.F) {
	o := newOffice(f, 3)
	f.Add(must.Get((&pb.SwitchMessage{
		Reports: [][]byte{o.sign(0, 0, 1, 0)}, Order: []uint32{2, self}, Backlog: 9000, Probe: &pb.SwitchProbe{Sent: 1}, Decided: new(uint64),
		Holds: &pb.Holdings{Wiring: make([]byte, 32), Convicted: []uint32{9}}, Unenrolled: true, Testimony: new(pb.Testimony),
		Queries: []*pb.RecordQuery{{Neighbours: true}, {Scope: &pb.RecordScope{Ports: new(pb.PortSpan), Enrolments: []uint32{99}}}},
	}).MarshalVT()))
	f.Fuzz(func(t *testing.T, raw []byte) {
		o.now, o.submitted, o.offences, o.events = o.now.Add(100*time.Millisecond), nil, nil, nil
		clear(o.sent)
		o.poll(1, &pb.RelayParcel{Content: raw})
		if m := new(pb.SwitchMessage); m.UnmarshalVT(raw) == nil {
			o.poll(1, o.parcel(0, 0, m))
			o.send(0, m)
		}
		o.run(tick)
		for _, e := range o.submitted {
			if e.Report != nil && e.Report.Switch != 0 {
				t.Fatalf("it took a report of switch %d", e.Report.Switch)
			}
		}
	})
}

// Commits take 400 ms, so every switch's timer runs out. Other carriers' reports come here when they are all but saved.
func TestInAnOverloadCopiesAreNotSubmittedAndDoNotHideTheQueue(t *testing.T) {
	const ticks, queue = 150, 40
	o := newOffice(t, 2*ticks+1)
	for own := range ident.Switch(ticks) {
		other := ticks + own
		o.show(other)
		o.run(tick)
		o.report(own, 0)
		o.submitted = nil
		if o.retry(other); own > 100 {
			o.wantSubmitted(0)
			o.wantReceipt(other - 1)
		}
		if told := o.heard(other); own > 100 && (len(told) != 1 || told[0].RetryAfterMs < 400) {
			t.Fatalf("a late switch is told %v", told)
		}
		must.Pass(t, o.Submit(o.sign(other, other, 1, 0)))
		if own >= queue {
			must.Pass(t, o.Submit(o.sign(own-queue, own-queue, 1, 0)))
		}
	}
	o.show(2 * ticks) // This lane lets its report lapse.
	o.run(tick)
	o.retry(2 * ticks)
	var waited time.Duration
	for ; len(o.submitted) == 0 && waited < 3*time.Second; waited += tick {
		o.run(tick)
	}
	o.wantSubmitted(1)
	if waited > 500*time.Millisecond {
		t.Errorf("it waited %v to be taken up", waited)
	}
}
