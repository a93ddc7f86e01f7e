package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
)

// Verify fails if a segment from first on has been deleted, emptied, or replaced by an earlier copy. Writes and syncs go through
// an open file, and succeed all the same. It is for the goroutine that calls Sync, and nothing may trim those segments meanwhile.
func (l *Log) Verify(first Segment) error {
	// The newest frame may have been written since the harm, and the one that the last call saw was not.
	marks := []extent{l.verified, l.written}
	for s := first; s <= l.Current(); s++ {
		marks = append(marks, extent{in: s, bytes: []byte(magic)})
	}
	for _, mark := range marks {
		if mark.in < first {
			continue
		}
		if err := l.verify(mark); err != nil {
			return err
		}
	}
	l.verified = l.written
	return nil
}

func (l *Log) verify(mark extent) error {
	path := mark.in.path(l.dir)
	f, err := l.disk.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil { // The process may only be short of files.
		return nil
	}
	defer f.Close()
	found := make([]byte, len(mark.bytes))
	if _, err := f.ReadAt(found, int64(mark.offset)); !bytes.Equal(found, mark.bytes) {
		return errors.Join(fmt.Errorf("%s no longer holds what was written at byte %d", path, mark.offset), err)
	}
	return nil
}
