package packed

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestATableIsAListWithAnIndex(t *testing.T) {
	type plain struct {
		key, text string
		value     int
	}
	var table Table[int]
	var want, given, copies []plain
	rng := rand.New(rand.NewPCG(1, 1))
	for step := range 5000 {
		p := plain{strconv.Itoa(rng.IntN(40)), strings.Repeat(strconv.Itoa(step), rng.IntN(5)), step}
		at := slices.IndexFunc(want, func(other plain) bool { return other.key == p.key })
		if i, found := table.Find(p.key); found != (at >= 0) || found && i != at {
			t.Fatalf("step %d: found row %d (%v), want %d", step, i, found, at)
		}
		switch remove := rng.IntN(4) <= step/500%4; {
		case remove && table.Delete(p.key) != (at >= 0):
			t.Fatalf("step %d: Delete was wrong about row %d", step, at)
		case remove && at >= 0:
			want[at], want = want[len(want)-1], want[:len(want)-1]
		case remove:
		case at >= 0:
			want[at] = p
			table.Put(p.key, p.text, p.value)
		default:
			want = append(want, p)
			table.Put(p.key, p.text, p.value)
		}
		var got []plain
		size := 0
		for i := range table.Len() {
			key, text, value := table.Row(i)
			got, size = append(got, plain{key, text, *value}), size+len(key)+len(text)
			copies = append(copies, plain{strings.Clone(key), strings.Clone(text), *value})
		}
		if given = append(given, got...); !slices.Equal(got, want) || table.log.Len() > 2*size {
			t.Fatalf("step %d: got %v in %d bytes, want %v", step, got, table.log.Len(), want)
		}
	}
	if !slices.Equal(given, copies) {
		t.Error("a string changed after it was given out")
	}
}
