package census

import (
	"sync"
	"time"
)

// pastKept is how long the index of older versions outlasts its use.
const pastKept = time.Minute

// Past lends a Census of versions that are far from the newest. It has an index of its own, so that the one which the metrics
// and most readers wait for need not undo all that happened since. The zero Past is ready for use.
type Past struct {
	mu     sync.Mutex
	census *Census
	expiry *time.Timer
}

// Census returns the Census, and keeps it for a while.
func (p *Past) Census() *Census {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.census != nil {
		p.expiry.Reset(pastKept)
		return p.census
	}
	p.census = New()
	p.expiry = time.AfterFunc(pastKept, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.census = nil
	})
	return p.census
}
