package merkle

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/cairn-sdn/cairn/internal/mem/arena"
)

func TestMain(m *testing.M) {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() == "" {
		PoisonFreedNodes()
	}
	os.Exit(m.Run())
}

func TestNodeIsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(node{}); size != arena.Line {
		t.Errorf("a node has %d bytes", size)
	}
}

// awaitUsage collects until the arena holds just the nodes of the trees, each with its right count of references.
func awaitUsage(t *testing.T, trees ...Tree) {
	t.Helper()
	defer runtime.KeepAlive(trees)
	refs, pins := map[ref]int32{}, map[*pin]bool{}
	var want int64
	var visit func(ref)
	visit = func(r ref) {
		if refs[r]++; refs[r] > 1 {
			return
		}
		if want += int64(arena.Rounded(r.node().lines())) * arena.Line; r.node().isBranch() {
			visit(r.node().child[0])
			visit(r.node().child[1])
		}
	}
	for _, tree := range trees {
		if tree.root != 0 && !pins[tree.pin] {
			pins[tree.pin] = true
			visit(tree.root)
		}
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		runtime.GC()
		idle.Lock()
		for _, w := range idle.workshops {
			w.cells.Drain()
		}
		idle.Unlock()
		used, _ := arena.Usage()
		wrong := 0
		for r, count := range refs {
			if r.node().refs != count {
				wrong++
			}
		}
		if used == want && wrong == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are in use, and the trees have %d; %d nodes miscount their references", used, want, wrong)
		}
	}
}

type version struct {
	tree Tree
	m    model
}

// successor makes a version from others, in any of the ways in which one can come about.
func successor(t *testing.T, rng *rand.Rand, from, other version) version {
	switch rng.IntN(8) {
	case 0:
		got, _, _ := transfer(t, from.tree, other.tree)
		return version{got, from.m}
	case 1:
		data := stored(t, other.tree, from.tree)
		bad := bytes.Clone(data)
		bad[rng.IntN(len(bad))]++
		_, _ = Read(bytes.NewReader(bad), other.tree.Root(), from.tree.Root())
		got, err := Read(bytes.NewReader(data), other.tree.Root(), from.tree.Root())
		if err != nil {
			t.Error(err)
		}
		return version{got, from.m}
	case 2: // A batch and a transfer are given up half way.
		b := from.tree.Edit()
		b.EditGroups(someGroups(rng, 200, 200), 3)
		b.Put(randomKey(rng), nil)
		a := NewAssembler(other.tree.Root(), from.tree)
		if w := a.Next(); w != nil {
			piece, _ := other.tree.Piece(w.Request())
			_, _ = a.Add(w, piece[:len(piece)/2]), a.Add(w, piece)
		}
		return from
	case 3:
		b, groups := from.tree.Edit(), someGroups(rng, 200, 200)
		if rng.IntN(2) == 0 {
			b.HashLast()
		}
		b.EditGroups(groups, 3)
		b.EditGroups(groups, 1)
		next := version{b.Commit(), model{}}
		for key, value := range next.tree.Scan(Range{}) {
			next.m[string(key)] = string(value)
		}
		return next
	}
	tree, m := mutate(rng, from.tree, from.m, rng.IntN(300))
	return version{tree, m}
}

func TestForksAndReadersKeepTheirVersionsAndAllElseIsFreed(t *testing.T) {
	kept := make([]version, 12)
	var (
		mu      sync.Mutex
		editors sync.WaitGroup
	)
	for seed := range uint64(4) {
		editors.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			for range 150 {
				mu.Lock()
				from, other := kept[rng.IntN(len(kept))], kept[rng.IntN(len(kept))]
				mu.Unlock()
				next := successor(t, rng, from, other)
				mu.Lock()
				kept[rng.IntN(len(kept))] = next
				mu.Unlock()
				runtime.GC()
				checkEqual(t, other.tree, other.m)
			}
		})
	}
	editors.Wait()
	var trees []Tree
	for _, v := range kept {
		checkEqual(t, v.tree, v.m)
		trees = append(trees, v.tree)
	}
	awaitUsage(t, trees...)
	clear(kept)
	clear(trees)
	awaitUsage(t)
}

// Each reader holds the only copy of its Tree, and has no use for it after the call.
func TestVersionOutlivesAReadThatIsItsLastUse(t *testing.T) {
	m := model{}
	fresh := func() (tree Tree) {
		tree, m = mutate(rand.New(rand.NewPCG(5, 0)), Tree{}, nil, 200)
		return tree
	}
	collect := func() {
		runtime.GC()
		time.Sleep(100 * time.Microsecond)
	}
	var entries []Entry
	for key, value := range fresh().Scan(Range{}) {
		entries = append(entries, Entry{key, value})
		collect()
	}
	for c := range Diff(Tree{}, fresh(), Range{}) {
		entries = append(entries, Entry{c.Key, c.New})
		collect()
	}
	value, _ := fresh().Get(entries[0].Key)
	entries = append(entries, Entry{entries[0].Key, value})
	awaitUsage(t)
	if len(m) < 20 || len(entries) != 2*len(m)+1 || slices.ContainsFunc(entries, func(e Entry) bool { return m[string(e.Key)] != string(e.Value) }) {
		t.Errorf("the %d entries that were read from a tree of %d are not its own", len(entries), len(m))
	}
}

func TestReadingAFreedNodePanics(t *testing.T) {
	stale := Tree{root: networkTree(2).root}
	awaitUsage(t)
	defer func() {
		if recover() == nil {
			t.Error("a freed tree gave an answer")
		}
	}()
	stale.Get(streamKey(0))
}
