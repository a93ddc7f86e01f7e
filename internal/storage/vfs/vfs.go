// Package vfs is the little that Cairn asks of a disk. The real disk is [OS];
// tests and the simulator put one in its place that can lose power.
//
// The rules are those of POSIX: a file's bytes are durable after [File.Sync],
// and its name, or the lack of one, after [FS.SyncDir] on its folder.
package vfs

import (
	"errors"
	"io"
	"syscall"
)

// ErrLocked means that another process holds the lock.
var ErrLocked = errors.New("in use by another process")

// IsFull reports whether a write failed for want of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// FS is a disk. Its methods are safe for concurrent use. A missing file or
// folder is reported as [io/fs.ErrNotExist].
type FS interface {
	// Create makes an empty file for reading and writing, replacing any other.
	Create(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// Edit opens an existing file for reading and writing.
	Edit(path string) (File, error)
	// Rename moves a file within its folder, replacing any at the new path.
	Rename(from, to string) error
	// Link gives a file a second name in its folder. Some file systems cannot.
	Link(from, to string) error
	// Remove deletes a file. Those who have it open can go on reading it.
	Remove(path string) error
	// Stamp returns the present stamp of a file or folder.
	Stamp(path string) (Stamp, error)
	// List returns the names in a folder, sorted.
	List(dir string) ([]string, error)
	// MkdirAll makes a folder and its parents, durably.
	MkdirAll(dir string) error
	// SyncDir makes the names in a folder durable.
	SyncDir(dir string) error
	// Lock takes an exclusive lock until it is closed or the process ends. It
	// fails at once with [ErrLocked] if the lock is held.
	Lock(path string) (io.Closer, error)
}

// Stamp changes when a file is written, or another takes its name. A new owner, mode or second name leaves it as it is.
// It is only ever compared with an earlier one, so the clock need not be right.
type Stamp struct {
	Device, Inode  uint64
	Size, Modified int64
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the file's length in bytes.
	Size() (int64, error)
	// Sync makes the file's bytes and length durable.
	Sync() error
}
