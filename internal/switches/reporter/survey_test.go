package reporter_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/switches/reporter"
)

func TestASlowFirstListingHoldsUpNoChangeAndCostsTheViewNoFlow(t *testing.T) {
	w := newWorld(t, 3, 1)
	n := w.nodes[1]
	n.installs = true
	n.fill(0, 500, "east")
	w.start()
	for _, n := range w.nodes {
		n.stop()
	}
	w.fibres[0].cut, n.listingTakes, n.signed = true, 40*time.Second, nil
	n.start()
	w.within(time.Second, "the link that went dark meanwhile is down", func() bool { return w.fibres[0].costIn(w.View()) == 0 })
	w.cutIsSavedWithin(promise, 1)
	if took := w.timeTo(n.setFlow(500, "east")); took > promise || w.View().Stream(n.id).Flows != 501 || n.machine.TakesRules() {
		t.Fatalf("a flow took %v, and the view has %d; or the switch takes rules for a table that it does not know", took, w.View().Stream(n.id).Flows)
	}
	if w.settle(); observations(n.signed) > 5 || !n.machine.TakesRules() {
		t.Errorf("it has reported %d changes, or takes no rules", observations(n.signed))
	}
}

func TestFrequentReconcilesAreAllCertified(t *testing.T) {
	for _, listingTakes := range []time.Duration{0, 700 * time.Millisecond} {
		w := newWorld(t, 1, 1)
		n := w.nodes[0]
		n.fill(0, 10_000, "east")
		w.start()
		n.far, n.listingTakes = 100*time.Millisecond, listingTakes
		var tags []reporter.Tag
		for i := range 16 {
			n.fill(10_000+i, 10_001+i, "east")
			tags = append(tags, w.tag())
			n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tags[i]) })
			w.run(500 * time.Millisecond)
			for j, tag := range tags {
				if certified := !w.certified[tag].IsZero(); certified && w.View().Stream(n.id).Flows <= int64(10_000+j) || !certified && i-j > 10 {
					t.Fatalf("after call %d, call %d is certified: %t, and the view has %d flows", i, j, certified, w.View().Stream(n.id).Flows)
				}
			}
		}
		w.settle()
	}
}

func TestAReconcileFindsADarkPortWhileFlowsAreBeingListed(t *testing.T) {
	w := started(t, 2, 1)
	n := w.nodes[0]
	n.listingTakes = time.Minute
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	w.fibres[0].cut = true
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, 0) })
	w.within(promise, "the link is down", func() bool { return w.fibres[0].costIn(w.View()) == 0 })
}

func TestHomesThatTrickleAPageDelayASurveyOnlyOnce(t *testing.T) {
	w := newWorld(t, 1, 1)
	n := w.nodes[0]
	n.fill(0, 30_000, "east")
	w.start()
	nearestOf(n)
	var trickle func()
	trickle = func() {
		for _, home := range n.homes[:2] {
			w.lies[home.ID] = silence
			n.do(func(m *reporter.Machine) { m.Arriving(w.now, home.ID) })
		}
		w.after(100*time.Millisecond, trickle)
	}
	trickle()
	tag := w.tag()
	n.do(func(m *reporter.Machine) { m.Reconcile(w.now, tag) })
	// Until then the first home's page may be all that a slow line has room for.
	if took := w.timeTo(tag); took < 4*time.Second || took > 15*time.Second {
		t.Errorf("15 pages took %v", took)
	}
}
