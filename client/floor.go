package client

import "sync/atomic"

// floor is the newest version that the client has given its caller, by a read, a watch or a copy. No read may be of an older
// one, unless it names that or a controller. Whatever is older is tagged stale.
type floor struct{ atomic.Uint64 }

// raise notes a version that the caller is about to see.
func (f *floor) raise(version uint64) {
	for old := f.Load(); old < version && !f.CompareAndSwap(old, version); {
		old = f.Load()
	}
}
