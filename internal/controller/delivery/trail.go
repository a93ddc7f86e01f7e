package delivery

import (
	"encoding/binary"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// trailLength is how many headers a trail keeps at least. At 20 blocks a second that is seven hours.
const trailLength = 1 << 19

// trail holds short hashes of consecutive final headers, so that the one which a switch names shows a fork at once.
// Its copies share their hashes, which only the newest copy adds to.
type trail struct {
	epoch, first uint64
	hashes       []uint64
}

func shortHash(h *cert.Header) uint64 {
	hash := h.Hash()
	return binary.BigEndian.Uint64(hash[:])
}

// with returns the trail after some commits. It begins afresh after a gap.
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

func (t *trail) add(h *cert.Header) {
	if h.Epoch != t.epoch || h.Height != t.first+uint64(len(t.hashes)) {
		*t = trail{epoch: h.Epoch, first: h.Height}
	} else if len(t.hashes) > trailLength {
		t.first, t.hashes = t.first+1, t.hashes[1:]
	}
	t.hashes = append(t.hashes, shortHash(h))
}

// contradicts reports whether the trail has another header at that height.
func (t *trail) contradicts(h *cert.Header) bool {
	i := h.Height - t.first
	return h.Epoch == t.epoch && i < uint64(len(t.hashes)) && t.hashes[i] != shortHash(h)
}
