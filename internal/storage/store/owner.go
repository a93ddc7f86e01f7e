package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
)

// The files of a data folder, beside the log's segments.
const (
	ownerFile    = "owner"
	lockFile     = "lock"
	sealFile     = "seal"
	snapshotFile = "snapshot"
)

// Vital reports whether a file of a data folder bears on what its controller has promised, or keeps other programs out. The others are copies and hints.
func Vital(name string) bool {
	name = strings.TrimSuffix(name, vfs.TempSuffix)
	_, segment := wal.ParseName(name)
	return segment || slices.Contains([]string{ownerFile, lockFile, sealFile, snapshotFile, snapshotFile + ".a", snapshotFile + ".b"}, name)
}

// RefuseVital fails if a path is that of a vital file in a data folder, whether or not the file is there yet.
func RefuseVital(disk vfs.FS, path string) error {
	dir, name := filepath.Split(path)
	if _, err := disk.Stamp(filepath.Join(dir, ownerFile)); err == nil && Vital(name) {
		return fmt.Errorf("%s is in a controller's data folder, which needs that name for a file of its own; choose another", path)
	}
	return nil
}

// The owner file is one line of text, and then that line's CRC-32 on a second.
const (
	// A folder of format 1 differs only in that its release may open it. It gets the present format when it is opened.
	folderFormat = 2
	ownerPrefix  = "cairn data folder, format %d"
	ownerLine    = ownerPrefix + ", member %d of cluster %x"
)

// ErrForeign refuses a folder that belongs to another controller or cluster.
var ErrForeign = errors.New("the data folder is not this controller's")

var errBadOwner = errors.New("the owner file is damaged")

// Owner says whose a data folder is.
type Owner struct {
	Cluster ident.Cluster
	Member  ident.Member
}

func checkedLine(line string) string {
	return fmt.Sprintf("%s\n%08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

// save writes the owner file, unless it is right already.
func (o Owner) save(disk vfs.FS, dir string) error {
	path, content := filepath.Join(dir, ownerFile), checkedLine(fmt.Sprintf(ownerLine, folderFormat, o.Member, o.Cluster[:]))
	if found, _ := vfs.ReadFile(disk, path); string(found) == content {
		return nil
	}
	return vfs.WriteBytes(disk, path, []byte(content))
}

// ReadOwner returns the owner of a data folder.
func ReadOwner(disk vfs.FS, dir string) (Owner, error) {
	content, err := vfs.ReadFile(disk, filepath.Join(dir, ownerFile))
	if err != nil {
		return Owner{}, err
	}
	line, _, _ := strings.Cut(string(content), "\n")
	if checkedLine(line) != string(content) {
		return Owner{}, errBadOwner
	}
	var (
		format  int
		o       Owner
		cluster []byte
	)
	_, err = fmt.Sscanf(line, ownerLine, &format, &o.Member, &cluster)
	if format > folderFormat {
		return Owner{}, fmt.Errorf("folder format %d needs a newer release; this one reads format %d", format, folderFormat)
	}
	if err != nil || len(cluster) != len(o.Cluster) {
		return Owner{}, errBadOwner
	}
	o.Cluster = ident.Cluster(cluster)
	return o, nil
}

// admit refuses what belongs to another.
func (o Owner) admit(found Owner) error {
	switch {
	case found.Cluster != o.Cluster:
		return fmt.Errorf("%w: it is of cluster %.12s, not %.12s", ErrForeign, found.Cluster, o.Cluster)
	case found.Member != o.Member:
		return fmt.Errorf("%w: it is of member %d, not %d", ErrForeign, found.Member, o.Member)
	}
	return nil
}
