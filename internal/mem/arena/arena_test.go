package arena

import (
	"bytes"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"
	"unsafe"
)

func TestClassesRiseAndWasteUnderAQuarter(t *testing.T) {
	lastClass, lastLines := 0, 0
	for lines := 1; lines <= MaxLines; lines++ {
		class, rounded := classOf(lines)
		if lines > lastLines {
			lastClass, lastLines = lastClass+1, rounded
		}
		if class != lastClass || rounded != lastLines || class >= classes || rounded < lines || rounded > lines*5/4 {
			t.Fatalf("%d lines have class %d, of %d lines", lines, class, rounded)
		}
	}
}

func TestCellsNeverOverlapAndAllComeBack(t *testing.T) {
	type cell struct {
		ref   Ref
		lines int
		mark  byte
	}
	content := func(c cell) []byte { return unsafe.Slice((*byte)(c.ref.Pointer()), c.lines*Line) }
	before, _ := Usage()
	rng := rand.New(rand.NewPCG(1, 2))
	var (
		caches [2]Cache
		live   []cell
	)
	for step := 0; step < 30000 || len(live) > 0; step++ {
		cache := &caches[rng.IntN(len(caches))]
		if step < 30000 && (len(live) == 0 || rng.IntN(3) > 0) {
			c := cell{lines: 1 + rng.IntN([]int{3, 20, 20, 100}[rng.IntN(4)]), mark: byte(step)}
			if step%1000 == 0 {
				c.lines = MaxLines
			}
			c.ref = cache.Alloc(c.lines)
			copy(content(c), bytes.Repeat([]byte{c.mark}, c.lines*Line))
			live = append(live, c)
			continue
		}
		i := rng.IntN(len(live))
		c := live[i]
		if uintptr(c.ref.Pointer())%Line != 0 || bytes.Count(content(c), []byte{c.mark}) != c.lines*Line {
			t.Fatalf("a cell of %d lines is out of line, or was written over", c.lines)
		}
		cache.Free(c.ref, c.lines)
		live[i], live = live[len(live)-1], live[:len(live)-1]
	}
	caches[0].Drain()
	caches[1].Drain()
	if after, _ := Usage(); after != before {
		t.Errorf("%d bytes did not come back", after-before)
	}
}

func TestDeadOwnersAreFoundThoughGosHeapDoesNotGrow(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const cells = minSlack/MaxLines + 1
	freed := make(chan struct{}, cells)
	for range cells {
		Own(new(*int), func(r Ref) {
			shared.give([]Ref{r}, MaxLines)
			freed <- struct{}{}
		}, new(Cache).Alloc(MaxLines))
	}
	select {
	case <-freed:
	case <-time.After(time.Minute):
		t.Error("no collection was started")
	}
}
