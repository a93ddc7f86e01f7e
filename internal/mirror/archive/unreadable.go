package archive

import (
	"errors"
	"io"
	"syscall"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// zeroing is a disk on which a bad sector reads as zeros. No checksum passes those, so it is damage like any other.
type zeroing struct{ vfs.FS }

func (d zeroing) Open(path string) (vfs.File, error) {
	file, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return zeroingFile{file}, nil
}

type zeroingFile struct{ vfs.File }

func (f zeroingFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if !errors.Is(err, syscall.EIO) {
		return n, err
	}
	size, err := f.Size()
	if err != nil {
		return n, err
	}
	if clear(b[n:]); size-offset < int64(len(b)) {
		return int(max(size-offset, 0)), io.EOF
	}
	return len(b), nil
}
