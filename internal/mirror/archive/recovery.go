package archive

import "github.com/cairn-sdn/cairn/internal/signed/cert"

// lastKept returns the highest version in the log that still counts. No log spans a recovery, so any
// of its blocks will tell.
func (r logReader) lastKept(l *cert.Lineage) (uint64, error) {
	if l.LastKept(0) == newest {
		return newest, nil
	}
	for _, f := range r.frames {
		if c, err := r.content(f); len(c.blocks) > 0 {
			return l.LastKept(c.blocks[0].header.Epoch), nil
		} else if err := unlessDamaged(err); err != nil {
			return 0, err
		}
	}
	return 0, nil
}
