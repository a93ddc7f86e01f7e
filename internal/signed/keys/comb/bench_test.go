package comb

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
)

func BenchmarkKernels(b *testing.B) {
	needVectors(b)
	v := verifiers.Get().(*verifier)
	claims := workload(lanes, lanes, false)
	Verify(claims, make([]bool, 8))
	v.multiply(&v.sums[0], claims, []int{0, 1, 2, 3, 4, 5, 6, 7}[:lanes], new(upcoming))
	p, z, build := &v.sums[0], &v.z[0], new(builder)
	*z = p.e
	var keys []*Key
	for _, c := range claims {
		keys = append(keys, c.Key)
	}
	for _, k := range []struct {
		name string
		n    int
		run  func()
	}{
		{"mul", 1, func() { fieldMul(z, &p.e, &p.f) }},
		{"square", 100, func() { fieldSquare(z, z, 100) }},
		{"invert", 1, func() { z.invert(z) }},
		{"invertSecret", 1, func() { z.setSecretInverse(order) }},
		{"double", 32, func() { pointDouble(p, 32) }},
		{"addEntries", 32, func() { pointAddEntries(p, &v.rows[0], 32) }},
		{"add", 1, func() { v.adder.add(p, p, p) }},
		{"hash", 1, func() {
			for lane := range claims {
				v.hasher.set(lane, &claims[lane])
			}
			v.hasher.run(lanes)
		}},
		{"smallTables", 1, func() { build.smallTables(keys) }},
		{"largeTable", 1, func() { build.largeTable(&keys[0].encoded) }},
		{"selfTest", 1, func() { _ = selfTest() }},
	} {
		b.Run(k.name, func(b *testing.B) {
			for b.Loop() {
				k.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*k.n), "ns/op")
		})
	}
}

func workload(keys, n int, busy bool) (claims []Claim) {
	random := rand.NewChaCha8([32]byte{})
	for range keys {
		seed, key := make([]byte, 32), new(Key)
		_, _ = random.Read(seed)
		private := ed25519.NewKeyFromSeed(seed)
		key.Init([32]byte(private[32:]), busy)
		for range n / keys {
			message := make([]byte, 79)
			_, _ = random.Read(message)
			claims = append(claims, Claim{key, message, ed25519.Sign(private, message)})
		}
	}
	rand.New(random).Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	return claims
}
