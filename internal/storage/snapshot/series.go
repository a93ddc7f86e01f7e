package snapshot

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/merkle"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
)

// A start reads all of the view's file. So the view is written whole again once the file holds this many trees, or is too long.
const maxLayers = 64

// longestFile is 1.3 to 1.8 times the view. All controllers have the same changes, so with one limit they would
// all write their views at once, and leave no quorum with quiet disks.
func longestFile(view int64, of ident.Member) int64 {
	tenths := [...]int64{17, 15, 18, 13, 16, 14}
	return view * tenths[int(of)%len(tenths)] / 10
}

// sides end the names of the two files that hold the view in turn.
const sides = "ab"

// Series saves one snapshot after another under one path. Each adds to the view's file only the pages
// that changed since the one before. Its methods are for one goroutine at a time.
//
// Nothing that the saved snapshot refers to is written over, and one rename replaces it with the next.
type Series struct {
	disk vfs.FS
	path string
	// saved is zero if no snapshot of format 2 has been loaded or saved.
	saved layers
	// inDoubt is set by a Save that failed, after which either snapshot may be the one on the disk.
	inDoubt bool
}

// layers is what one of the view's files holds.
type layers struct {
	side  byte
	roots []merkle.Hash
	last  merkle.Tree
	end   int64
}

// NewSeries starts a series. If the path may hold a snapshot of an earlier one, Load must come first.
func NewSeries(disk vfs.FS, path string) *Series { return &Series{disk: disk, path: path} }

func (s *Series) viewPath(side byte) string { return s.path + "." + string(side) }

// Load reads the snapshot at the path, of either format, as Read does. It tells early where the log
// carries on, before it reads the view. It is for a controller's or mirror's own folder, since it also
// believes the saved links, which no root covers.
func (s *Series) Load(early func(wal.Segment)) (Snapshot, error) {
	snap, err := s.load(early)
	if err == nil {
		snap.Head.View.RestoreLinks(snap.links)
	}
	snap.links = nil
	return snap, err
}

func (s *Series) load(early func(wal.Segment)) (Snapshot, error) {
	f, err := s.disk.Open(s.path)
	if err != nil {
		return Snapshot{}, err
	}
	defer f.Close()
	snap, err := read(bufio.NewReader(io.NewSectionReader(f, 0, math.MaxInt64)), s, early, trusting{})
	if err != nil {
		err = fmt.Errorf("%s: %w", s.path, err)
	}
	return snap, err
}

// readView reads what follows a manifest of format 2, and then the view's file.
func (s *Series) readView(r io.Reader, root merkle.Hash) (merkle.Tree, error) {
	preface, err := readChecked(r, 2)
	if err != nil {
		return merkle.Tree{}, err
	}
	earlier, err := readChecked(r, int64(preface[1])*int64(len(root)))
	if err != nil {
		return merkle.Tree{}, err
	}
	l := layers{side: preface[0]}
	if l.side != sides[0] && l.side != sides[1] {
		return merkle.Tree{}, fmt.Errorf("%w: it names no file of the view", ErrDamaged)
	}
	for hash := range slices.Chunk(earlier, len(root)) {
		l.roots = append(l.roots, merkle.Hash(hash))
	}
	l.roots = append(l.roots, root)
	path := s.viewPath(l.side)
	f, err := s.disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %s is missing", ErrDamaged, path)
	}
	if err != nil {
		return merkle.Tree{}, err
	}
	defer f.Close()
	content := io.NewSectionReader(f, 0, math.MaxInt64)
	if l.last, err = merkle.Read(content, l.roots...); err != nil {
		return merkle.Tree{}, fmt.Errorf("%s: %w", path, err)
	}
	l.end, err = content.Seek(0, io.SeekCurrent)
	s.saved = l
	return l.last, err
}

// Save durably replaces the snapshot at the path.
func (s *Series) Save(snap *Snapshot) error {
	if s.inDoubt {
		return errors.New("an earlier snapshot was not saved")
	}
	tree, l := snap.Head.View.Tree(), s.saved
	if len(l.roots) == 0 || len(l.roots) >= maxLayers || l.end > longestFile(tree.Size(), snap.Member) {
		if l = (layers{side: sides[0]}); s.saved.side == l.side {
			l.side = sides[1]
		}
	}
	var written int64
	if err := snap.pace().WriteFrom(s.disk, s.viewPath(l.side), l.end, func(w io.Writer) (err error) {
		written, err = tree.WriteChanges(w, l.last)
		return err
	}); err != nil {
		return err
	}
	var earlier []byte
	for _, root := range l.roots {
		earlier = append(earlier, root[:]...)
	}
	where := slices.Concat(withChecksum([]byte{l.side, byte(len(l.roots))}), withChecksum(earlier))
	s.saved = layers{l.side, append(l.roots, tree.Root()), tree, l.end + written}
	err := vfs.RewriteFile(s.disk, s.path, func(w io.Writer) error {
		if err := snap.writeManifest(w, formatSeries, snap.Head.View.SaveLinks()); err != nil {
			return err
		}
		_, err := w.Write(where)
		return err
	})
	s.inDoubt = err != nil
	return err
}

// RemoveSpares deletes the files that only a later Save would use. The snapshot's name must be durable.
func (s *Series) RemoveSpares() error {
	err := vfs.RemoveSpare(s.disk, s.path)
	for _, side := range []byte(sides) {
		if side != s.saved.side && !s.inDoubt {
			err = errors.Join(err, vfs.RemoveIfThere(s.disk, s.viewPath(side)))
		}
	}
	return err
}
