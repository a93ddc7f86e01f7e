package merkle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSeekAndNearAgreeWithASortedList(t *testing.T) {
	random, b := rand.New(rand.NewPCG(1, 1)), Tree{}.Edit()
	var keys []string
	for range 2000 {
		probe, tree := fmt.Append(nil, random.IntN(3000)), b.Uncommitted()
		var want string
		if i, _ := slices.BinarySearch(keys, string(probe)); i < len(keys) {
			want = keys[i]
		}
		if key, value := tree.Seek(probe); string(key) != want || string(value) != want {
			t.Fatalf("from %s: got %q and %q, want %q", probe, key, value, want)
		}
		if r := Prefix(probe); tree.Near(r).Count(r) != tree.Count(r) {
			t.Fatalf("the part near %s lacks keys", probe)
		}
		key := fmt.Append(nil, random.Uint64())
		b.Put(key, key)
		i, _ := slices.BinarySearch(keys, string(key))
		keys = slices.Insert(keys, i, string(key))
	}
}
