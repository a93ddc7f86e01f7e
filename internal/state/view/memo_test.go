package view_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/state/view"
	vt "github.com/cairn-sdn/cairn/lab/kit/viewtest"
)

func TestAMemoGivesTheVerdictsOfTheViewThatItIsAskedUnder(t *testing.T) {
	n := ring(t)
	stranger, pool := vt.New(t, vt.Ring(2, 1)).View, []*evidence.Entry{}
	for range 6 {
		for i, s := range n.S {
			thief := *s // Its report takes the place of the true one.
			thief.Key = n.S[(i+1)%len(n.S)].Key
			pool = append(pool, thief.Report(), s.Report())
		}
	}
	var memo view.Memo
	var callers sync.WaitGroup
	for seed, v := range []*view.View{n.View, n.View, stranger} {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for range 100 {
				entries := make([]*evidence.Entry, random.IntN(20))
				for i := range entries {
					entries[i] = pool[random.IntN(len(pool))]
				}
				if got, want := fmt.Sprint(memo.Verify(v, entries)), fmt.Sprint(v.Verify(entries)); got != want {
					t.Errorf("got %s; want %s", got, want)
				}
			}
		})
	}
	callers.Wait()
}

func TestAMemoDoesNotVerifyACopyAgain(t *testing.T) {
	n := ring(t)
	report := n.S[0].Report()
	spoiled := *report // Only a second check could tell it from the report, as it has the same id.
	spoiled.Signature = make([]byte, len(report.Signature))
	var memo view.Memo
	for _, entries := range [][]*evidence.Entry{{report, &spoiled}, {&spoiled}} {
		if verdicts := memo.Verify(n.View, entries); verdicts[len(entries)-1] != nil {
			t.Errorf("the copy was verified again: %v", verdicts)
		}
	}
}
