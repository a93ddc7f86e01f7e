package merkle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	if t.root != nil {
		queue = append(queue, t.root)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		scratch = warmPiece(queue[0], scratch)
		start, open := len(buf), pieceOpener(queue[0], nil)
		buf = appendPartial(append(buf, 0, 0, 0, 0), queue[0], func(parent *node, side int) bool {
			shown := open(parent, side)
			if !shown {
				queue = append(queue, parent.child[side])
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
	if err != nil {
		return Tree{}, err
	}
	var t Tree
	if root != (Hash{}) {
		if t.root = link(root, pieces); t.root == nil {
			return Tree{}, invalid("the stored tree lacks a piece of this root")
		}
	}
	if len(pieces) > 0 {
		return Tree{}, invalid("the stored tree has a piece of another root")
	}
	return t, nil
}

// readPieces decodes the pieces of a stream and returns them by hash.
func readPieces(r io.Reader) (map[Hash]*node, error) {
	var format uint8
	if err := binary.Read(r, binary.LittleEndian, &format); err != nil {
		return nil, fmt.Errorf("read stored tree: %w", err)
	}
	if format != streamFormat {
		return nil, invalid(fmt.Sprintf("the stored tree has format %d, and this release reads %d", format, streamFormat))
	}
	var (
		mu     sync.Mutex
		pieces = map[Hash]*node{}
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
			n, err := decodePartial(buf)
			buffers <- buf
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				pieces[n.hash] = n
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

// link takes the piece of that hash out of pieces, and fills its stubs in the same way.
func link(hash Hash, pieces map[Hash]*node) *node {
	n := pieces[hash]
	delete(pieces, hash)
	if n == nil || !fill(n, pieces) {
		return nil
	}
	return n
}

func fill(n *node, pieces map[Hash]*node) bool {
	if n.count > 0 {
		return true
	}
	for side, c := range n.child {
		if c.kind == kindStub {
			if n.child[side] = link(c.hash, pieces); n.child[side] == nil {
				return false
			}
		} else if !fill(c, pieces) {
			return false
		}
	}
	n.total()
	return true
}
