package merkle

import (
	"bytes"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
)

// damaged yields data with each byte changed, each tail cut off, and a byte added.
func damaged(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range data {
			for _, mask := range []byte{1, 0x80} {
				bad := bytes.Clone(data)
				bad[i] ^= mask
				if !yield(bad) {
					return
				}
			}
			if !yield(data[:i]) {
				return
			}
		}
		yield(append(bytes.Clone(data), 0))
	}
}

func TestProofsGiveTheTruthOrNothing(t *testing.T) {
	eachVersion(t, 20, func(t *testing.T, rng *rand.Rand, tree Tree, m model) {
		for range 50 {
			key, other := randomKey(rng), randomKey(rng)
			want, present := m[string(key)]
			if got, ok, err := Verify(tree.Root(), key, tree.AppendProof(nil, key)); err != nil || ok != present || string(got) != want {
				t.Errorf("key %x: %q, %v, %v", key, got, ok, err)
			}
			if got, ok, err := Verify(tree.Root(), key, tree.AppendProof(nil, other)); err == nil && (ok != present || string(got) != want) {
				t.Errorf("the proof of %x lies about %x", other, key)
			}
		}
	})
}

func TestRangeProofsPageThroughEverything(t *testing.T) {
	eachVersion(t, 20, func(t *testing.T, rng *rand.Rand, tree Tree, m model) {
		r, limit := randomRange(rng), 1+rng.IntN(40)
		for want := m.sorted(r); ; want = want[limit:] {
			check := func(proof []byte) ([]byte, error) {
				entries, next, err := VerifyRange(tree.Root(), r, limit, proof)
				right := slices.EqualFunc(entries, want[:min(limit, len(want))], func(e Entry, k string) bool {
					return string(e.Key) == k && string(e.Value) == m[k]
				})
				if err == nil && (!right || (next != nil) != (len(want) > limit)) {
					t.Fatalf("range %x: wrong page of %d entries", r, len(entries))
				}
				return next, err
			}
			// A true proof of something else is right or refused.
			_, _ = check(tree.AppendRangeProof(nil, randomRange(rng), limit))
			_, _ = check(tree.AppendRangeProof(nil, r, limit/2))
			next, err := check(tree.AppendRangeProof(nil, r, limit))
			if err != nil {
				t.Fatal(err)
			}
			if r.From = next; next == nil {
				return
			}
		}
	})
}

func TestDamagedProofsAreRefused(t *testing.T) {
	tree := networkTree(20)
	for _, key := range [][]byte{streamKey(7), flowKey(7, 3), flowKey(7, 9999), streamKey(99)} {
		for bad := range damaged(tree.AppendProof(nil, key)) {
			if _, _, err := Verify(tree.Root(), key, bad); !errors.Is(err, ErrInvalid) {
				t.Fatalf("key %x: a damaged proof gives %v", key, err)
			}
		}
		if _, _, err := Verify(Hash{}, key, tree.AppendProof(nil, key)); err == nil {
			t.Error("a proof passes under the empty root")
		}
	}
	r := Range{From: flowKey(7, 0)}
	for bad := range damaged(tree.AppendRangeProof(nil, r, 30)) {
		if _, _, err := VerifyRange(tree.Root(), r, 30, bad); !errors.Is(err, ErrInvalid) {
			t.Fatalf("a damaged range proof gives %v", err)
		}
	}
	if _, _, err := VerifyRange(tree.Root(), r, 100, tree.AppendRangeProof(nil, r, 30)); err == nil {
		t.Error("a proof of 30 entries passes for 100")
	}
}

func FuzzVerify(f *testing.F) {
	tree := networkTree(3)
	f.Add(streamKey(1), tree.AppendProof(nil, streamKey(1)))
	f.Add(flowKey(2, 5), tree.AppendRangeProof(nil, Range{From: flowKey(2, 5)}, 1))
	f.Fuzz(func(t *testing.T, key, proof []byte) {
		want, present := tree.Get(key)
		if got, ok, err := Verify(tree.Root(), key, proof); err == nil && (ok != present || !bytes.Equal(got, want)) {
			t.Error("a false proof passes")
		}
		r := Range{From: key}
		if entries, _, err := VerifyRange(tree.Root(), r, 1, proof); err == nil {
			if len(entries) != min(1, tree.Count(r)) || present && !bytes.Equal(entries[0].Key, key) {
				t.Error("a false range proof passes")
			}
		}
	})
}
