package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestDamageBeforeABackupCostsARecoveryNothingAndIsNamedWithoutOne(t *testing.T) {
	s, whole := newStory(), memfs.New()
	a, _, err := Open(whole, dir, s.Lineage, DefaultStretch)
	for _, step := range s.steps {
		must.Pass(t, errors.Join(err, a.Append(step), a.Flush()))
	}
	for _, f := range must.Get(a.files()) {
		for _, offset := range []int{prefaceSize, prefaceSize + headerSize + 100} {
			disk := whole.Clone()
			disk.Flip(a.path(f), offset)
			must.Pass(t, vfs.RemoveIfThere(disk, a.path(f)+paritySuffix))
			if alone := must.Get(Newest(disk, dir, s.Lineage)); alone.Beyond != last || !slices.Equal(alone.Damaged, []string{f.name()}) {
				t.Errorf("byte %d of %s: it names %v, and version %d", offset, f.name(), alone.Damaged, alone.Beyond)
			}
			forged := s.heads[8]
			forged.View = s.heads[2].View
			if got := must.Get(Newest(disk, dir, s.Lineage, forged, s.heads[2])); got.Header != s.Head.Header || got.View.Root() != got.Header.Root || got.Beyond != 0 {
				t.Errorf("byte %d of %s: from a backup it reaches version %d", offset, f.name(), got.Header.Version())
			}
		}
	}
}
