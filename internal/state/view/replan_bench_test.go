package view_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// BenchmarkRewire times the block of a verified plan change of 25,000 links. Every report waits for it.
func BenchmarkRewire(b *testing.B) {
	n := vt.New(b, vt.Ring(switches, parallel))
	n.Unsigned = true
	n.View = applyAll(b, applyAll(b, n.View, n.Boots()), n.Ups())
	random, edit := rand.New(rand.NewPCG(1, 2)), new(pb.PlanEdit)
	for i := range 25_000 {
		a, port := random.Uint32N(switches), fmt.Sprint("new", i)
		edit.Wire = append(edit.Wire, &pb.PlanLink{A: a, APort: port, B: (a + 1 + random.Uint32N(switches-1)) % switches, BPort: port, Floor: 10})
	}
	change := []*evidence.Entry{n.Change(edit)}
	if err := n.View.Verify(change)[0]; err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		applyAll(b, n.View, change)
	}
}
