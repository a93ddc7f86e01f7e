package merkle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/internal/process/cores"
)

// streamFormat starts a stored tree. Pieces follow, each after its length as
// four little-endian bytes, and then a length of zero.
const streamFormat = 1

// WriteTo writes t as its pieces, in writes of up to MaxPiece bytes.
func (t Tree) WriteTo(w io.Writer) (written int64, err error) { return t.WriteChanges(w, Tree{}) }

// WriteChanges is WriteTo for a reader that has base. A subtree that base has at the same place is written
// as a stub, for which no piece follows.
func (t Tree) WriteChanges(w io.Writer, base Tree) (written int64, err error) {
	defer t.pin.keep()
	defer base.pin.keep()
	buf := []byte{streamFormat}
	flush := func() error {
		n, err := w.Write(buf)
		written, buf = written+int64(n), buf[:0]
		return err
	}
	var queue, scratch []counterparts
	if t.root != 0 && t.Root() != base.Root() {
		queue = append(queue, counterparts{t.root, base.root})
	}
	for ; len(queue) > 0; queue = queue[1:] {
		piece := queue[0]
		scratch = warmPiece(piece, scratch)
		start, open := len(buf), pieceOpener(piece.now.node(), nil)
		buf = appendPartial(append(buf, 0, 0, 0, 0), piece.now.node(), func(parent *node, side int) bool {
			child := slot{parent, side}.counterparts(piece.before)
			if child.same() {
				return false
			}
			shown := open(parent, side)
			if !shown {
				queue = append(queue, child)
			}
			return shown
		})
		binary.LittleEndian.PutUint32(buf[start:], uint32(len(buf)-start-4))
		if err := flush(); err != nil {
			return written, err
		}
	}
	buf = append(buf, 0, 0, 0, 0)
	err = flush()
	return written, err
}

// Read loads a tree on all cores, and checks every byte against the roots. r holds what WriteTo wrote for
// the first root, and then what WriteChanges wrote for each other on the one before. Read returns the tree
// of the last, and reads nothing from r past its end.
func Read(r io.Reader, roots ...Hash) (Tree, error) {
	w := takeWorkshop()
	defer w.leave()
	var base ref
	for _, root := range roots {
		next, err := w.readChanges(r, root, base)
		if w.release(base); err != nil {
			return Tree{}, err
		}
		base = next
	}
	return pinned(base), nil
}

// readChanges reads one stream. The caller owns a reference to the result.
func (w *workshop) readChanges(r io.Reader, root Hash, base ref) (ref, error) {
	pieces, err := readPieces(r, base)
	defer func() { w.release(slices.Collect(maps.Values(pieces))...) }()
	if err != nil {
		return 0, err
	}
	top := pieces[root]
	if delete(pieces, root); top == 0 && base != 0 && base.node().hash == root {
		top = base.retain()
	}
	switch {
	case root != (Hash{}) && (top == 0 || !w.link(top.node(), pieces)):
		err = invalid("the stored tree lacks a piece of this root")
	case len(pieces) > 0:
		err = invalid("the stored tree has a piece of another root")
	default:
		return top, nil
	}
	w.release(top)
	return 0, err
}

// readPieces decodes the pieces of a stream, fills in what they share with base, and returns them by hash.
func readPieces(r io.Reader, base ref) (map[Hash]ref, error) {
	var format uint8
	if err := binary.Read(r, binary.LittleEndian, &format); err != nil {
		return nil, fmt.Errorf("read stored tree: %w", err)
	}
	if format != streamFormat {
		return nil, invalid(fmt.Sprintf("the stored tree has format %d, and this release reads %d", format, streamFormat))
	}
	var (
		mu     sync.Mutex
		pieces = map[Hash]ref{}
		group  errgroup.Group
	)
	buffers := make(chan []byte, cores.Count()+1)
	for range cap(buffers) {
		buffers <- nil
	}
	for {
		buf, err := readPiece(r, <-buffers)
		if err != nil || len(buf) == 0 {
			return pieces, errors.Join(group.Wait(), err)
		}
		group.Go(func() error {
			defer func() { buffers <- buf }()
			w := takeWorkshop()
			defer w.leave()
			piece, err := w.decodePartial(buf)
			if err != nil {
				return err
			}
			if base != 0 {
				w.inherit(piece.node(), base)
			}
			mu.Lock()
			defer mu.Unlock()
			w.release(pieces[piece.node().hash])
			pieces[piece.node().hash] = piece
			return nil
		})
	}
}

// inherit fills each stub below n that base has at the same place.
func (w *workshop) inherit(n *node, base ref) {
	if n.count > 0 {
		return
	}
	for side := range n.child {
		s := slot{n, side}
		switch child := s.counterparts(base); {
		case child.now.node().kind() != kindStub:
			w.inherit(child.now.node(), child.before)
		case child.same():
			w.fill(s, child.before.retain())
		}
	}
	n.total()
}

func readPiece(r io.Reader, buf []byte) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, fmt.Errorf("read stored tree: %w", err)
	}
	if size > MaxPiece {
		return nil, invalid("a stored piece is too large")
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, fmt.Errorf("read stored tree: %w", err)
	}
	return buf, nil
}

// link fills the stubs below n with pieces, which it takes out of the map. It reports whether all were there.
func (w *workshop) link(n *node, pieces map[Hash]ref) bool {
	if n.count > 0 {
		return true
	}
	for side := range n.child {
		s := slot{n, side}
		if stub := s.node(); stub.kind() == kindStub {
			piece := pieces[stub.hash]
			if piece == 0 {
				return false
			}
			delete(pieces, stub.hash)
			w.fill(s, piece)
		}
		if !w.link(s.node(), pieces) {
			return false
		}
	}
	n.total()
	return true
}
