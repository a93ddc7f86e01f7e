package view_test

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/fact"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func TestAWriteAppliesOnlyInItsRunsOrder(t *testing.T) {
	n := viewtest.New(t, viewtest.Ring(4, 1))
	a := n.Grant(&pb.PlanGrant{Name: "a"})
	write := func(applies bool, nonce uint64, operations ...*pb.Operation) ident.Hash {
		t.Helper()
		a.At++
		e := n.Entry(evidence.SignWrite(n.Plan.Cluster(), a.Secret, &pb.Write{Application: a.Name, Generation: a.Generation, Number: a.At, Nonce: nonce, Operations: operations}))
		n.Commit(e)
		got := fact.Read(n.View.Tree(), func(r *fact.Reader) fact.Outcome { o, _ := r.Outcome(a.ID, a.At); return o })
		if got.Number != a.At || (got.Entry == e.ID) != applies || serviceOf(n, a, "late") != (plan.Service{}) {
			t.Fatalf("write %d gave %+v", a.At, got)
		}
		return e.ID
	}
	x, late := remove("x"), put("late", "10.0.0.0/8", "s0", "s1")
	write(false, evidence.NonceAfter(ident.Hash{}), late)
	refused := write(true, 7, remove("a b"))
	second := write(true, evidence.NonceAfter(refused), x)
	write(true, evidence.NonceAfter(second), x)

	// A leap may pass a run that had begun before it was signed, and breaks that.
	write(true, evidence.NonceLeaping(2, 1), x)
	broken := write(false, evidence.NonceAfter(ident.Sum([]byte("lost its number"))), late)
	write(false, evidence.NonceAfter(broken), late)
	write(false, evidence.NonceAfter(ident.Hash{}), late)

	// It may not pass a later one.
	write(true, 8, x)
	write(true, 9)
	write(false, evidence.NonceLeaping(2, 1), late)
	write(false, evidence.NonceLeaping(5000, 1), late)
	write(true, evidence.NonceLeaping(3, 1), x)
}
