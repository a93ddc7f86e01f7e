package mirror

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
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

// check fails unless something is mounted there.
func (v volume) check() error {
	var stat unix.Statx_t
	if v == rootVolume || unix.Statx(unix.AT_FDCWD, string(v), 0, 0, &stat) == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return nil
	}
	return fmt.Errorf("no volume is mounted at %s any more", v)
}
