package mirror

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

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// volume is the mount point under which an archive was opened. Once that is bare, all that is written there lands on
// another disk, and is hidden when the volume returns.
type volume string

const rootVolume = "/"

func volumeOf(dir string) (volume, error) {
	path, err := filepath.Abs(dir)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for err == nil && volume(path).check() != nil {
		path = filepath.Dir(path)
	}
	return volume(path), err
}

// followVolume takes and notes the archive's volume at first, and then any that is mounted below it. One above would only show that it has gone.
func (m *Mirror) followVolume() error {
	now, err := volumeOf(m.config.DataDir)
	if err != nil || len(now) <= len(m.volume) {
		return err
	}
	m.volume = now
	if err := now.note(m.config); err != nil { // A full disk must not stop the reads.
		m.log.Warn("cannot note the archive's volume, so the next start may not miss it", "error", err)
	}
	return nil
}

// The volume is noted beside the trust file, which outlives it. An empty folder alone could be a new disk, which takes over
// the archive's claim and lets the controllers delete what the absent volume lacks.
const volumeSuffix = ".volume"

// volumeNote returns the path of the note, and how it begins if it is of this archive's folder.
func volumeNote(conf *config.Mirror) (path, start string, _ error) {
	dir, err := filepath.Abs(conf.DataDir)
	return conf.Trust + volumeSuffix, dir + "\n", err
}

// checkNotedVolume fails unless the volume that the archive was last opened on is mounted.
func checkNotedVolume(conf *config.Mirror) error {
	path, start, err := volumeNote(conf)
	if err != nil {
		return err
	}
	note, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	noted, ours := strings.CutPrefix(string(note), start)
	if !ours {
		return nil
	}
	point, was, _ := strings.Cut(strings.TrimSuffix(noted, "\n"), "\n")
	is, err := volume(point).origin()
	if err == nil && is != was {
		err = fmt.Errorf("%s is now the folder %s of its file system, and was %s", point, is, was)
	}
	if err != nil {
		return fmt.Errorf("%w: mount the archive's volume, or delete %s if the archive has left it for good", err, path)
	}
	return nil
}

// note leaves the volume for the next start to check, unless the note itself lies on it.
func (v volume) note(conf *config.Mirror) error {
	path, start, err := volumeNote(conf)
	own, ownErr := volumeOf(filepath.Dir(path))
	if err := cmp.Or(err, ownErr); err != nil || v == own {
		return err
	}
	origin, err := v.origin()
	if err != nil {
		return err
	}
	return vfs.WriteBytes(vfs.OS{}, path, []byte(start+string(v)+"\n"+origin+"\n"))
}

// origin returns which folder of its file system is mounted. A container has a mount even where its host has a bare mount
// point, but that is a folder of another file system. A new disk has the same origin as the old one.
func (v volume) origin() (string, error) {
	var stat unix.Statx_t
	mounts, err := procfs.GetMounts()
	if err := cmp.Or(v.check(), err, unix.Statx(unix.AT_FDCWD, string(v), 0, unix.STATX_MNT_ID, &stat)); err != nil {
		return "", err
	}
	for _, m := range mounts {
		if uint64(m.MountID) == stat.Mnt_id {
			return m.Root, nil
		}
	}
	return "", fmt.Errorf("no mount is listed at %s", v)
}

// check fails unless something is mounted there.
func (v volume) check() error {
	var stat unix.Statx_t
	if v == rootVolume || unix.Statx(unix.AT_FDCWD, string(v), 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return nil
	}
	return fmt.Errorf("no volume is mounted at %s any more", v)
}
