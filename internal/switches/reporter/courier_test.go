package reporter_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const promise = 500 * time.Millisecond

// nearestOf has a switch take its homes for nearer than any liar can seem, and the first for the nearest.
func nearestOf(n *node) ident.Member {
	for i, home := range n.homes {
		n.do(func(m *reporter.Machine) { m.Measured(home.ID, time.Duration(1+i)) })
	}
	return n.homes[0].ID
}

func TestAReportGoesOnceToEachHomeAndTheNearestCarriesIt(t *testing.T) {
	for _, controllers := range []int{4, 7, 31} {
		w := newWorldOf(t, controllers, 1, 1).start()
		n := w.nodes[0]
		nearest := nearestOf(n)
		for i := range 8 {
			n.sent = 0
			if took := w.timeTo(n.setFlow(i, "east")); took > toReceipt || n.sent != len(n.homes) || n.savedBy != nearest {
				t.Fatalf("%d sends in %v, and a receipt from %d; the nearest is %d", n.sent, took, n.savedBy, nearest)
			}
		}
	}
}

// Its reports are in its lane, so no standby steps in.
func TestACarrierThatWithholdsReceiptsCostsFewWaitsAndHasItsPlaceBackOnceItServes(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest, waits := nearestOf(n), 0
	n.conn(nearest).withholds = true
	for i := range 600 {
		took := w.timeTo(n.setFlow(i, "east"))
		if took > reporter.RetryAfter+toReceipt {
			t.Fatalf("report %d took %v", i, took)
		} else if took > toReceipt {
			waits++
		}
		w.run(100 * time.Millisecond)
	}
	if waits == 0 || waits > 5 {
		t.Errorf("%d of 600 reports waited", waits)
	}
	n.conn(nearest).withholds = false
	w.run(time.Minute)
	if w.timeTo(n.setFlow(0, "west")); n.savedBy != nearest {
		t.Errorf("the receipt came from %d, and %d is nearest", n.savedBy, nearest)
	}
}

func TestTwoCarriersThatWithholdReceiptsKeepNoChangePastThePromise(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	n.conn(nearestOf(n)).withholds, n.conn(n.homes[1].ID).withholds = true, true
	told := map[reporter.Tag]time.Time{}
	for i := range 2000 {
		told[n.setFlow(i, "east")] = w.now
		w.run(10 * time.Millisecond)
	}
	w.settle()
	for tag, at := range told {
		if took := w.certified[tag].Sub(at); took > promise {
			t.Fatalf("a change waited for %v", took)
		}
	}
}

func TestAReportIsSavedWithinASecondOfTheEndOfAnyOutage(t *testing.T) {
	for seed := range uint64(20) {
		w := started(t, 1, seed)
		n := w.nodes[0]
		setOffline(true, n)
		tag := n.setFlow(1, "east")
		w.run(time.Duration(1+seed) * 500 * time.Millisecond)
		setOffline(false, n)
		if took := w.timeTo(tag); took > 800*time.Millisecond+toReceipt {
			t.Errorf("seed %d: it took %v", seed, took)
		}
	}
}

// Just after a boot a switch has only its homes' keys, and one of those may stay down.
func TestEveryLateRetryReachesTwoHomes(t *testing.T) {
	for seed := range uint64(20) {
		w := started(t, 1, seed)
		n := w.nodes[0]
		for id := range ident.Member(7) {
			w.down[id+1] = id+1 != n.homes[seed%3].ID && id+1 != n.homes[(seed+1)%3].ID
		}
		setOffline(true, n)
		n.setFlow(1, "east")
		w.run(time.Duration(4+seed) * 500 * time.Millisecond)
		heard := false
		for _, home := range n.homes {
			w.lies[home.ID] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
				heard = true
				return []*pb.HomeMessage{honest}
			}
		}
		setOffline(false, n)
		w.within(800*time.Millisecond+toReceipt, "a home answers", func() bool { return heard })
	}
}

func TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond(t *testing.T) {
	for survivor := range ident.Member(7) {
		for _, booted := range []bool{false, true} {
			w := newWorld(t, 1, uint64(survivor))
			n := w.nodes[0]
			if booted {
				w.start()
			}
			if n.reachesOnly = survivor + 1; !booted {
				n.start()
			}
			if took := w.timeTo(n.setFlow(1, "east")); took > time.Second {
				t.Errorf("with only controller %d, and booted=%t, it took %v", survivor+1, booted, took)
			}
		}
	}
}

// Nobody has told the removed home of the change, so it refuses everything as stale. The other two are gone.
func TestASwitchDoesNotStayWithARemovedHome(t *testing.T) {
	for removed := range 3 {
		w := newWorld(t, 1, 1)
		n := w.nodes[0]
		for i, home := range reporter.Homes(w.Plan.Roster(), n.key.Public(), nil) {
			w.down[home.ID], w.lies[home.ID] = i != removed, func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
				stale := refusal(evidence.Position{}, pb.RefusalReason_REFUSAL_REASON_STALE)
				stale.Echo = honest.Echo
				return []*pb.HomeMessage{stale}
			}
		}
		n.start()
		if took := w.timeTo(n.setFlow(1, "east")); took > time.Second {
			t.Errorf("its first change took %v", took)
		}
	}
}

// With some sizes of cluster a quorum can leave out all of a switch's homes.
func TestASwitchWhoseHomesAreAllStaleIsSurveyedByAnother(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	for _, home := range n.homes {
		w.lies[home.ID] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage { return []*pb.HomeMessage{{Echo: honest.Echo}} }
	}
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	w.within(5*time.Second, "the survey is over", func() bool { return n.machine.Status().Settled })
}

// grants has a switch's first homes give only so much credit.
func (n *node) grants(homes int, credit uint32) {
	for _, home := range n.homes[:homes] {
		n.conn(home.ID).credit = &credit
	}
}

func TestWithNoCreditOnlyALinkDownIsSignedAndTheRestGoesAlong(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	for _, m := range w.Plan.Roster().Members {
		n.conn(m.ID).credit = new(uint32)
	}
	w.timeTo(n.setFlow(1, "east"))
	n.signed = nil
	n.setFlow(2, "east")
	n.setFlow(3, "east")
	if w.run(5 * time.Second); len(n.signed) != 0 || !n.machine.Status().Late {
		t.Fatalf("it signs %d reports, and is %+v", len(n.signed), n.machine.Status())
	}
	if w.fibres[0].setCut(true); len(n.signed) != 1 || observations(n.signed) != 3 {
		t.Errorf("a link-down brings %d reports, not one with all that waits", len(n.signed))
	}
	w.settle()
}

// stinting returns the most that two liars add to the time of a table, by the credit that they grant.
func stinting(t *testing.T, flows int) time.Duration {
	table := func(credit uint32) time.Duration {
		w := started(t, 1, 1)
		n := w.nodes[0]
		nearestOf(n)
		n.grants(2, credit)
		w.timeTo(n.setFlow(0, "west"))
		n.fill(0, flows, "east")
		tag := w.tag()
		n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
		return w.timeTo(tag)
	}
	return max(table(0), table(1), table(receipt.RestingCredit)) - table(512<<10)
}

func TestTwoLiarsGainLittleByStintingCredit(t *testing.T) {
	if added := stinting(t, 100_000); added > 3*time.Second {
		t.Errorf("they add %v to a large table", added)
	}
	if added := stinting(t, 30_000); added > 600*time.Millisecond {
		t.Errorf("they add %v", added)
	}
}

func TestAFewLargeFlowsGoAsBulk(t *testing.T) {
	w := newWorld(t, 1, 1)
	n := w.nodes[0]
	n.fill(0, 60, "east")
	for _, f := range n.flows {
		f.Actions = append(f.Actions, slices.Repeat([]*pb.Action{{Kind: &pb.Action_Other{Other: strings.Repeat("x", 250)}}}, 12)...)
	}
	if w.start(); len(n.signed) > 20 {
		t.Errorf("180 KB of flows took %d reports", len(n.signed))
	}
}

func TestALinkDownBehindBulkOutlivesItsCarrier(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	n.fill(0, 50_000, "east")
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	w.within(time.Second, "bulk is under way", func() bool { return n.machine.Status().Unconfirmed > 8 })
	w.down[nearest] = true
	w.run(2 * hop)
	low, _ := w.fibres[0].setCut(true)
	if took := w.timeTo(low); took > promise {
		t.Errorf("it took %v", took)
	}
}

func TestABootTakesFourRoundTripsAndALinkUpOne(t *testing.T) {
	w := newWorld(t, 2, 1)
	w.tellsNeighbours, w.fibres[0].short = true, true
	n := w.start().nodes[0]
	n.stop()
	n.start()
	began, messages := w.now, 0
	for !n.machine.Status().Settled {
		w.run(time.Millisecond)
	}
	for _, home := range n.homes {
		messages += n.conn(home.ID).messages
	}
	// The enrolment, the neighbours' keys beside the first report, the second report, and the survey.
	if took := w.now.Sub(began); took > 3*2*hop+toReceipt || messages > 15 {
		t.Errorf("a boot took %v and %d messages", took, messages)
	}
	n.sent = 0
	queries := w.queries()
	if took := w.timeTo(w.fibres[0].tell(0, 20)); took > 2*hop/5+toReceipt || n.sent != 3 || w.queries() != queries {
		t.Errorf("a link-up took %v, %d sends and %d queries", took, n.sent, w.queries()-queries)
	}
}

func TestEveryExchangeOutlastsLossCopiesAndReordering(t *testing.T) {
	for seed := range uint64(8) {
		w := newWorld(t, 3, seed)
		w.keepAlive, w.fences = 100*time.Millisecond, true
		w.loss, w.copies, w.jitter = 0.3, 0.3, 80*time.Millisecond
		n := w.nodes[1]
		n.fill(0, 3000, "east")
		w.start()
		n.fill(2990, 3010, "west")
		n.restart()
		w.within(20*time.Second, "its gates are open", func() bool { return len(n.gates) == 2 })

		roster := w.Plan.NextRoster()
		roster.Members[0].ApiAddress = "moved.example:1"
		must.Pass(t, w.Change(&pb.PlanEdit{Roster: must.Get(roster.MarshalVT())}))
		w.within(20*time.Second, "it follows the epoch", func() bool { return n.machine.Roster().Epoch == 2 })
		for i := range 20 {
			n.setFlow(i, "north")
			w.fibres[i%2].setCut(i%4 < 2)
			w.run(50 * time.Millisecond)
		}
		w.settle()
		if w.checkAllCertified(); count(n.problems, reporter.ErrStolenKey)+count(n.problems, reporter.ErrLostReceipt) > 0 {
			t.Fatalf("seed %d: its problems are %v", seed, n.problems)
		}

		must.Pass(t, w.Change(&pb.PlanEdit{Unwire: []*pb.PlanPort{{Switch: 1, Port: "east"}}}))
		w.within(20*time.Second, "a gate shuts", func() bool { return slices.Equal(n.gates, []string{"west"}) })
		w.twinOf(n)
		w.within(time.Minute, "the switch is contested", w.contested)
	}
}

func TestACarrierThatIsCutOffFromItsPeersHoldsUpNoChange(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	n.signed = nil
	n.setFlow(1, "east")
	n.do(func(m *reporter.Machine) {
		must.Pass(t, m.Receive(w.now, nearest, refusal(n.signed[0].Report.Position, pb.RefusalReason_REFUSAL_REASON_STALE)))
	})
	if n.setFlow(2, "east"); len(n.signed) != 2 {
		t.Error("the second change waits for the first's receipt")
	}
}

func TestCreditThatAStandbyWithheldIsAskedOfItWhileTheCarrierIsDead(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	nearest := nearestOf(n)
	n.grants(1, 0)
	w.timeTo(n.setFlow(1, "east"))
	w.down[nearest] = true
	n.do(func(m *reporter.Machine) { must.Pass(t, m.Receive(w.now, n.homes[1].ID, new(pb.HomeMessage))) })
	if took := w.timeTo(n.setFlow(2, "east")); took >= reporter.RetryAfter {
		t.Errorf("the next change took %v", took)
	}
}

func TestASwitchThatCannotBootSendsEverLess(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.run(time.Second)
	n := w.nodes[0]
	w.halted = true
	n.start()
	w.run(time.Minute)
	n.sent = 0
	if w.run(time.Minute); n.sent == 0 || n.sent > 40 {
		t.Errorf("it sent its boot %d times in the second minute", n.sent)
	}
	w.halted = false
	w.within(7*time.Second, "it boots", func() bool { return n.machine.Status().Booted })
}

func TestALinkUpDoesNotWaitForCreditThatFlowsHaveUsed(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	n.grants(3, receipt.RestingCredit)
	w.timeTo(n.setFlow(0, "west"))
	w.halted, w.fibres[0].short = true, true
	n.do(func(m *reporter.Machine) {
		n.fill(0, 400, "east")
		for i := range 400 {
			m.SetFlow(w.now, must.Get(reporter.NewFlow(flow(i, "east"))), 0)
		}
	})
	n.signed = nil
	w.fibres[0].tell(0, 20)
	if w.run(30 * time.Millisecond); observations(n.signed[max(len(n.signed)-1, 0):]) != 1 || n.signed[len(n.signed)-1].Report.Observations()[0].GetLinkUp() == nil {
		t.Errorf("%d reports are signed, and the link-up has none of its own", len(n.signed))
	}
	w.halted = false
	w.settle()
}

func TestAHomesWordSparesOnlyItselfARetry(t *testing.T) {
	for overloaded, want := range map[int]int{0: 6, 2: 5, 3: 4} {
		w := started(t, 1, 1)
		n := w.nodes[0]
		nearestOf(n)
		w.halted, n.sent = true, 0
		for _, home := range n.homes[:overloaded] {
			w.lies[home.ID] = silence
			n.do(func(m *reporter.Machine) {
				must.Pass(t, m.Receive(w.now, home.ID, &pb.HomeMessage{Credit: receipt.RestingCredit, RetryAfterMs: 1000}))
			})
		}
		n.setFlow(1, "east")
		if w.run(reporter.RetryAfter + hop); n.sent != want {
			t.Errorf("with %d homes overloaded, a late report is sent %d times, not %d", overloaded, n.sent, want)
		}
	}
}

func TestABootDoesNotWaitForANearHomeThatIsStillStarting(t *testing.T) {
	w := started(t, 1, 1)
	n := w.nodes[0]
	n.stop()
	n.start()
	w.lies[nearestOf(n)] = func(_ *conn, honest *pb.HomeMessage) []*pb.HomeMessage {
		stale := refusal(evidence.Position{}, pb.RefusalReason_REFUSAL_REASON_STALE)
		stale.Echo = honest.Echo
		return []*pb.HomeMessage{stale}
	}
	w.within(8*hop+2*toReceipt, "it has settled", func() bool { return n.machine.Status().Settled })
}
