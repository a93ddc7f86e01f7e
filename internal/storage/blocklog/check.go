package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// sectorSize is the most that a disk is trusted to write whole or not at all.
const sectorSize = 512

// Check reads a cluster's log without changing it, and names each segment that is damaged. The log may be open.
func Check(disk vfs.FS, dir string, cluster ident.Cluster) error {
	return errors.Join(check(disk, dir, cluster, allBlocks), check(disk, dir, cluster, planChanges))
}

func check(disk vfs.FS, dir string, cluster ident.Cluster, k kind) error {
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { _, ok := k.parse(name); return !ok })
	var damage []error
	for i, name := range names {
		path := filepath.Join(dir, name)
		content, err := vfs.ReadFile(disk, path)
		if errors.Is(err, fs.ErrNotExist) { // It has just been trimmed.
			continue
		} else if err != nil {
			return err
		}
		sound := 0
		if p := preface(cluster); bytes.HasPrefix(content, p) {
			sound = len(p)
			for _, end := range frames(content, p) {
				sound = end
			}
		}
		whole := sound >= segmentSize && blank(content[sound:])
		if newest := i == len(names)-1; !whole && (!newest || !torn(content, sound)) {
			damage = append(damage, fmt.Errorf("%s is damaged from byte %d; only mirrors that have been away need it, so it may be deleted", path, sound))
		}
	}
	return errors.Join(damage...)
}

func blank(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }

// torn reports whether a crash during the last write explains a segment that is sound only up to an offset.
// Such a write stops short, or lacks whole sectors. All of its frames begin within syncEvery bytes.
func torn(content []byte, sound int) bool {
	next := len(content) // where the next sound frame begins
	for at := len(content) - 1; at > sound; at-- {
		if _, size := frameAt(content[at:]); size > 0 {
			if next = at; at-sound >= syncEvery {
				return false
			}
		}
	}
	for at := sound; at < next; at += sectorSize - at%sectorSize {
		if blank(content[at:min(at+sectorSize-at%sectorSize, len(content))]) {
			return true
		}
	}
	if sound == 0 {
		return len(content) < len(preface(ident.Cluster{}))
	}
	return next == len(content) && frameSize(content[sound:]) > int64(len(content)-sound)
}
