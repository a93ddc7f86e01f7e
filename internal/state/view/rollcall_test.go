package view_test

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

// untilAbsent has one switch report as often as it must, and returns how long it takes another to be marked.
func untilAbsent(t *testing.T, n *vt.Net, heard, silent ident.Switch) (took time.Duration) {
	t.Helper()
	for ; !n.View.Absent(silent); took += fact.Heartbeat(heard) {
		if took > 5*time.Minute {
			t.Fatalf("switch %d is never marked", silent)
		}
		n.Pass(fact.Heartbeat(heard))
		n.Commit(n.S[heard].Report())
	}
	return took
}

func hear(n *vt.Net, switches ...ident.Switch) {
	for _, sw := range switches {
		n.Commit(n.S[sw].Report())
	}
}

func TestASilentSwitchIsAbsentSoonAfterTheLimit(t *testing.T) {
	n := ring(t)
	hear(n, 0, 1)
	if took := untilAbsent(t, n, 0, 1); took < fact.SilentAfter || took > fact.SilentAfter+10*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestEverySwitchHasTimeToReturnAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{21 * time.Second, 55 * time.Second, time.Hour} {
		n := ring(t)
		hear(n, 0, 1)
		n.Pass(outage)
		hear(n, 0)
		if took := untilAbsent(t, n, 0, 1); took < 150*time.Second || took > 160*time.Second {
			t.Errorf("after an outage of %v it took %v", outage, took)
		}
	}
}

func TestTheRollIsCalledWithNoPacemakerAlive(t *testing.T) {
	n := vt.New(t, vt.Ring(fact.Pacemakers+2, 1)).Boot()
	hear(n, 0, fact.Pacemakers, fact.Pacemakers+1)
	// The pacemakers' end counts as one break.
	if took := untilAbsent(t, n, fact.Pacemakers, fact.Pacemakers+1); took > 4*time.Minute {
		t.Errorf("it took %v", took)
	}
}

// Reports come so when the controllers keep failing.
func TestShortBreaksDoNotPutOffAMarkForEver(t *testing.T) {
	const gap = 40 * time.Second
	n := ring(t)
	hear(n, 0, 1)
	for took := gap; took <= 8*gap; took += gap {
		n.Pass(gap - time.Second)
		if hear(n, 0); n.View.Absent(1) != (took > 7*gap) || n.View.Absent(0) {
			t.Fatalf("after %v, that the silent switch is absent is %v", took, n.View.Absent(1))
		}
	}
}
