// The race detector has a pool drop one in four of the values that it is given, at random.

//go:build !race

package keys

import (
	"math"
	"testing"
)

func TestVerifyingAllocatesNothingForEachSignature(t *testing.T) {
	if err := Accelerated(); err != nil {
		t.Skip(err)
	}
	key := FromSeed[Switch]([32]byte{1})
	v, sig := NewVerifier(key.Public()), key.Sign(Report, cluster, digest)
	// The least of several runs is taken, since a collection may empty a pool.
	least := math.Inf(1)
	for range 20 {
		least = min(least, testing.AllocsPerRun(1, func() {
			var b Batch[Switch]
			for range 200 {
				b.Add(v, Report, cluster, digest, sig)
			}
			b.Verify()
			v.Verify(Report, cluster, digest, sig)
		}))
	}
	if least > 1 {
		t.Errorf("%v allocations, where only the verdicts need one", least)
	}
}
