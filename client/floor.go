package client

import "sync/atomic"

// highest is a version that only rises.
type highest struct{ atomic.Uint64 }

func (h *highest) raise(version uint64) {
	for old := h.Load(); old < version && !h.CompareAndSwap(old, version); {
		old = h.Load()
	}
}

// giving notes an answer that the caller is about to see, and returns its tag.
func (c *Client) giving(a AsOf) AsOf {
	if !a.Stale {
		c.backed.raise(a.Version)
	}
	c.floor.raise(a.Version)
	return a
}
