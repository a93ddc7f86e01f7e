package view_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func cutLink(n *vt.Net, link uint32) {
	l := n.View.Plan().Link(link)
	n.Commit(n.S[l.A].Report(n.S[l.A].Down(l.APort)))
}

func raiseLink(n *vt.Net, link, cost uint32) {
	l := n.View.Plan().Link(link)
	up, _ := vt.Handshake(n.S[l.A], l.APort, n.S[l.B], l.BPort, cost)
	n.Commit(n.S[l.A].Report(up))
}

func TestHowLongALinkIsUnsteady(t *testing.T) {
	for _, c := range []struct {
		name        string
		falls       int
		upFor, hold time.Duration
	}{
		{"one cut", 1, time.Hour, 0},
		{"two cuts", 2, 50 * time.Second, 12 * time.Second},
		{"cuts far apart", 20, 61 * time.Second, 0},
		{"a bad second", 20, 25 * time.Millisecond, 12 * time.Second},
		{"six falls", 6, 3 * time.Second, 12 * time.Second},
		{"eight falls", 8, 3 * time.Second, 48 * time.Second},
		{"slow flaps", 9, 55 * time.Second, 96 * time.Second},
		{"endless flaps", 300, 3 * time.Second, 768 * time.Second},
	} {
		n := ring(t)
		for range c.falls {
			n.Pass(c.upFor)
			cutLink(n, 0)
			n.Pass(c.upFor * 2)
			raiseLink(n, 0, vt.Floor)
		}
		end := n.View.Time() + c.hold.Microseconds()
		raiseLink(n, 0, vt.Floor+1) // A new cost is no flap.
		before, after := n.View.At(0, end-1), n.View.At(0, end)
		if before.IsUnsteady(0) != (c.hold > 0) || after.IsUnsteady(0) {
			t.Errorf("%s: unsteady %v just before %v, and %v then", c.name, before.IsUnsteady(0), c.hold, after.IsUnsteady(0))
		}
		if got := n.View.Costs().Weight(0); got != vt.Floor+1 {
			t.Errorf("%s: routes weigh the link at %d", c.name, got)
		}
	}
}

func TestTheEndOfAHoldIsADifference(t *testing.T) {
	n := ring(t)
	for range 2 {
		cutLink(n, 0)
		raiseLink(n, 0, vt.Floor)
	}
	before, links := n.View, 0
	n.Pass(13 * time.Second)
	for d := range lookup.Differences(before, n.View, false) {
		if l := d.GetLink(); l != nil && l.Before.UnsteadyUntil != nil && l.After.UnsteadyUntil == nil {
			links++
		}
	}
	if links != 1 {
		t.Errorf("a watcher is told that %d links are steady again, not one", links)
	}
}

func TestTheFirstRulesCountNoFlaps(t *testing.T) {
	n := underRules1(t).Connect()
	for _, rules := range []evidence.Rules{evidence.Rules1, evidence.Rules2} {
		n.Rules = rules
		for range 2 {
			cutLink(n, 0)
			raiseLink(n, 0, vt.Floor)
		}
		if got := n.View.IsUnsteady(0); got != (rules == evidence.Rules2) {
			t.Errorf("under rules %d, unsteady is %v", rules, got)
		}
	}
}

func TestTheListOfUnsteadyLinksFollowsThePorts(t *testing.T) {
	n, rng, listed := ring(t), rand.New(rand.NewPCG(1, 2)), 0
	links := uint32(n.View.Plan().NumLinks())
	for step := range 600 {
		before := n.View
		n.Pass(time.Duration(rng.IntN(4000)) * time.Millisecond)
		if link := rng.Uint32N(links); rng.IntN(3) == 0 {
			cutLink(n, link)
		} else {
			raiseLink(n, link, vt.Floor)
		}
		var want []uint32
		changes := slices.Collect(n.View.UnsteadyChanges(before))
		for link := range links {
			if l := n.View.Link(link); l.UnsteadyUntil() > n.View.Time() {
				want = append(want, link)
			}
			if n.View.IsUnsteady(link) != before.IsUnsteady(link) && !slices.Contains(changes, link) {
				t.Fatalf("step %d: link %d changed unannounced", step, link)
			}
		}
		restored := checkpoint(t, n.View)
		restored.RestoreLinks(n.View.SaveLinks())
		for how, got := range map[string][]uint32{"kept": n.View.Unsteady(), "derived": checkpoint(t, n.View).Unsteady(), "restored": restored.Unsteady()} {
			if !slices.Equal(got, want) {
				t.Fatalf("step %d: the %s list is %v; want %v", step, how, got, want)
			}
		}
		listed += len(want)
	}
	if listed == 0 {
		t.Error("no link was ever unsteady")
	}
}
