package delivery

import (
	"encoding/binary"
	"iter"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// TrailLength is how many headers a trail keeps. At 20 blocks a second that is seven hours.
const TrailLength = 1 << 19

// trail holds short hashes of an epoch's final headers, by height, so that the one which a switch names shows a fork at once.
// A header that it has missed has 0. Its copies share their hashes, which only the newest copy adds to.
type trail struct {
	epoch, first uint64
	hashes       []uint64
}

func shortHash(h *cert.Header) uint64 {
	hash := h.Hash()
	return binary.BigEndian.Uint64(hash[:])
}

// with returns the trail after some commits.
func (t trail) with(commits []replica.Commit) trail {
	for _, c := range commits {
		for _, b := range c.Blocks[:max(len(c.Blocks)-1, 0)] {
			h, _ := cert.ParseHeader(b.Header) // It is final.
			t.add(&h)
		}
		t.add(&c.Head.Header)
	}
	return t
}

// add takes a header that is later than all before.
func (t *trail) add(h *cert.Header) {
	missed := h.Height - t.first - uint64(len(t.hashes))
	if h.Epoch != t.epoch || missed > TrailLength {
		*t, missed = trail{epoch: h.Epoch, first: h.Height}, 0
	}
	t.hashes = append(append(t.hashes, make([]uint64, missed)...), shortHash(h))
	if over := len(t.hashes) - TrailLength; over > 0 {
		t.first, t.hashes = t.first+uint64(over), t.hashes[over:]
	}
}

// holds reports whether the trail has that header.
func (t *trail) holds(h *cert.Header) bool {
	i := h.Height - t.first
	return h.Epoch == t.epoch && i < uint64(len(t.hashes)) && t.hashes[i] == shortHash(h)
}

// contradicts reports whether the trail has another header at that height.
func (t *trail) contradicts(h *cert.Header) bool {
	i := h.Height - t.first
	return h.Epoch == t.epoch && i < uint64(len(t.hashes)) && t.hashes[i] != 0 && t.hashes[i] != shortHash(h)
}

// Remember takes the final headers from before the controller's start, in order. They count once the last has come.
func (c *Core) Remember(headers iter.Seq[cert.Header]) {
	var earlier trail
	for h := range headers {
		earlier.add(&h)
	}
	c.earlier.Store(&earlier)
}
