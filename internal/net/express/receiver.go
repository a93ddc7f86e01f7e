package express

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// maxHeld bounds the pieces that wait behind a hole. One that is dropped leaves a hole too.
const maxHeld = 2 * window / maxPiece

type piece struct {
	position uint64
	bytes    []byte
}

func (p piece) end() uint64 { return p.position + uint64(len(p.bytes)) }

// receiver puts the bytes in order.
type receiver struct {
	// taken is the position of the next frame, and ready has the bytes from there to the first hole.
	taken uint64
	ready bytes.Buffer
	// held has the pieces after that hole, by position.
	held []piece
}

func (r *receiver) hole() uint64 { return r.taken + uint64(r.ready.Len()) } //nolint:gosec // A length is not negative.

// add takes a datagram's bytes, unless they are past the window.
func (r *receiver) add(position uint64, b []byte) {
	switch p := (piece{position, b}); {
	case len(b) == 0 || position > r.taken+window-uint64(len(b)):
	case position <= r.hole():
		r.join(p)
		r.joinHeld()
	case len(r.held) < maxHeld:
		i, _ := slices.BinarySearchFunc(r.held, position, func(p piece, position uint64) int { return cmp.Compare(p.position, position) })
		r.held = slices.Insert(r.held, i, piece{position, bytes.Clone(b)})
	}
}

func (r *receiver) join(p piece) {
	if hole := r.hole(); p.end() > hole {
		r.ready.Write(p.bytes[hole-p.position:])
	}
}

func (r *receiver) joinHeld() {
	n := 0
	for ; n < len(r.held) && r.held[n].position <= r.hole(); n++ {
		r.join(r.held[n])
	}
	r.held = slices.Delete(r.held, 0, n)
}

// missed returns where the last hole ends, or 0.
func (r *receiver) missed() (position uint64) {
	reach := r.hole()
	for _, p := range r.held {
		if p.position > reach {
			position = p.position
		}
		reach = max(reach, p.end())
	}
	return position
}

func (r *receiver) next() (payload []byte, ok bool, err error) {
	if r.ready.Len() < transport.FrameHeaderSize {
		return nil, false, nil
	}
	length := binary.BigEndian.Uint32(r.ready.Bytes())
	if length > MaxFrame-transport.FrameHeaderSize {
		return nil, false, fmt.Errorf("%w: %d bytes, by datagrams", transport.ErrFrameSize, length)
	}
	size := transport.FrameHeaderSize + int(length)
	if r.ready.Len() < size {
		return nil, false, nil
	}
	r.taken += uint64(size)
	return r.ready.Next(size)[transport.FrameHeaderSize:], true, nil
}

// carried moves past a frame of the connection's. Any before it that have not come were dropped by their sender.
func (r *receiver) carried(position uint64, size int) bool {
	if position < r.taken || position > math.MaxInt64 {
		return false
	}
	end := position + uint64(size)                  //nolint:gosec // A size is not negative.
	r.ready.Next(int(min(end, r.hole()) - r.taken)) //nolint:gosec // It is at most the buffer's length.
	r.taken = end
	r.joinHeld()
	return true
}
