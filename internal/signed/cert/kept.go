package cert

import "math"

// LastKept returns the highest version of an epoch that every later recovery has kept.
func (l *Lineage) LastKept(epoch uint64) uint64 {
	last := uint64(math.MaxUint64)
	for i := range l.epochs {
		if e := &l.epochs[i]; e.roster.Epoch > epoch && e.change.GetRecovery() != nil {
			last = min(last, e.inherited())
		}
	}
	return last
}

// GivenUp reports whether a block came after the version that its epoch was recovered from. It is then
// no part of the cluster's history, and a later epoch has another block of its number.
func (l *Lineage) GivenUp(h Header) bool { return h.Version() > l.LastKept(h.Epoch) }
