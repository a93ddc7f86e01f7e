package archive

import (
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// The archive has been trimmed to begin at version 8.
func TestALoneArchiveOutlivesAFlippedBitInItsOldestView(t *testing.T) {
	s, disk := newStory(), memfs.New()
	a, _, err := Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	for _, step := range s.steps[4:] {
		must.Pass(t, a.Append(step))
	}
	before := len(s.lacking(t, a))
	must.Pass(t, a.Close())
	oldest := a.path(file{number: 1, version: 8, kind: viewKind})
	content := must.Get(vfs.ReadFile(disk, oldest))
	content[len(content)/2] ^= 1
	must.Pass(t, vfs.WriteBytes(disk, oldest, content))
	a, _, err = Open(disk, dir, s.Lineage, DefaultStretch)
	must.Pass(t, err)
	known.Bug(t, "lone-archive-loses-oldest-view", "versions that can no longer be read", len(s.lacking(t, a))-before, 17)
}
