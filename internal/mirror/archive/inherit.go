package archive

import (
	"cmp"
	"slices"

	"github.com/cairn-sdn/cairn/internal/query/backfill"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Inherit makes a gap of the blocks between a place and the oldest view, which would otherwise pass for pruned. Its record
// is an empty file of loose blocks with the number 0, so pruning ends it. It fails with ErrMissing until there is a view.
func (a *Archive) Inherit(after durable.Place) error {
	files, err := a.flushed()
	first := slices.IndexFunc(files, func(f file) bool { return f.kind == viewKind })
	if err != nil || first < 0 {
		return cmp.Or(err, ErrMissing)
	}
	if files[first].version <= after.Height {
		return nil
	}
	start := file{kind: looseKind, epoch: after.Epoch, version: after.Height, part: 1}
	return a.explain(vfs.WriteBytes(a.disk, a.path(start), preface()))
}

func (f file) isInherited() bool { return f.number == 0 }

// inherited returns the blocks that Inherit asked for. No view comes before them, so they can only be kept loose.
func inherited(files []file, l *cert.Lineage, oldestView uint64) backfill.Spans {
	if oldestView == newest || !files[0].isInherited() {
		return nil
	}
	spans := backfill.Extents(l)
	after := min(files[0].version, l.LastKept(files[0].epoch))
	for i, s := range spans {
		spans[i].After, spans[i].Last = max(s.After, after), min(s.Last, oldestView)
	}
	return backfill.Union(spans...)
}
