package sha16

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func checkSums(t *testing.T, h *Hasher, messages [][]byte) {
	t.Helper()
	sums := make([][sha256.Size]byte, len(messages))
	for i, m := range messages {
		if i%2 == 0 && len(m) <= Room {
			m = append(h.Buffer()[:0], m...)
		}
		h.Add(&sums[i], m)
	}
	h.Flush()
	for i, m := range messages {
		if sums[i] != sha256.Sum256(m) {
			t.Fatalf("message %d of %d, of %d bytes, has the wrong hash", i, len(messages), len(m))
		}
	}
}

// hashers returns a Hasher for each set of instructions that this processor has.
func hashers() (all []*Hasher) {
	for _, wide := range slices.Compact([]bool{false, hasLanes}) {
		for _, paired := range slices.Compact([]bool{false, hasPairs}) {
			h := New()
			h.wide, h.paired, all = wide, paired, append(all, h)
		}
	}
	return all
}

func TestEveryLengthInEveryLaneMatchesTheLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	rng := rand.New(source)
	for _, h := range hashers() {
		for size := range laneBytes + 2*sha256.BlockSize {
			for lane := range lanes {
				messages := make([][]byte, lane+1+rng.IntN(2*lanes))
				for i := range messages {
					if messages[i] = make([]byte, 1+rng.IntN(longest)); i == lane {
						messages[i] = make([]byte, size)
					}
					_, _ = source.Read(messages[i])
				}
				checkSums(t, h, messages)
			}
		}
	}
}

func FuzzSums(f *testing.F) {
	f.Add(bytes.Repeat([]byte("one,two,and three,"), 9))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, h := range hashers() {
			checkSums(t, h, bytes.Split(data, []byte(",")))
		}
	})
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{80, 300} {
		for _, h := range hashers() {
			b.Run(fmt.Sprintf("bytes=%d/lanes=%v/pairs=%v", size, h.wide, h.paired), func(b *testing.B) {
				message, sum := make([]byte, size), new([sha256.Size]byte)
				for b.Loop() {
					h.Add(sum, message)
				}
			})
		}
	}
}
