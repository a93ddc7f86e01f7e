package wal

import (
	"fmt"

	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Verify fails if the segment that is being written no longer has its name, or if one is gone from first on. Writes and syncs
// go through an open file, and succeed all the same. It is for the goroutine that calls Sync, and nothing may trim those segments meanwhile.
func (l *Log) Verify(first Segment) error {
	for s := first; s <= l.Current(); s++ {
		if err := vfs.Missing(l.disk, s.path(l.dir)); err != nil {
			return err
		}
	}
	path := l.Current().path(l.dir)
	named, err := l.disk.Open(path)
	if err != nil { // The process may only be short of files.
		return nil
	}
	defer named.Close()
	// A copy from before the last sync lacks its trailer.
	var own, found [frameHeader]byte
	if _, err := l.current.file.ReadAt(own[:], l.current.offset); err != nil {
		return err
	}
	if _, _ = named.ReadAt(found[:], l.current.offset); found != own {
		return fmt.Errorf("%s has been replaced", path)
	}
	return nil
}
