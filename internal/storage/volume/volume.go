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

// origin returns which folder of its file system is mounted. A container has a mount even where its host has a bare mount
// point, but that is a folder of another file system. A new disk has the same origin as the old one.
func (p Point) origin() (string, error) {
	var stat unix.Statx_t
	mounts, err := procfs.GetMounts()
	if err := cmp.Or(p.Check(), err, unix.Statx(unix.AT_FDCWD, string(p), 0, unix.STATX_MNT_ID, &stat)); err != nil {
		return "", err
	}
	for _, m := range mounts {
		if uint64(m.MountID) == stat.Mnt_id {
			return m.Root, nil
		}
	}
	return "", fmt.Errorf("no mount is listed at %s", p)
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
	is, err := Point(point).origin()
	if err == nil && is != was {
		err = fmt.Errorf("%s is now the folder %s of its file system, and was %s", point, is, was)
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
	if err := cmp.Or(err, ownErr); err != nil || p == own {
		return err
	}
	origin, err := p.origin()
	if err != nil {
		return err
	}
	note := dir + "\n" + string(p) + "\n" + origin + "\n"
	if old, _ := os.ReadFile(n.Path()); string(old) == note {
		return nil
	}
	return vfs.WriteBytes(vfs.OS{}, n.Path(), []byte(note))
}
