package comb

import (
	"bytes"
	"crypto/ed25519"
	"math/big"
	"testing"
)

func signsAsTheStandardLibrary(t *testing.T, seed [32]byte, message []byte) {
	t.Helper()
	private := ed25519.NewKeyFromSeed(seed[:])
	if got := NewSigner([64]byte(private)).Sign(message); !bytes.Equal(got[:], ed25519.Sign(private, message)) {
		t.Fatalf("seed %x signs %x as %x", seed, message, got)
	}
}

func TestSignaturesAreTheStandardLibrarys(t *testing.T) {
	needVectors(t)
	s := newSource(9)
	for i := range 5000 {
		signsAsTheStandardLibrary(t, [32]byte(s.bytes(32)), s.bytes(i%(5*blockSize)))
	}
}

func FuzzSign(f *testing.F) {
	needVectors(f)
	f.Add([]byte("seed"), []byte("message"))
	f.Fuzz(func(t *testing.T, seed, message []byte) {
		var whole [32]byte
		copy(whole[:], seed)
		signsAsTheStandardLibrary(t, whole, message)
	})
}

func bigOf(words []uint64) *big.Int {
	n := new(big.Int)
	for i, w := range words {
		n.Or(n, new(big.Int).Lsh(new(big.Int).SetUint64(w), uint(64*i)))
	}
	return n
}

func TestScalarArithmeticIsExactWhereWordsCarry(t *testing.T) {
	s, bigL := newSource(10), bigOf(order[:])
	for range 100_000 {
		var n uint512
		for i := range n[:1+s.IntN(len(n))] {
			n[i] = []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, order[i%4], order[i%4] - 1, s.Uint64()}[s.IntN(7)]
		}
		if r := n.modOrder(); bigOf(r[:]).Cmp(new(big.Int).Mod(bigOf(n[:]), bigL)) != 0 {
			t.Fatalf("%x modulo L is %x", n, r)
		}
		a, b, sum := uint256(n[:4]), uint256(n[4:]), n
		b[3], sum[7] = b[3]>>1, sum[7]>>1
		want := new(big.Int).Mul(bigOf(a[:]), bigOf(b[:]))
		want.Add(want, bigOf(sum[:]))
		if sum.addProduct(&a, &b); bigOf(sum[:]).Cmp(want) != 0 {
			t.Fatalf("a sum with %x times %x is %x", a, b, sum)
		}
	}
}
