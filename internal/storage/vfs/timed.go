package vfs

import (
	"slices"
	"sync"
	"time"
)

// Timed is a disk that knows how long it has been at a write, to whichever file.
type Timed struct {
	FS

	mu sync.Mutex
	// began has the start of each write under way, oldest first.
	began []time.Time
}

// BusyFor returns how long the oldest write under way has taken so far.
func (t *Timed) BusyFor(now time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.began) == 0 {
		return 0
	}
	return now.Sub(t.began[0])
}

func (t *Timed) begin() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	t.began = append(t.began, now)
	return now
}

func (t *Timed) end(began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.began, began)
	t.began = slices.Delete(t.began, i, i+1)
}

// Create implements [FS].
func (t *Timed) Create(path string) (File, error) {
	defer t.end(t.begin())
	return t.timed(t.FS.Create(path))
}

// Edit implements [FS].
func (t *Timed) Edit(path string) (File, error) { return t.timed(t.FS.Edit(path)) }

// Rename implements [FS].
func (t *Timed) Rename(from, to string) error {
	defer t.end(t.begin())
	return t.FS.Rename(from, to)
}

// Link implements [FS].
func (t *Timed) Link(from, to string) error {
	defer t.end(t.begin())
	return t.FS.Link(from, to)
}

// Remove implements [FS].
func (t *Timed) Remove(path string) error {
	defer t.end(t.begin())
	return t.FS.Remove(path)
}

// SyncDir implements [FS].
func (t *Timed) SyncDir(dir string) error {
	defer t.end(t.begin())
	return t.FS.SyncDir(dir)
}

func (t *Timed) timed(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{f, t}, nil
}

type timedFile struct {
	File
	disk *Timed
}

func (f timedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.disk.end(f.disk.begin())
	return f.File.WriteAt(p, offset)
}

func (f timedFile) Sync() error {
	defer f.disk.end(f.disk.begin())
	return f.File.Sync()
}
