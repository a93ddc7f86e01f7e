package vfs

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
)

// TempSuffix ends the name of a file that [WriteFile] has not finished. One
// left by a crash can be deleted.
const TempSuffix = ".tmp"

// keptSuffix ends the second name that a file has while [RewriteFile] replaces it.
const keptSuffix = ".old" + TempSuffix

// Pace is the most bytes that the writing of a file leaves unsynced.
type Pace int

const (
	// Gently is for a disk that a log is in use on. A sync of the log waits for whatever the disk was given
	// before it, so a large file must reach the disk in small parts.
	Gently Pace = 256 << 10
	// Quickly is for a file that all else waits for.
	Quickly Pace = 32 << 20
)

// WriteFile is [Pace.WriteFile], gently.
func WriteFile(disk FS, path string, fill func(io.Writer) error) error {
	return Gently.WriteFile(disk, path, fill)
}

// WriteFile durably creates or replaces a file with what fill writes. After a
// crash the path holds the whole old file or the whole new one.
func (p Pace) WriteFile(disk FS, path string, fill func(io.Writer) error) error {
	f, err := disk.Create(path + TempSuffix)
	if err != nil {
		return err
	}
	if err := p.fillTemp(disk, path, f, fill); err != nil {
		return err
	}
	return RenameDurably(disk, path+TempSuffix, path)
}

// RewriteFile is [WriteFile] for a file that is often replaced, and whose content shows where it
// ends. It keeps the replaced file as a spare, and writes over that the next time, so older bytes may
// follow the new ones. Freeing a file's blocks can hold up every sync on the disk.
//
// Call [RemoveSpare] before the first RewriteFile of a path, and after the last.
func RewriteFile(disk FS, path string, fill func(io.Writer) error) error {
	temp, kept := path+TempSuffix, path+keptSuffix
	f, _, err := editOrCreate(disk, temp)
	if err != nil {
		return err
	}
	if err := Gently.fillTemp(disk, path, f, fill); err != nil {
		return err
	}
	linked := disk.Link(path, kept) == nil // Otherwise the next time starts afresh.
	if err := RenameDurably(disk, temp, path); err != nil || !linked {
		return err
	}
	return disk.Rename(kept, temp)
}

// WriteFrom durably writes what fill does into a file, from an offset on, and makes the file if it is
// missing. A crash leaves the bytes before the offset as they were.
func (p Pace) WriteFrom(disk FS, path string, offset int64, fill func(io.Writer) error) error {
	f, created, err := editOrCreate(disk, path)
	if err != nil {
		return err
	}
	if err := p.fillFrom(f, offset, fill); err != nil || !created {
		return err
	}
	return disk.SyncDir(filepath.Dir(path))
}

func editOrCreate(disk FS, path string) (f File, created bool, err error) {
	if f, err = disk.Edit(path); errors.Is(err, fs.ErrNotExist) {
		f, err = disk.Create(path)
		return f, true, err
	}
	return f, false, err
}

// RemoveIfThere deletes a file, unless it is missing.
func RemoveIfThere(disk FS, path string) error {
	if err := disk.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RemoveSpare deletes whatever writing a path has left beside it.
func RemoveSpare(disk FS, path string) error {
	return errors.Join(RemoveIfThere(disk, path+TempSuffix), RemoveIfThere(disk, path+keptSuffix))
}

// fillTemp fills f, the temporary file of path.
func (p Pace) fillTemp(disk FS, path string, f File, fill func(io.Writer) error) error {
	err := p.fillFrom(f, 0, fill)
	if err != nil {
		_ = disk.Remove(path + TempSuffix) // Frees the space if it can; err is the cause to report.
	}
	return err
}

// fillFrom writes, syncs and closes f.
func (p Pace) fillFrom(f File, offset int64, fill func(io.Writer) error) error {
	paced := &syncingWriter{file: f, pace: int(p), offset: offset}
	w := bufio.NewWriterSize(paced, int(Gently))
	err := fill(w)
	if err == nil {
		err = w.Flush()
	}
	if err == nil && paced.unsynced > 0 {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// RenameDurably renames a file, and syncs its folder.
func RenameDurably(disk FS, from, to string) error {
	if err := disk.Rename(from, to); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(to))
}

// WriteBytes is [WriteFile] for content that is already in memory.
func WriteBytes(disk FS, path string, content []byte) error {
	return WriteFile(disk, path, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// ReadFile returns a file's whole content.
func ReadFile(disk FS, path string) ([]byte, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), content)
	return content, err
}

type syncingWriter struct {
	file           File
	pace, unsynced int
	offset         int64
}

func (w *syncingWriter) Write(p []byte) (int, error) {
	done := 0
	for done < len(p) {
		n, err := w.file.WriteAt(p[done:min(len(p), done+w.pace-w.unsynced)], w.offset)
		done += n
		w.offset += int64(n)
		if w.unsynced += n; err == nil && w.unsynced == w.pace {
			w.unsynced, err = 0, w.file.Sync()
		}
		if err != nil {
			return done, err
		}
	}
	return done, nil
}
