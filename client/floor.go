package client

import "sync/atomic"

// floor is the newest version that the client has given its caller, by a read, a watch or a copy. No read may be of an older
// one, unless it names that or a controller. Whatever is older is tagged stale.
type floor struct {
	atomic.Uint64
	// doubted is the newest version that was first given by a stale read. A quorum may not have it on disk.
	doubted atomic.Uint64
}

// raise notes a version that the caller is about to see.
func (f *floor) raise(version uint64) { raise(&f.Uint64, version) }

// doubt comes before raise, if the read is stale.
func (f *floor) doubt(version uint64) {
	if version > f.Load() {
		raise(&f.doubted, version)
	}
}

// inDoubt reports whether a floor needs a poll's word before it may pass for fresh.
func (f *floor) inDoubt(version uint64) bool { return version <= f.doubted.Load() }

func raise(f *atomic.Uint64, version uint64) {
	for old := f.Load(); old < version && !f.CompareAndSwap(old, version); {
		old = f.Load()
	}
}
