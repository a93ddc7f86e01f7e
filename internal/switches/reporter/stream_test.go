package reporter_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func observations(entries []*evidence.Entry) (n int) {
	for _, e := range entries {
		n += e.Report.NumObservations()
	}
	return n
}

func TestEachChangeIsSignedAtOnceUntilTheWindowFills(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	n.signed = nil
	for i := range 20 {
		if n.setFlow(i, "east"); len(n.signed) != i+1 {
			t.Fatalf("%d changes are in %d reports", i+1, len(n.signed))
		}
	}
	for i := range 2000 {
		n.setFlow(i, "west")
	}
	w.fibres[0].setCut(true)
	last := n.signed[len(n.signed)-1].Report
	if len(n.signed) > evidence.Window || last.Observations()[0].GetPortDown() == nil {
		t.Fatalf("the cut has not overtaken the flows: %d reports, the last with %v", len(n.signed), last.Observations()[0])
	}
	w.settle()
	w.checkAllCertified()
}

func TestAgentRestartReportsOnlyWhatDiffers(t *testing.T) {
	w := newWorld(t, 2, 1)
	n := w.nodes[0]
	n.fill(0, 5000, "east")
	w.start().keepUp()
	n.stop()
	n.fill(4990, 5010, "west")
	delete(n.flows, flowKey(flow(7, "")))
	n.signed = nil
	n.start()
	w.settle()
	if got := observations(n.signed); got > 20+1+1 {
		t.Errorf("%d observations for 21 flows and a link", got)
	}
}

func TestLargestFlowsFitInReportsAndPages(t *testing.T) {
	w := newWorld(t, 1, 1)
	n, text := w.nodes[0], string(slices.Repeat([]byte("x"), evidence.MaxText))
	n.fill(0, 400, "east")
	for _, f := range n.flows {
		f.Actions = append(f.Actions, slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: text}}}, evidence.MaxActions-1)...)
	}
	w.start()
	n.stop()
	n.signed = nil
	if w.start(); observations(n.signed) > 0 {
		t.Errorf("%d flows were reported again", observations(n.signed))
	}
}

func TestQuietSwitchReportsEveryMinuteAndMendsWhatItsDriverMissed(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	n.fill(0, 3, "east")
	for range 25 {
		before := w.View().Position(0)
		if w.run(time.Minute); w.View().Position(0) == before {
			t.Fatal("a minute passed in silence")
		}
	}
	w.settle()
}

func TestAHeartbeatUnderWayLeavesASwitchSettled(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.halted = true
	if w.run(time.Minute); n.machine.Status().Unconfirmed != 1 || !n.machine.Status().Settled {
		t.Errorf("with a heartbeat under way: %+v", n.machine.Status())
	}
	if n.setFlow(1, "east"); n.machine.Status().Settled {
		t.Error("it is settled with a change behind the heartbeat")
	}
}

func TestOverflowIsMendedByASurvey(t *testing.T) {
	w := newWorld(t, 1, 1)
	n := w.nodes[0]
	n.fill(0, 10, "east")
	w.start()
	// These are signed but not committed, and then undone by changes that the overflow drops.
	w.discard = func(*evidence.Report) bool { return true }
	for i := range evidence.Window {
		n.setFlow(i, "west")
	}
	for i := range evidence.Window {
		if n.deleteFlow(i); i < 5 {
			n.setFlow(i, "east")
		}
	}
	for i := range 70_000 {
		n.setFlow(100+i, "east")
		n.deleteFlow(100 + i)
	}
	w.run(time.Second)
	w.discard, n.signed = nil, nil
	w.settle()
	w.checkAllCertified()
	if got := observations(n.signed); got > 10_000 {
		t.Errorf("%d observations, so the queue never overflowed", got)
	}
}

func TestStaleHomesAreNotPolledAndAreUsedAsSoonAsTheyAreFresh(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.stale, n.sent, n.signed = true, 0, nil
	var last reporter.Tag
	for i := range 600 {
		last = n.setFlow(i%5, "east")
		w.run(time.Second)
	}
	if limit := 3 * 2 * 600 / 10; n.sent > limit {
		t.Errorf("%d sends in ten minutes", n.sent)
	}
	w.stale = false
	if took := w.timeTo(last); took > 3*toReceipt {
		t.Errorf("it took %v to resume", took)
	}
	w.settle()
	if boot := w.View().Position(0).Boot; boot != 1 {
		t.Errorf("the outage led to boot %d", boot)
	}
}

func TestBusyHomesGetFewerAndFullerReports(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.busy, n.sent, n.signed = true, 0, nil
	for i := range 6000 {
		n.setFlow(i, "east")
		w.run(10 * time.Millisecond)
	}
	if n.sent > 3*60 {
		t.Errorf("%d sends in a minute", n.sent)
	}
	w.busy = false
	w.settle()
	w.checkAllCertified()
	if len(n.signed) > 20 || w.View().Position(0).Boot != 1 {
		t.Errorf("%d reports, up to %v", len(n.signed), w.View().Position(0))
	}
}

func TestChangesMergeWhileAReceiptIsLate(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.discard, n.signed = func(*evidence.Report) bool { return true }, nil
	for i := range 20 {
		n.setFlow(i, "east")
		w.run(90 * time.Millisecond)
	}
	w.discard = nil
	if w.settle(); len(n.signed) != 3 {
		t.Errorf("%d reports, not two and then one with the rest", len(n.signed))
	}
}

func TestALateSwitchStillSignsFullReportsOfFlows(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.halted, n.signed = true, nil
	n.setFlow(0, "west")
	w.run(hedge)
	for i := range 2*evidence.MaxObservations + 10 {
		n.setFlow(1+i, "west")
	}
	if len(n.signed) != 3 || len(n.signed[2].Report.Observations()) != evidence.MaxObservations {
		t.Errorf("%d reports, not the first and two full ones", len(n.signed))
	}
	w.halted = false
	w.settle()
}

func TestALateSwitchStillSignsALinkDownAtOnceButNotWithoutEnd(t *testing.T) {
	w := started(t, 2, 1)
	n, f := w.nodes[0], w.fibres[0]
	w.halted, n.signed = true, nil
	n.setFlow(1, "east")
	w.run(hedge)
	n.setFlow(2, "east")
	f.setCut(true)
	if len(n.signed) != 2 || len(n.signed[1].Report.Observations()) != 2 || n.signed[1].Report.Observations()[0].GetPortDown() == nil {
		t.Fatalf("%d reports, not the first flow and then the cut with the second", len(n.signed))
	}
	for i := range 40 {
		f.setCut(i%2 == 1)
		w.run(4 * hop)
	}
	if len(n.signed) != 3 {
		t.Errorf("a flapping link has made %d reports", len(n.signed))
	}
	w.halted = false
	w.settle()
}

func TestReportGoesToOneHomeUntilThatOneFails(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	expect := func(sends int, limit time.Duration) {
		t.Helper()
		n.sent = 0
		if took := w.timeTo(n.setFlow(1, "east")); took > limit || n.sent != sends {
			t.Fatalf("%d sends in %v, not %d within %v", n.sent, took, sends, limit)
		}
	}
	for (w.View().Position(0).Seq+1)%reporter.RaceEvery != 0 {
		w.timeTo(n.setFlow(1, "east"))
	}
	expect(3, toReceipt)
	expect(1, toReceipt)
	w.lies[n.savedBy] = silence
	expect(3, hedge+toReceipt)
	expect(1, toReceipt)
	expect(3, toReceipt)
	n.conn(n.savedBy).close()
	expect(2, toReceipt)
}

func TestReportGoesToTheNearestHomeWhichWinsItsPlaceBack(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	var nearest ident.Member
	for i, home := range n.homes {
		if n.do(func(m *reporter.Machine) { m.Measured(home.ID, time.Duration(30-10*i)*time.Millisecond) }); i == 2 {
			nearest = home.ID
		}
	}
	expect := func(sends int, limit time.Duration) {
		t.Helper()
		n.sent = 0
		if took := w.timeTo(n.setFlow(1, "east")); took > limit || n.sent != sends {
			t.Fatalf("%d sends in %v, not %d within %v", n.sent, took, sends, limit)
		}
	}
	// A lie that changes nothing, but comes first.
	prompt := func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }
	for range 2 {
		w.lies[nearest] = prompt
		w.timeTo(n.setFlow(1, "east"))
		delete(w.lies, nearest)
		for range 2 * reporter.RaceEvery {
			if expect(1, toReceipt); n.savedBy != nearest {
				t.Fatalf("the receipt came from %d, and %d is nearest", n.savedBy, nearest)
			}
		}
		w.lies[nearest] = silence
		expect(3, hedge+toReceipt)
		expect(2, toReceipt)
		expect(2, toReceipt)
	}
}

// nearestOf makes a switch's homes 10, 20 and 30 ms away, and the first its favourite.
func nearestOf(n *node) *conn {
	for i, home := range n.homes {
		n.do(func(m *reporter.Machine) { m.Measured(home.ID, time.Duration(10+10*i)*time.Millisecond) })
	}
	w, nearest := n.world, n.conn(n.homes[0].ID)
	w.lies[nearest.home] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }
	w.timeTo(n.setFlow(1, "east"))
	delete(w.lies, nearest.home)
	w.run(time.Second)
	return nearest
}

func TestWordOfASilentHomeSavesTheWait(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	w.lies[nearest.home], n.sent = silence, 0
	tag := n.setFlow(1, "west")
	for _, c := range w.conns {
		if c != nearest && c.minds != nearest.home {
			t.Fatalf("home %d was asked to mind %d, not %d", c.home, c.minds, nearest.home)
		} else if c != nearest {
			c.saySilent(nearest.home)
		}
	}
	if took := w.timeTo(tag); took > hop+toReceipt || n.sent != 3 {
		t.Fatalf("a report under way took %v and %d sends", took, n.sent)
	}
	n.sent = 0
	if took := w.timeTo(n.setFlow(1, "east")); took > toReceipt || n.sent != 1 {
		t.Fatalf("the next took %v and %d sends", took, n.sent)
	}
	// One home's word that the nearest is back is enough to give it another chance.
	n.conn(n.savedBy).saySilent()
	w.run(2 * hop)
	n.sent = 0
	if w.timeTo(n.setFlow(1, "west")); n.sent != 2 {
		t.Fatalf("%d sends, not one to the favourite and one to the nearest", n.sent)
	}
}

func TestAFalseWordOfSilenceLoadsOnlyTheLiar(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest, honest, liar := nearestOf(n), n.conn(n.homes[1].ID), n.conn(n.homes[2].ID)
	// It drops every report, and is first with every receipt.
	w.lies[liar.home] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }
	honest.messages, nearest.messages = 0, 0
	const reports = 20
	for i := range reports {
		liar.saySilent([]ident.Member{nearest.home, honest.home}[:i%3]...)
		if took := w.timeTo(n.setFlow(i, "east")); took > toReceipt {
			t.Fatalf("report %d took %v", i, took)
		}
	}
	if honest.messages != 0 || nearest.messages != reports {
		t.Errorf("the nearest home got %d messages, and the other honest one %d", nearest.messages, honest.messages)
	}
}

func TestOnlyAllThreeHomesCanAskForPatience(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	say := func(home int, crowded bool) {
		n.conn(n.homes[home].ID).send(&pb.HomeMessage{Kind: &pb.HomeMessage_Crowded{Crowded: crowded}})
	}
	sendsAfterAHedge := func(take func()) int {
		for w.timeTo(n.setFlow(1, "east")); (w.View().Position(0).Seq+1)%reporter.RaceEvery == 0; {
			w.timeTo(n.setFlow(1, "east"))
		}
		w.discard, n.sent = func(*evidence.Report) bool { return true }, 0
		n.setFlow(1, "west")
		take()
		w.run(hedge + hedge/2)
		sent := n.sent
		w.discard = nil
		w.settle()
		return sent
	}
	for i, step := range []struct {
		take func()
		want int
	}{
		{func() { say(0, true); say(1, true) }, 3},
		{func() { say(2, true) }, 1},
		{func() { say(1, false) }, 3},
	} {
		if got := sendsAfterAHedge(step.take); got != step.want {
			t.Errorf("step %d: %d sends, not %d", i, got, step.want)
		}
	}
}

func TestAReportIsMarkedAsACopyOnlyIfAnotherHomeMayStillCommitIt(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest, other := nearestOf(n), n.conn(n.homes[1].ID)
	nearest.copies, other.copies, n.conn(n.homes[2].ID).copies, w.halted = 0, 0, 0, true
	n.setFlow(1, "west")
	if w.run(2 * hedge); nearest.copies != 0 || other.copies != 1 {
		t.Errorf("after a hedge, the nearest has %d copies and another %d", nearest.copies, other.copies)
	}
	w.halted = false
	w.settle()
	nearest.close()
	if w.timeTo(n.setFlow(1, "east")); other.copies+n.conn(n.homes[2].ID).copies != 3 {
		t.Error("with the favourite gone, a report does not go as one original and one copy")
	}
}

func TestInACrowdedClusterARefusedReportGoesToOneOtherHome(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	for _, c := range w.conns {
		c.send(&pb.HomeMessage{Kind: &pb.HomeMessage_Crowded{Crowded: true}})
	}
	w.run(2 * hop)
	w.lies[nearest.home], n.sent = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{honest} }, 0
	tag := n.setFlow(1, "west")
	nearest.send(refusal(n.signed[len(n.signed)-1].Report.Position, pb.RefusalReason_REFUSAL_REASON_STALE))
	if took := w.timeTo(tag); n.sent != 2 || took > hop+toReceipt {
		t.Errorf("%d sends in %v", n.sent, took)
	}
	if w.timeTo(n.setFlow(1, "east")); n.sent != 3 || n.savedBy != n.homes[1].ID {
		t.Errorf("the next report took %d sends, and was saved by %d", n.sent-2, n.savedBy)
	}
}

func TestManyHomesAreTriedOneAfterAnother(t *testing.T) {
	w := newWorldOf(t, 31, 1, 1)
	w.start()
	n := w.nodes[0]
	w.discard, n.sent = func(*evidence.Report) bool { return true }, 0
	n.setFlow(1, "east")
	w.run(hedge + hedge/2)
	for want := 3; want <= 11; want++ {
		if n.sent != want {
			t.Fatalf("%d sends, not %d", n.sent, want)
		}
		w.run(hedge)
	}
}

func TestLostReportIsSentAgain(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	for _, reconnect := range []bool{false, true} {
		w.discard = func(*evidence.Report) bool { return true }
		tag, limit := n.setFlow(1, "east"), 12*time.Second
		w.run(100 * time.Millisecond)
		if w.discard = nil; reconnect {
			w.conns[0].close()
			n.connect()
			limit = toReceipt
		}
		if took := w.timeTo(tag); took > limit {
			t.Errorf("with reconnect=%t it took %v", reconnect, took)
		}
	}
}

func TestStuckStreamStartsANewBoot(t *testing.T) {
	w := started(t, 2, 1)
	w.keepUp()
	w.discard = func(r *evidence.Report) bool { return r.Switch == 0 && r.Boot == 1 }
	w.timeTo(w.nodes[0].setFlow(1, "east"))
	w.settle()
}

func TestStrainedHomesDoNotMakeAStreamLookStuck(t *testing.T) {
	w := started(t, 2, 1)
	w.keepUp()
	w.discard = func(r *evidence.Report) bool { return r.Switch == 0 && r.Boot == 1 }
	tag := w.nodes[0].setFlow(1, "east")
	for range 10 {
		w.stale = true
		w.run(50 * time.Second) // longer than the pause between resends
		w.stale = false
		w.run(10 * time.Second)
	}
	if boot := w.View().Position(0).Boot; boot != 1 {
		t.Errorf("the overload led to boot %d", boot)
	}
	w.run(2 * time.Minute)
	w.timeTo(tag)
	w.settle()
}

func TestStolenKeyIsNoticedAndItsLiesMended(t *testing.T) {
	lie := []*pb.Observation{
		{Kind: &pb.Observation_FlowSet{FlowSet: flow(666, "west")}},
		{Kind: &pb.Observation_PortDown{PortDown: &pb.PortDown{Port: "east", N: 1 << 62}}},
	}
	thefts := map[string]func(at evidence.Position) []*pb.Report{
		"the next report": func(at evidence.Position) []*pb.Report {
			return []*pb.Report{{Boot: at.Boot, Seq: at.Seq + 1, Observations: lie}}
		},
		"a boot": func(at evidence.Position) []*pb.Report {
			return []*pb.Report{{Boot: at.Boot + 1, Nonce: make([]byte, evidence.NonceSize)}, {Boot: at.Boot + 1, Seq: 1, Observations: lie}}
		},
	}
	for _, name := range slices.Sorted(maps.Keys(thefts)) {
		t.Run(name, func(t *testing.T) {
			w := started(t, 2, 1)
			n := w.nodes[0]
			for _, r := range thefts[name](w.View().Position(0)) {
				r.Generation = 1
				if err := w.Submit(evidence.SignReport(w.Plan.Cluster(), n.key, r)); err != nil {
					t.Fatal(err)
				}
			}
			if w.run(time.Second); w.View().Stream(0).Flows != 1 {
				t.Fatal("the thief has not spoken")
			}
			if w.run(time.Minute); count(n.problems, reporter.ErrStolenKey) != 1 {
				t.Fatalf("problems: %v", n.problems)
			}
			w.settle()
		})
	}
}

func TestSwitchFollowsAChangeOfControllers(t *testing.T) {
	w := started(t, 2, 1)
	w.keepUp()
	n := w.nodes[0]
	gone, roster := n.homes[0].ID, w.Plan.NextRoster()
	roster.Members = slices.DeleteFunc(roster.Members, func(m *pb.Member) bool { return ident.Member(m.Id) == gone })
	if err := w.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}); err != nil {
		t.Fatal(err)
	}
	w.run(time.Second)
	if n.lineage.Roster().Epoch != 2 || n.conn(gone) != nil {
		t.Fatalf("the switch is in epoch %d", n.lineage.Roster().Epoch)
	}
	w.timeTo(n.setFlow(1, "east"))
}

func TestSwitchWhoseHomesAreAllGoneTriesOthers(t *testing.T) {
	w := newWorld(t, 1, 1)
	for _, m := range reporter.Homes(w.Plan.Roster(), w.Switches[0].Public(), nil) {
		w.down[m.ID] = true
	}
	w.start()
}
