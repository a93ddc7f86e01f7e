package archive

import "github.com/cairn-sdn/cairn/internal/signed/cert"

// GivenUp reports whether a block came after the version that its epoch was recovered from. It is then
// no part of the cluster's history, and a later epoch has another block of its number.
func GivenUp(l *cert.Lineage, h cert.Header) bool { return h.Version() > lastKept(l, h.Epoch) }

// lastKept returns the highest version of an epoch that every later recovery has kept.
func lastKept(l *cert.Lineage, epoch uint64) uint64 {
	last := uint64(newest)
	for _, change := range l.Since(epoch) {
		if recovery := change.GetRecovery(); recovery != nil {
			last = min(last, max(recovery.Version, 1)-1)
		}
	}
	return last
}

// lastKept returns the highest version in the log that still counts. No log spans a recovery, so any
// of its blocks will tell.
func (r logReader) lastKept(l *cert.Lineage) (uint64, error) {
	if lastKept(l, 0) == newest {
		return newest, nil
	}
	for _, f := range r.frames {
		if c, err := r.content(f); len(c.blocks) > 0 {
			return lastKept(l, c.blocks[0].header.Epoch), nil
		} else if err := unlessDamaged(err); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
