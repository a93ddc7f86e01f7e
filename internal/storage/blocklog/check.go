package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// sectorSize is the most that a disk is trusted to write whole or not at all.
const sectorSize = 512

// Check reads a cluster's log without changing it, and names each segment that is damaged. The log may be open.
// The blocks up to settled were synced before the call, so no crash explains a tear in one of them.
func Check(disk vfs.FS, dir string, cluster ident.Cluster, settled durable.Place) error {
	index, err := readIndex(disk, dir, cluster)
	return errors.Join(err, check(disk, dir, cluster, allBlocks, settled, index), check(disk, dir, cluster, planChanges, settled, index))
}

func check(disk vfs.FS, dir string, cluster ident.Cluster, k kind, settled durable.Place, index *pb.KeptIndex) error {
	names, err := disk.List(dir)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { _, ok := k.parse(name); return !ok })
	var damage []error
	sizes := syncedSizes(index)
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
		cut := int64(sound) < sizes[name]
		whole := !cut && blank(content[sound:]) && (sound >= segmentSize || index != nil && sound > 0) // With no index, only the last is short.
		first, _ := k.parse(name)
		lost, known := placeAfter(content, sound, first)
		synced := cut || sound == 0 || known && lost.Compare(settled) <= 0
		if newest := i == len(names)-1; !whole && (!newest || synced || !torn(content, sound)) {
			damage = append(damage, fmt.Errorf("%s is damaged from byte %d; the controller fetches those blocks again from its peers, and the file may then be deleted", path, sound))
		}
	}
	return errors.Join(damage...)
}

// placeAfter returns the place of the frame that should follow a segment's sound part, if its name or that frame's header tells.
func placeAfter(content []byte, sound int, first durable.Place) (_ durable.Place, known bool) {
	if sound <= len(preface(ident.Cluster{})) {
		return first, true
	}
	// The epoch and the block's size are never 0, so they show that no sector of the header is missing.
	if header := content[sound:]; len(header) >= headerSize && le.Uint64(header) != 0 && le.Uint32(header[16:]) != 0 {
		return placeOf(header), true
	}
	return durable.Place{}, false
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
	return next == len(content) && frameSize(content[sound:]) > int64(len(content)-sound)
}
