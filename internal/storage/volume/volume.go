// Package volume tells a folder's own volume from its bare mount point. All that is written to the latter lands on another
// disk, and is hidden when the volume returns. The folder alone cannot tell: empty, it could be a new disk, and with an old copy in it, the real one.
package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Point is a mount point.
type Point string

// Of returns the mount point under which a folder lies.
func Of(dir string) (Point, error) {
	path, err := filepath.Abs(dir)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for err == nil && Point(path).Check() != nil {
		path = filepath.Dir(path)
	}
	return Point(path), err
}

// Check fails unless something is mounted there.
func (p Point) Check() error {
	var stat unix.Statx_t
	if p == "/" || unix.Statx(unix.AT_FDCWD, string(p), 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return nil
	}
	return fmt.Errorf("no volume is mounted at %s any more", p)
}

// mount returns what is mounted there. Its Root, the origin, says which folder of its file system that is. A container has a mount
// even where its host has a bare mount point, but that is a folder of another file system. A new disk has the same origin as the old one.
func (p Point) mount() (*procfs.MountInfo, error) {
	var stat unix.Statx_t
	mounts, err := procfs.GetMounts()
	if err := cmp.Or(p.Check(), err, unix.Statx(unix.AT_FDCWD, string(p), 0, unix.STATX_MNT_ID, &stat)); err != nil {
		return nil, err
	}
	for _, m := range mounts {
		if uint64(m.MountID) == stat.Mnt_id {
			return m, nil
		}
	}
	return nil, fmt.Errorf("no mount is listed at %s", p)
}

// outermost passes over folders that are bound onto themselves. A unit's sandbox has such mounts, and the commands outside it lack them.
func (p Point) outermost() Point {
	outer, err := Of(filepath.Dir(string(p)))
	in, inErr := p.mount()
	out, outErr := outer.mount()
	if cmp.Or(err, inErr, outErr) != nil || outer == p || in.MajorMinorVer != out.MajorMinorVer ||
		in.Root != filepath.Join(out.Root, strings.TrimPrefix(in.MountPoint, out.MountPoint)) {
		return p
	}
	return outer.outermost()
}

// Note remembers a data folder's volume from one start to the next. It lies beside the trust file, which outlives the volume.
// It has three lines: the folder, the mount point and its origin.
type Note struct{ Dir, Trust string }

// Path returns the note's own.
func (n Note) Path() string { return n.Trust + ".volume" }

// Check fails unless the volume that the folder was last opened on is mounted.
func (n Note) Check() error {
	dir, err := filepath.Abs(n.Dir)
	if err != nil {
		return err
	}
	note, err := os.ReadFile(n.Path())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	noted, ours := strings.CutPrefix(string(note), dir+"\n")
	if !ours {
		return nil
	}
	point, was, _ := strings.Cut(strings.TrimSuffix(noted, "\n"), "\n")
	is, err := Point(point).mount()
	if err == nil && is.Root != was {
		err = fmt.Errorf("%s is now the folder %s of its file system, and was %s", point, is.Root, was)
	}
	if err != nil {
		return fmt.Errorf("%w: mount the volume of %s, or delete %s if the folder has left it for good", err, n.Dir, n.Path())
	}
	return nil
}

// Save notes the folder's mount point, unless the note itself lies under that.
func (n Note) Save(p Point) error {
	dir, err := filepath.Abs(n.Dir)
	own, ownErr := Of(filepath.Dir(n.Path()))
	if p = p.outermost(); cmp.Or(err, ownErr) != nil || p == own.outermost() {
		return cmp.Or(err, ownErr)
	}
	m, err := p.mount()
	if err != nil {
		return err
	}
	note := dir + "\n" + string(p) + "\n" + m.Root + "\n"
	if old, _ := os.ReadFile(n.Path()); string(old) == note {
		return nil
	}
	return vfs.WriteBytes(vfs.OS{}, n.Path(), []byte(note))
}
