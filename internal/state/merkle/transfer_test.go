package merkle

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

// transfer fetches all known wants at once, round after round.
func transfer(tb testing.TB, from, base Tree) (got Tree, rounds int, moved int64) {
	tb.Helper()
	a := NewAssembler(from.Root(), base)
	var traffic atomic.Int64
	for ; !tb.Failed(); rounds++ {
		if got, ok := a.Tree(); ok {
			if done, total := a.Progress(); done != from.Size() || total != done {
				tb.Errorf("progress ends at %d of %d; the tree has %d", done, total, from.Size())
			}
			return got, rounds, traffic.Load()
		}
		var wants []*Want
		for w := a.Next(); w != nil; w = a.Next() {
			wants = append(wants, w)
		}
		var wg sync.WaitGroup
		for _, w := range wants {
			wg.Go(func() {
				request := w.Request()
				piece, err := from.Piece(request)
				if err = errors.Join(err, a.Add(w, piece)); err != nil {
					tb.Error(err)
				}
				traffic.Add(int64(len(request) + len(piece)))
			})
		}
		wg.Wait()
	}
	tb.FailNow()
	return
}

// stored writes each tree as its changes from the one before.
func stored(tb testing.TB, trees ...Tree) []byte {
	tb.Helper()
	var (
		buf  bytes.Buffer
		base Tree
	)
	for _, tree := range trees {
		before := buf.Len()
		if n, err := tree.WriteChanges(&buf, base); err != nil || n != int64(buf.Len()-before) {
			tb.Fatalf("wrote %d of %d bytes: %v", n, buf.Len()-before, err)
		}
		base = tree
	}
	return buf.Bytes()
}

func TestTransferAndStoreKeepTheTree(t *testing.T) {
	eachVersion(t, 12, func(t *testing.T, rng *rand.Rand, base Tree, m model) {
		tree, m := mutate(rng, base, m, rng.IntN(60))
		for i := range rng.IntN(2) * 5 {
			b, key, value := tree.Edit(), randomKey(rng), bytes.Repeat([]byte{byte(i)}, MaxValue)
			b.Put(key, value)
			tree, m[string(key)] = b.Commit(), string(value)
		}
		fresh, _, _ := transfer(t, tree, Tree{})
		patched, _, _ := transfer(t, tree, base)
		loaded, err := Read(bytes.NewReader(stored(t, tree)), tree.Root())
		if err != nil {
			t.Fatal(err)
		}
		layered, err := Read(bytes.NewReader(stored(t, base, tree, tree, Tree{}, base, tree)), base.Root(), tree.Root(), tree.Root(), Hash{}, base.Root(), tree.Root())
		if err != nil {
			t.Fatal(err)
		}
		for _, got := range []Tree{fresh, patched, loaded, layered} {
			got, m := mutate(rng, got, m, 10)
			checkEqual(t, got, m)
		}
	})
}

func TestTransferTakesTwoRoundsAndSkipsWhatIsHeld(t *testing.T) {
	base := networkTree(400)
	_, rounds, whole := transfer(t, base, Tree{})
	tree := applyReports(rand.New(rand.NewPCG(1, 1)), base, 400, 100)
	_, patchRounds, patch := transfer(t, tree, base)
	if rounds != 2 || patchRounds != 2 || patch > whole/10 {
		t.Errorf("whole: %d bytes in %d rounds; patch: %d in %d", whole, rounds, patch, patchRounds)
	}
}

func TestStoredChangesHoldOnlyWhatChanged(t *testing.T) {
	base := networkTree(400)
	tree := applyReports(rand.New(rand.NewPCG(1, 1)), base, 400, 100)
	data, whole := stored(t, base, tree), len(stored(t, base))
	got, err := Read(bytes.NewReader(data), base.Root(), tree.Root())
	if err != nil || !bytes.Equal(stored(t, got), stored(t, tree)) || got.Len() != tree.Len() || len(data)-whole > whole/20 {
		t.Errorf("%d bytes of changes after %d give %d entries: %v", len(data)-whole, whole, got.Len(), err)
	}
}

func TestWrongPiecesAreRefused(t *testing.T) {
	tree := networkTree(100)
	a := NewAssembler(tree.Root(), Tree{})
	piece := func(from Tree, w *Want) []byte {
		p, err := from.Piece(w.Request())
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	refuse := func(what string, w *Want, bad []byte) {
		before, _ := a.Progress()
		err := a.Add(w, bad)
		if after, _ := a.Progress(); !errors.Is(err, ErrInvalid) || after != before {
			t.Fatalf("%s: %v", what, err)
		}
	}
	trickle := func(*node, int) bool { return false }

	root := a.Next()
	for bad := range damaged(piece(tree, root)) {
		refuse("damaged outline", root, bad)
	}
	refuse("trickled outline", root, appendPartial(nil, tree.root.node(), trickle))
	if err := a.Add(root, piece(tree, root)); err != nil {
		t.Fatal(err)
	}
	newer := applyReports(rand.New(rand.NewPCG(1, 1)), tree, 100, 2000)
	for w, previous := a.Next(), root; w != nil; w, previous = a.Next(), w {
		refuse("piece of another place", w, piece(tree, previous))
		refuse("piece of another version", w, piece(newer, w))
		refuse("trickled piece", w, appendPartial(nil, locate(tree.root, w.place).node(), trickle))
		if err := errors.Join(a.Add(w, piece(tree, w)), a.Add(w, piece(tree, w))); err != nil {
			t.Fatal(err)
		}
	}
	if got, ok := a.Tree(); !ok || got.Root() != tree.Root() || got.Len() != tree.Len() {
		t.Error("the right pieces do not make the tree")
	}
}

func TestDamagedStoredTreeIsRefused(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	base, m := mutate(rng, Tree{}, nil, 40)
	tree, _ := mutate(rng, base, m, 3)
	data := stored(t, base, tree)
	for bad := range damaged(data) {
		if _, err := Read(bytes.NewReader(bad), base.Root(), tree.Root()); err == nil && len(bad) <= len(data) {
			t.Fatal("a damaged tree loads")
		}
	}
	for _, root := range []Hash{{}, {1}} {
		if _, err := Read(bytes.NewReader(data), root); !errors.Is(err, ErrInvalid) {
			t.Errorf("under another root: %v", err)
		}
	}
}

func FuzzPieces(f *testing.F) {
	tree, base := networkTree(2), networkTree(1)
	request := NewAssembler(tree.Root(), base).Next().Request()
	piece, _ := tree.Piece(request)
	f.Add(request)
	f.Add(piece)
	f.Add(stored(f, tree))
	f.Fuzz(func(t *testing.T, data []byte) {
		if answer, err := tree.Piece(data); err == nil {
			w := takeWorkshop()
			defer w.leave()
			shown, err := w.decodePartial(answer)
			if w.release(shown); err != nil {
				t.Errorf("served a malformed piece: %v", err)
			}
		}
		a := NewAssembler(tree.Root(), base)
		if a.Add(a.Next(), data) == nil && !bytes.Equal(data, piece) {
			t.Error("kept a wrong piece")
		}
		if got, err := Read(bytes.NewReader(data), tree.Root()); err == nil && got.Len() != tree.Len() {
			t.Error("loaded a wrong tree")
		}
	})
}
