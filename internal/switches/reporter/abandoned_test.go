package reporter_test

import (
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/lab/kit/chain"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestASwitchFollowsNoOrderThatWasNeverCarriedOut(t *testing.T) {
	w := started(t, 2, 1)
	sealed, n := w.View(), w.nodes[0]
	w.timeTo(n.setFlow(1, "east"))
	// The first accepts a loss, and the second seems to lose nothing.
	for _, change := range []*pb.EpochChange{w.Drafted(sealed, sealed.Time()).Since(0)[0], w.Abandoned(w.View()).Since(0)[0]} {
		for _, home := range w.Plan.Roster().Members {
			_ = n.machine.Receive(w.now, home.ID, news(change))
		}
		if epoch := n.machine.Roster().Epoch; epoch != 1 {
			t.Fatalf("it is in epoch %d", epoch)
		}
		n.restart()
	}
	w.timeTo(n.setFlow(2, "east"))
}

func TestASwitchTakesAnOrderFromAHomeThatItRemoves(t *testing.T) {
	w := started(t, 1, 1)
	key, machine := w.Switches[0].Public(), w.nodes[0].machine
	var homes []ident.Member
	for _, m := range reporter.Homes(w.Plan.Roster(), key, nil) {
		homes = append(homes, m.ID)
	}
	order := w.Drafted(w.View(), w.View().Time(), homes...)
	anchor, _ := order.Anchor()
	first := chain.Certify(w.Cluster, order.Roster(), cert.Commit, &cert.Header{Epoch: 2, Term: 1, Height: anchor.Height + 1})
	if err := machine.Receive(w.now, homes[0], news(order.News(1, first)...)); err != nil {
		t.Fatal(err)
	}
	dialled := machine.Flush(w.now).Homes
	for _, next := range reporter.Homes(order.Roster(), key, nil) {
		if !slices.ContainsFunc(dialled, func(m *cert.Member) bool { return m.ID == next.ID }) {
			t.Errorf("it does not call %s", next.Name)
		}
	}
}
