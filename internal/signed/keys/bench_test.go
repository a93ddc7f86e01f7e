package keys

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

type signed struct {
	signer int
	digest ident.Hash
	sig    []byte
}

// traffic returns keys, and signatures by them in which some signers are far busier than others.
func traffic[R Role](signers int, purpose Purpose[R]) (verifiers []*Verifier[R], all []signed) {
	random := rand.New(rand.NewPCG(1, 1))
	var keys []Private[R]
	for i := range signers {
		keys = append(keys, FromSeed[R](ident.Sum(fmt.Append(nil, i))))
		verifiers = append(verifiers, NewVerifier(keys[i].Public()))
	}
	for i := range max(2*signers, 4096) {
		by, digest := random.IntN(1+random.IntN(signers)), ident.Sum(fmt.Append(nil, i))
		all = append(all, signed{by, digest, keys[by].Sign(purpose, cluster, digest)})
	}
	return verifiers, all
}

func verifyAll[R Role](b *testing.B, verifiers []*Verifier[R], purpose Purpose[R], all []signed, forged int) {
	var batch Batch[R]
	for i, s := range all {
		if i < forged {
			s.digest[0]++
		}
		batch.Add(verifiers[s.signer], purpose, cluster, s.digest, s.sig)
	}
	if verdicts := batch.Verify(); slices.Contains(verdicts[:forged], true) || slices.Contains(verdicts[forged:], false) {
		b.Fatal("a verdict is wrong")
	}
}

func perSignature(b *testing.B, name string, n int, run func(b *testing.B, round int)) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for round := 0; b.Loop(); round++ {
			run(b, round)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(1000*b.N*n), "µs/sig")
	})
}

func benchmarkBatches[R Role](b *testing.B, signers int, purpose Purpose[R], sizes ...int) {
	verifiers, all := traffic(signers, purpose)
	verifyAll(b, verifiers, purpose, all, 0)
	batches := func(name string, n, forged int) {
		perSignature(b, name, n, func(b *testing.B, round int) {
			verifyAll(b, verifiers, purpose, all[round*n%(len(all)-n):][:n], forged)
		})
	}
	for _, n := range sizes {
		batches(fmt.Sprint(n), n, 0)
	}
	batches("48_with_1_forged", 48, 1)
	batches("48_all_forged", 48, 48)
}

func BenchmarkSwitches(b *testing.B)    { benchmarkBatches(b, 12_000, Report, 1, 2, 4, 8, 48, 512) }
func BenchmarkTenfold(b *testing.B)     { benchmarkBatches(b, 120_000, Report, 1, 48) }
func BenchmarkControllers(b *testing.B) { benchmarkBatches(b, 7, Commit, 1, 2, 5, 8, 48) }

// BenchmarkFirstUse includes making each key's table.
func BenchmarkFirstUse(b *testing.B) {
	verifiers, all := traffic(12_000, Report)
	for _, n := range []int{1, 48} {
		perSignature(b, fmt.Sprint(n), n, func(b *testing.B, round int) {
			some := all[round*n%(len(all)-n):][:n]
			for _, s := range some {
				verifiers[s.signer] = NewVerifier(verifiers[s.signer].Public())
			}
			verifyAll(b, verifiers, Report, some, 0)
		})
	}
}

func BenchmarkSign(b *testing.B) {
	key := FromSeed[Controller]([32]byte{1})
	perSignature(b, "1", 1, func(_ *testing.B, round int) { key.Sign(Answer, cluster, ident.Hash{byte(round), byte(round >> 8)}) })
}
