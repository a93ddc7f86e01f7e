package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/lab/kit/memfs"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func flipMiddle(content []byte) []byte {
	content[len(content)/2] ^= 1
	return content
}

func alter(t *testing.T, disk vfs.FS, path string, change func([]byte) []byte) {
	must.Pass(t, vfs.WriteBytes(disk, path, change(must.Get(vfs.ReadFile(disk, path)))))
}

// pruned returns a closed archive whose files before its second view have been deleted, and that view.
func (s story) pruned(t *testing.T) (*memfs.FS, file, string) {
	disk := memfs.New()
	a, _, _, err := s.resume(disk, dir)
	must.Pass(t, errors.Join(err, a.Close()))
	oldest := slices.DeleteFunc(must.Get(a.files()), func(f file) bool { return f.kind != viewKind })[1]
	for _, name := range must.Get(disk.List(dir)) {
		if name < oldest.name() {
			must.Pass(t, disk.Remove(dir+"/"+name))
		}
	}
	return disk, oldest, a.path(oldest)
}

func (s story) mustHoldFrom(t *testing.T, disk vfs.FS, oldest file) {
	t.Helper()
	if missing := s.lacking(t, unopened(disk, dir)); len(missing) != int(oldest.version)-1 {
		t.Errorf("it begins at version %d, and lacks %v", oldest.version, missing)
	}
}

func TestALoneArchiveOutlivesDamageToItsOldestView(t *testing.T) {
	s := newStory()
	for name, damage := range map[string]func([]byte) []byte{
		"a flipped bit": flipMiddle,
		"zeros":         func(b []byte) []byte { return make([]byte, len(b)) },
		"a cut":         func(b []byte) []byte { return b[:100] },
	} {
		t.Run(name, func(t *testing.T) {
			disk, oldest, path := s.pruned(t)
			sound := must.Get(vfs.ReadFile(disk, path))
			alter(t, disk, path, damage)
			s.mustHoldFrom(t, disk, oldest)
			if must.Pass(t, unopened(disk, dir).scrub(t.Context(), oldest)); !bytes.Equal(must.Get(vfs.ReadFile(disk, path)), sound) {
				t.Error("the scrub left the damage")
			}
		})
	}
}

func TestTheScrubRenewsParityThatIsDamagedOrWasNeverWritten(t *testing.T) {
	s := newStory()
	for _, earlierRelease := range []bool{false, true} {
		disk, oldest, path := s.pruned(t)
		if alter(t, disk, path+paritySuffix, flipMiddle); earlierRelease {
			must.Pass(t, disk.Remove(path+paritySuffix))
		}
		must.Pass(t, unopened(disk, dir).scrub(t.Context(), oldest))
		alter(t, disk, path, func([]byte) []byte { return nil })
		s.mustHoldFrom(t, disk, oldest)
	}
}

func TestDamageToAViewAndItsParityIsNeverAWrongAnswer(t *testing.T) {
	s := newStory()
	whole, oldest, path := s.pruned(t)
	alter(t, whole, path, flipMiddle)
	size, lost := len(must.Get(vfs.ReadFile(whole, path+paritySuffix))), 0
	for offset := 0; offset < size; offset += 1 + offset/4 {
		disk := whole.Clone()
		disk.Flip(path+paritySuffix, offset)
		if a := unopened(disk, dir); slices.Contains(s.lacking(t, a), oldest.version+1) {
			if lost++; !slices.Equal(must.Get(a.Gaps(s.Lineage)).Views, []uint64{oldest.version}) {
				t.Fatalf("with byte %d of the parity damaged, it does not ask for the view", offset)
			}
		}
	}
	if lost == 0 {
		t.Error("the damage never mattered")
	}
}

// failing is a file of which one sector cannot be read.
type failing struct {
	vfs.File
	at int64
}

func (f failing) ReadAt(b []byte, offset int64) (int, error) {
	if offset < f.at+sector && offset+int64(len(b)) > f.at {
		n, _ := f.File.ReadAt(b[:max(0, f.at-offset)], offset)
		return n, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestParityRestoresASixteenthOfALargeFile(t *testing.T) {
	const size = 20<<20 + 1234
	sound, disk := make([]byte, size), memfs.New()
	must.Get(rand.NewChaCha8([32]byte{}).Read(sound))
	open := func(content []byte) vfs.File {
		must.Pass(t, vfs.WriteBytes(disk, "/view", content))
		return must.Get(disk.Open("/view"))
	}
	stored := must.Get(parityOf(open(sound))).bytes()
	if len(stored) > size/15 {
		t.Errorf("the parity has %d bytes", len(stored))
	}
	const most = size/parityShare - 2*sector
	for name, damaged := range map[string]func() vfs.File{
		"a stretch":            func() vfs.File { return open(slices.Concat(sound[:777], make([]byte, most), sound[777+most:])) },
		"a cut":                func() vfs.File { return open(sound[:size-most]) },
		"an unreadable sector": func() vfs.File { return zeroingFile{failing{open(flipMiddle(slices.Clone(sound))), 5 * sector}} },
	} {
		if p, ok := parseParity(slices.Clone(stored)); !ok || !bytes.Equal(must.Get(p.restore(damaged())), sound) {
			t.Errorf("%s was not restored", name)
		}
	}
}

func TestARivalsViewIsSetAsideThoughOnlyItsParityTellsItsEpoch(t *testing.T) {
	disk, _, path := newStory().pruned(t)
	disk.Flip(path, 0)
	must.Pass(t, SetAside(disk, dir, func(uint64) bool { return true }))
	if _, _, err := unopened(disk, dir).readView(path); err == nil {
		t.Error("the view can still be read")
	}
}

func FuzzParity(f *testing.F) {
	disk := memfs.New()
	content := bytes.Repeat([]byte("view"), 1100)
	must.Pass(f, vfs.WriteBytes(disk, "/view", content))
	f.Add(must.Get(parityOf(must.Get(disk.Open("/view")))).bytes(), content[:sector])
	f.Fuzz(func(t *testing.T, raw, damaged []byte) {
		if p, ok := parseParity(slices.Clone(raw)); ok && (!bytes.Equal(p.bytes(), raw) || int64(len(must.Get(p.restore(bytes.NewReader(damaged))))) != p.size) {
			t.Error("the parity was misread")
		}
	})
}
