package intake

import "github.com/cairn-sdn/cairn/internal/evidence"

// entries yields the block's entries.
func (c *Content) entries(yield func(*evidence.Entry) bool) {
	for _, it := range c.Items {
		if !yield(it.Entry) {
			return
		}
	}
}
