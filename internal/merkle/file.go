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

	"github.com/cairn-sdn/cairn/internal/cores"
)

// streamFormat starts a stored tree. Pieces follow, each after its length as
// four little-endian bytes, and then a length of zero.
const streamFormat = 1

// WriteTo writes t as its pieces, in writes of up to MaxPiece bytes.
func (t Tree) WriteTo(w io.Writer) (written int64, err error) {
	buf := []byte{streamFormat}
	flush := func() error {
		n, err := w.Write(buf)
		written, buf = written+int64(n), buf[:0]
		return err
	}
	var queue, scratch []*node
	if t.root != 0 {
		defer t.pin.keep()
		queue = append(queue, t.root.node())
	}
	for ; len(queue) > 0; queue = queue[1:] {
		scratch = warmPiece(queue[0], scratch)
		start, open := len(buf), pieceOpener(queue[0], nil)
		buf = appendPartial(append(buf, 0, 0, 0, 0), queue[0], func(parent *node, side int) bool {
			shown := open(parent, side)
			if !shown {
				queue = append(queue, parent.child[side].node())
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

// Read loads what WriteTo wrote, on all cores, and checks every byte against
// root. It reads nothing from r past the tree's end.
func Read(r io.Reader, root Hash) (Tree, error) {
	pieces, err := readPieces(r)
	w := takeWorkshop()
	defer w.leave()
	defer func() { w.release(slices.Collect(maps.Values(pieces))...) }()
	if err != nil {
		return Tree{}, err
	}
	t := pinned(pieces[root])
	defer t.pin.keep()
	delete(pieces, root)
	if root != (Hash{}) && (t.root == 0 || !w.link(t.root.node(), pieces)) {
		return Tree{}, invalid("the stored tree lacks a piece of this root")
	}
	if len(pieces) > 0 {
		return Tree{}, invalid("the stored tree has a piece of another root")
	}
	return t, nil
}

// readPieces decodes the pieces of a stream and returns them by hash.
func readPieces(r io.Reader) (map[Hash]ref, error) {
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
			w := takeWorkshop()
			defer w.leave()
			piece, err := w.decodePartial(buf)
			buffers <- buf
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				w.release(pieces[piece.node().hash])
				pieces[piece.node().hash] = piece
			}
			return err
		})
	}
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
