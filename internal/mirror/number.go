package mirror

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const nameFile = "name"

// archiveNumber names the archive in a folder. It is made from the folder's place, so that a new archive there takes over from one
// that is lost. It is then stored, so that its host can be renamed. A copy or a moved folder gets its own:
// the stored name counts only beside a note of its file's path, inode and time of birth.
func archiveNumber(dir string) (uint64, error) {
	path := filepath.Join(dir, nameFile)
	name, nameErr := os.ReadFile(path)
	noted, notedErr := os.ReadFile(path + ".inode")
	if err := cmp.Or(nameErr, notedErr); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if inode, err := inodeOf(path); err != nil || !bytes.Equal(inode, noted) {
		if name, err = placeName(dir); err != nil {
			return 0, err
		}
		if err := vfs.WriteBytes(vfs.OS{}, path, name); err != nil {
			return 0, err
		}
		if inode, err = inodeOf(path); err == nil {
			err = vfs.WriteBytes(vfs.OS{}, path+".inode", inode)
		}
		if err != nil {
			return 0, err
		}
	}
	return numberOf(name), nil
}

func placeName(dir string) ([]byte, error) {
	host, hostErr := os.Hostname()
	place, placeErr := filepath.Abs(dir)
	return fmt.Appendf(nil, "%s:%s\n", host, place), cmp.Or(hostErr, placeErr)
}

func numberOf(name []byte) uint64 {
	hash := ident.Sum(name)
	return binary.BigEndian.Uint64(hash[:]) | 1
}

func inodeOf(path string) ([]byte, error) {
	var stat unix.Statx_t
	place, err := filepath.Abs(path)
	err = cmp.Or(err, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat))
	if stat.Mask&unix.STATX_BTIME == 0 { // The inode alone would not do: two new volumes give out the same ones.
		stat.Btime = stat.Ctime
	}
	return fmt.Appendf(nil, "%s %d %d\n", place, stat.Ino, stat.Btime.Sec*1e9+int64(stat.Btime.Nsec)), err
}
