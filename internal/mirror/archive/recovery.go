package archive

import (
	"context"
	"errors"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
)

// At returns the view after a block. It is nil if the archive does not lead to that very block.
func (a *Archive) At(h cert.Header) (durable.Head, error) {
	files, err := a.flushed()
	if err != nil {
		return durable.Head{}, err
	}
	a.past.forget() // Their numbers are about to be used again.
	head, err := a.headAt(context.Background(), files, h.Version())
	if errors.Is(err, ErrMissing) || err == nil && markOf(head) != (mark{h.Version(), h.Root}) {
		return durable.Head{}, nil
	}
	return head, err
}

// onlyRecovers reports whether a version is that of a recovery which did nothing but change the roster.
// It has no block, and so nothing to search.
func onlyRecovers(l *cert.Lineage, version uint64) bool {
	for epoch := l.Roster().Epoch - 1; l.At(epoch) != nil; epoch-- {
		if last, named := l.RecoveredFrom(epoch); named && last.Version()+1 == version && !l.GivenUp(last) {
			return true
		}
	}
	return false
}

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
