package merkle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// model is the plain map that a tree must equal.
type model map[string]string

func (m model) sorted(r Range) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(k string) bool {
		return k < string(r.From) || len(r.To) > 0 && k >= string(r.To)
	})
}

// referenceHash follows the package comment, and shares no code with the tree.
func referenceHash(m model, keys []string) (Hash, uint64) {
	if len(keys) == 0 {
		return Hash{}, 0
	}
	var flat []byte
	for _, k := range keys {
		flat = append(binary.AppendUvarint(append(flat, byte(len(k))), uint64(len(m[k]))), k+m[k]...)
	}
	if len(keys) == 1 || len(flat) <= 512 {
		return sha256.Sum256(flat), uint64(len(flat))
	}
	first, last := keys[0], keys[len(keys)-1]
	i := 0
	for i < len(first) && first[i] == last[i] {
		i++
	}
	pivot := []byte(last[:i] + "\x00")
	for shift := 7; i < len(first); shift-- {
		if pivot[i] = last[i] >> shift << shift; pivot[i] > first[i] {
			break
		}
	}
	cut, _ := slices.BinarySearch(keys, string(pivot))
	left, leftSize := referenceHash(m, keys[:cut])
	right, rightSize := referenceHash(m, keys[cut:])
	sizes := binary.AppendUvarint(binary.AppendUvarint(nil, leftSize), rightSize)
	return sha256.Sum256(slices.Concat([]byte{0}, left[:], right[:], sizes, pivot)), leftSize + rightSize
}

// randomKey favours keys that are prefixes of each other, and long common prefixes.
func randomKey(rng *rand.Rand) []byte {
	var key []byte
	if rng.IntN(8) == 0 {
		key = bytes.Repeat([]byte{1}, []int{7, 13, 29, 60, MaxKey - 5}[rng.IntN(5)])
	}
	for range 1 + rng.IntN(5) {
		key = append(key, []byte{0, 1, 0x55, 0x80, 0xff}[rng.IntN(5)])
	}
	return key
}

func randomRange(rng *rand.Rand) Range {
	return []Range{{}, {From: randomKey(rng)}, {randomKey(rng), randomKey(rng)}, Prefix(randomKey(rng)[:1])}[rng.IntN(4)]
}

// mutate returns tree and m after some random edits, and leaves both as they were.
func mutate(rng *rand.Rand, tree Tree, m model, edits int) (Tree, model) {
	b, next := tree.Edit(), model{}
	maps.Copy(next, m)
	present, deleting := m.sorted(Range{}), rng.IntN(4)
	for range edits {
		key := randomKey(rng)
		if len(present) > 0 && rng.IntN(2) == 0 {
			key = []byte(present[rng.IntN(len(present))])
		}
		if rng.IntN(200) == 0 {
			prefix := key[:1+rng.IntN(len(key))]
			b.DeletePrefix(prefix)
			maps.DeleteFunc(next, func(k, _ string) bool { return strings.HasPrefix(k, string(prefix)) })
		}
		if rng.IntN(4) < deleting {
			b.Delete(key)
			delete(next, string(key))
			continue
		}
		value := strings.Repeat(string(rune('a'+rng.IntN(26))), rng.IntN([]int{1, 20, 20, 200, 900}[rng.IntN(5)]))
		b.Put(key, []byte(value))
		next[string(key)] = value
	}
	return b.Commit(), next
}

// eachVersion calls check with successive random trees, from empty on.
func eachVersion(t *testing.T, seeds uint64, check func(t *testing.T, rng *rand.Rand, tree Tree, m model)) {
	t.Helper()
	for seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 0))
		tree, m := Tree{}, model{}
		for range 12 {
			if check(t, rng, tree, m); t.Failed() {
				t.Fatalf("seed %d", seed)
			}
			tree, m = mutate(rng, tree, m, 1+rng.IntN([]int{3, 30, 300, 1500}[seed%4]))
		}
	}
}

func checkEqual(t *testing.T, tree Tree, m model) {
	t.Helper()
	want, size := referenceHash(m, m.sorted(Range{}))
	if tree.Root() != want || tree.Len() != len(m) || tree.Size() != int64(size) {
		t.Errorf("root %x, %d entries, %d bytes; a rebuild has %x, %d, %d", tree.Root(), tree.Len(), tree.Size(), want, len(m), size)
	}
	for k, v := range m {
		if got, ok := tree.Get([]byte(k)); !ok || string(got) != v {
			t.Errorf("Get(%x) = %q, %v; want %q", k, got, ok, v)
		}
	}
}

func TestRootEqualsRebuildAndOldVersionsStay(t *testing.T) {
	eachVersion(t, 40, func(t *testing.T, rng *rand.Rand, tree Tree, m model) {
		mutate(rng, tree, m, 100)
		checkEqual(t, tree, m)
		b := tree.Edit()
		for k := range m {
			if !b.Delete([]byte(k)) || b.Delete([]byte(k)) {
				t.Errorf("Delete(%x) misreports", k)
			}
		}
		checkEqual(t, b.Commit(), nil)
	})
}

func TestScanAndCount(t *testing.T) {
	eachVersion(t, 20, func(t *testing.T, rng *rand.Rand, tree Tree, m model) {
		for range 8 {
			r := randomRange(rng)
			var got []string
			for k := range tree.Scan(r) {
				got = append(got, string(k))
			}
			if want := m.sorted(r); !slices.Equal(got, want) || tree.Count(r) != len(want) {
				t.Errorf("range %x: scanned %d, counted %d, want %d", r, len(got), tree.Count(r), len(want))
			}
		}
	})
}

func TestDiff(t *testing.T) {
	eachVersion(t, 40, func(t *testing.T, rng *rand.Rand, before Tree, m model) {
		after, want := mutate(rng, before, m, rng.IntN(40))
		r, got := randomRange(rng), maps.Clone(m)
		var last []byte
		for c := range Diff(before, after, r) {
			old, had := m[string(c.Key)]
			if had != (c.Old != nil) || old != string(c.Old) || bytes.Compare(c.Key, last) <= 0 ||
				had == (c.New != nil) && old == string(c.New) || len(model{string(c.Key): ""}.sorted(r)) == 0 {
				t.Errorf("wrong change %x", c)
			}
			if got[string(c.Key)], last = string(c.New), c.Key; c.New == nil {
				delete(got, string(c.Key))
			}
		}
		if !slices.EqualFunc(got.sorted(r), want.sorted(r), func(a, b string) bool { return a == b && got[a] == want[b] }) {
			t.Errorf("the diff of range %x misses a change", r)
		}
	})
}

// Roots are certified and stored, so no release may change them.
func TestRootIsStable(t *testing.T) {
	root := networkTree(3).Root()
	if got := hex.EncodeToString(root[:]); got != "02e0800fccf762bd67056672db2e0ffb4da11b0cdfc012c41417c61f4f6f0ebe" {
		t.Errorf("root is %s", got)
	}
}
