package column

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

type version struct {
	array Array[int]
	model []int
}

func check(t *testing.T, a, b version) {
	t.Helper()
	var differing []uint32
	for i, want := range a.model {
		if got := a.array.At(uint32(i)); got != want {
			t.Errorf("index %d has %d, not %d", i, got, want)
		}
		if len(a.model) == len(b.model) && want != b.model[i] {
			differing = append(differing, uint32(i))
		}
	}
	if len(a.model) == len(b.model) && !slices.Equal(slices.Sorted(Diff(a.array, b.array)), differing) {
		t.Errorf("the diff is %v, not %v", slices.Sorted(Diff(a.array, b.array)), differing)
	}
}

func TestEveryVersionKeepsItsValuesThroughForksAndDroppedEditors(t *testing.T) {
	var (
		mu       sync.Mutex
		versions = []version{{}}
		editors  sync.WaitGroup
	)
	recent := func(rng *rand.Rand) version {
		mu.Lock()
		defer mu.Unlock()
		return versions[max(0, len(versions)-1-int(rng.ExpFloat64()*[]float64{0, 0, 3}[rng.IntN(3)]))]
	}
	for seed := range uint64(3) {
		editors.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 3000 {
				from := recent(rng)
				ed, model := from.array.Edit(1+rng.IntN(3)), from.model
				for range 1 + rng.IntN(4) {
					if model = slices.Clone(model); len(model) == 0 || rng.IntN(500) == 0 {
						model = append(model, make([]int, 1+rng.IntN(20))...)
						ed.Grow(len(model))
					}
					for range rng.IntN(8) {
						i, value := rng.IntN(1+rng.IntN(len(model))), rng.IntN(3)
						ed.Set(uint32(i), value)
						model[i] = value
					}
					if check(t, version{ed.Array, model}, from); rng.IntN(20) > 0 {
						mu.Lock()
						versions = append(versions, version{ed.Finish(), model})
						mu.Unlock()
					}
					check(t, recent(rng), recent(rng))
				}
			}
		})
	}
	editors.Wait()
	for i, v := range versions {
		check(t, v, versions[i*99/100])
	}
}

func TestAChainOfVersionsAllocatesOnlyWhenItsLogIsFull(t *testing.T) {
	ed := Array[int]{}.Edit(1)
	ed.Grow(1000)
	a := ed.Finish()
	if allocations := testing.AllocsPerRun(1, func() {
		for i := range 500 {
			ed := a.Edit(1)
			ed.Set(uint32(i), i)
			a = ed.Finish()
		}
	}); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
