package comb

import (
	"encoding/binary"
	"math/bits"
)

const blockSize = 128

// padding has a set bit, zeros up to the end of a block, and in their last 16 bytes the length.
var padding = [blockSize + 16]byte{0x80}

var initialHash = func() (state [8]vector) {
	for i, w := range [...]uint64{
		0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
		0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
	} {
		state[i] = vector{w, w, w, w, w, w, w, w}
	}
	return state
}()

// hasher computes SHA-512 of a text for each lane: all at once with AVX-512, and otherwise one by one.
type hasher struct {
	state [8]vector
	texts [maxLanes][]byte
	// challenges are the hashes, modulo L.
	challenges [maxLanes]uint256
}

// set gives a lane the text of a claim's challenge.
func (h *hasher) set(lane int, c *Claim) {
	h.texts[lane] = append(append(append(h.texts[lane][:0], c.Signature[:32]...), c.Key.encoded[:]...), c.Message...)
}

func padded(text []byte) []byte {
	size := len(text)
	text = append(text, padding[:1+16+(-size-1-16)&(blockSize-1)]...)
	binary.BigEndian.PutUint64(text[len(text)-8:], 8*uint64(size))
	return text
}

// run hashes the texts of the first n lanes.
func (h *hasher) run(n int) {
	if !hasIFMA {
		for lane, text := range h.texts[:n] {
			h.challenges[lane] = hashToScalar(text)
		}
		return
	}
	for lane, text := range h.texts[:n] {
		h.texts[lane] = padded(text)
	}
	h.runLanes(n)
	for lane := range n {
		var sum uint512
		for i := range sum {
			sum[i] = bits.ReverseBytes64(h.state[i][lane])
		}
		h.challenges[lane] = sum.modOrder()
	}
}

func (h *hasher) runLanes(n int) {
	h.state = initialHash
	var blocks [maxLanes]*[blockSize]byte
	for i := range blocks {
		blocks[i] = (*[blockSize]byte)(h.texts[0])
	}
	for at := 0; ; at += blockSize {
		var active laneSet
		for i, text := range h.texts[:n] {
			if at < len(text) {
				blocks[i], active = (*[blockSize]byte)(text[at:]), active|1<<i
			}
		}
		if active == 0 {
			return
		}
		hashBlocksIFMA(&h.state, &blocks, active)
	}
}
