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

func TestStaleHomesAreTriedAtASteadyRateAndAreUsedAsSoonAsTheyAreFresh(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	w.stale, n.sent, n.signed = true, 0, nil
	var last reporter.Tag
	for i := range 600 {
		last = n.setFlow(i%5, "east")
		w.run(time.Second)
	}
	if limit := 3 * 600 * 3 / 2; n.sent > limit {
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
	if n.sent > 3*60*3/2 {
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
	if w.settle(); len(n.signed) != 4 {
		t.Errorf("%d reports, not two, one with the first retry, and then one with the rest", len(n.signed))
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
	if n.lineage.Roster().Epoch != 2 || n.hasHome(gone) {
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
