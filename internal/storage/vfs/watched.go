package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
)

// ErrChanged means that a folder in use no longer holds what its user wrote there.
var ErrChanged = errors.New("was deleted, replaced or written from outside while in use")

// Watched is a disk that notices when another program changes a folder. The watch lasts for as long as the
// folder's lock is held through it. Once a change is found, every write fails: it would be lost, or would harm what has taken
// the folder's place.
//
// It knows each file's [Stamp], and compares that before it changes the file, since its own write would hide another's.
// If only the time differs, as after touch or a backup that puts times back, the file's bytes decide.
type Watched struct {
	FS
	dir   string
	vital func(name string) bool

	mu   sync.Mutex
	idle sync.Cond
	// stamps has the folder and those of its vital files that exist, by path. It is nil while nothing is watched.
	stamps map[string]Stamp
	// sums has an entry for each vital file that has been opened, under each name that it has been given since.
	sums map[string]*sums
	// busy has the paths that are being changed or compared.
	busy    map[string]bool
	changed error
}

// Watch returns a disk that watches a folder, and the files in it whose names are vital.
func Watch(disk FS, dir string, vital func(name string) bool) *Watched {
	w := &Watched{FS: disk, dir: filepath.Clean(dir), vital: vital, sums: map[string]*sums{}, busy: map[string]bool{}}
	w.idle.L = &w.mu
	return w
}

// Lock implements [FS], and begins the watch.
func (w *Watched) Lock(path string) (io.Closer, error) {
	lock, err := w.FS.Lock(path)
	if err != nil || filepath.Dir(path) != w.dir {
		return lock, err
	}
	paths, err := w.listed()
	stamps := map[string]Stamp{}
	for _, path := range append(paths, w.dir) {
		if err == nil {
			stamps[path], err = w.stamp(path)
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	w.begin(stamps)
	return watchedLock{lock, w}, nil
}

func (w *Watched) begin(stamps map[string]Stamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stamps = stamps; stamps != nil {
		w.changed = nil
		clear(w.sums)
	}
}

type watchedLock struct {
	io.Closer
	disk *Watched
}

func (l watchedLock) Close() error {
	l.disk.begin(nil)
	return l.Closer.Close()
}

// Verify fails with [ErrChanged] if the folder is another, or a vital file has come, gone or changed from outside.
// It waits for the writes under way.
func (w *Watched) Verify() error {
	paths, _ := w.listed() // The process may only be short of files. A folder that has gone shows in its stamp.
	w.mu.Lock()
	paths = slices.AppendSeq(paths, maps.Keys(w.stamps))
	w.mu.Unlock()
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		w.claim(path)
		err := w.compare(path)
		if w.release(path); err != nil {
			return err
		}
	}
	return nil
}

func (w *Watched) listed() (paths []string, _ error) {
	names, err := w.List(w.dir)
	for _, name := range names {
		if w.vital(name) {
			paths = append(paths, filepath.Join(w.dir, name))
		}
	}
	return paths, err
}

// stamp is zero for a missing file. That of the folder leaves out what its files' coming and going changes.
func (w *Watched) stamp(path string) (Stamp, error) {
	s, err := w.Stamp(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Stamp{}, nil
	}
	if path == w.dir {
		s.Size, s.Modified = 0, 0
	}
	return s, err
}

// compare needs a claim on the path, unless that is the folder's.
func (w *Watched) compare(path string) error {
	found, err := w.stamp(path)
	w.mu.Lock()
	known, watching, changed := w.stamps[path], w.stamps != nil, w.changed
	w.mu.Unlock()
	if err != nil || changed != nil || !watching || found == known {
		return errors.Join(err, changed)
	}
	same := false
	if known.Modified = found.Modified; found == known {
		if same, err = w.hasItsBytes(path); err != nil {
			return err
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !same && w.changed == nil {
		w.changed = fmt.Errorf("%s %w", path, ErrChanged)
	} else if same && w.stamps != nil {
		w.stamps[path] = found // This is from before the reading, so a write during that shows the next time.
	}
	return w.changed
}

func (w *Watched) hasItsBytes(path string) (bool, error) {
	f, err := w.FS.Open(path)
	if err != nil {
		return false, err
	}
	defer f.Close()
	return w.sumsOf(path).match(f)
}

func (w *Watched) sumsOf(path string) *sums {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sums[path] == nil {
		w.sums[path] = new(sums)
	}
	return w.sums[path]
}

// share gives a second name the checksums of a first.
func (w *Watched) share(from, to string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sums, filepath.Clean(to))
	if s := w.sums[filepath.Clean(from)]; s != nil {
		w.sums[filepath.Clean(to)] = s
	}
}

func (w *Watched) forget(path string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sums, filepath.Clean(path))
}

// note takes a file as it is after a change of our own.
func (w *Watched) note(path string) error {
	found, err := w.stamp(path)
	w.mu.Lock()
	defer w.mu.Unlock()
	if delete(w.stamps, path); w.stamps != nil && found != (Stamp{}) {
		w.stamps[path] = found
	}
	return err
}

func (w *Watched) claim(paths ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for slices.ContainsFunc(paths, func(path string) bool { return w.busy[path] }) {
		w.idle.Wait()
	}
	for _, path := range paths {
		w.busy[path] = true
	}
}

func (w *Watched) release(paths ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, path := range paths {
		delete(w.busy, path)
	}
	w.idle.Broadcast()
}

// vitalOf returns those of some paths that are watched.
func (w *Watched) vitalOf(paths ...string) (vital []string) {
	for _, path := range paths {
		if filepath.Dir(path) == w.dir && w.vital(filepath.Base(path)) {
			vital = append(vital, filepath.Clean(path))
		}
	}
	return vital
}

// change does something to some watched files, unless they have been changed from outside.
func (w *Watched) change(paths []string, do func() error) error {
	w.claim(paths...)
	defer w.release(paths...)
	for _, path := range paths {
		if err := w.compare(path); err != nil {
			return err
		}
	}
	err := do()
	for _, path := range paths {
		if failed := w.note(path); err == nil {
			err = failed
		}
	}
	return err
}

// byName is change for what goes by a path, and so would reach whatever folder is there now.
func (w *Watched) byName(do func() error, paths ...string) error {
	if err := w.compare(w.dir); err != nil {
		return err
	}
	return w.change(w.vitalOf(paths...), do)
}

// Create implements [FS].
func (w *Watched) Create(path string) (File, error) {
	return w.openToWrite(path, func() (File, error) {
		f, err := w.FS.Create(path)
		if err == nil {
			w.forget(path)
		}
		return f, err
	})
}

// Edit implements [FS].
func (w *Watched) Edit(path string) (File, error) {
	return w.openToWrite(path, func() (File, error) { return w.FS.Edit(path) })
}

// Open implements [FS].
func (w *Watched) Open(path string) (File, error) {
	paths := w.vitalOf(path)
	w.claim(paths...)
	defer w.release(paths...)
	f, err := w.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return w.watch(f, path), nil
}

// Rename implements [FS].
func (w *Watched) Rename(from, to string) error {
	return w.byName(func() error {
		err := w.FS.Rename(from, to)
		if err == nil {
			w.share(from, to)
			w.forget(from)
		}
		return err
	}, from, to)
}

// Link implements [FS].
func (w *Watched) Link(from, to string) error {
	return w.byName(func() error {
		err := w.FS.Link(from, to)
		if err == nil {
			w.share(from, to)
		}
		return err
	}, from, to)
}

// Remove implements [FS].
func (w *Watched) Remove(path string) error {
	return w.byName(func() error {
		err := w.FS.Remove(path)
		if err == nil {
			w.forget(path)
		}
		return err
	}, path)
}

func (w *Watched) openToWrite(path string, open func() (File, error)) (File, error) {
	var opened File
	err := w.byName(func() error {
		f, err := open()
		if err == nil {
			opened = w.watch(f, path)
		}
		return err
	}, path)
	if err == nil {
		return opened, nil
	}
	if opened != nil {
		_ = opened.Close() // err is the cause to report.
	}
	return nil, err
}

// watch needs a claim on the path, if that is vital.
func (w *Watched) watch(f File, path string) File {
	if paths := w.vitalOf(path); paths != nil {
		return vitalFile{f, w, paths, w.sumsOf(paths[0])}
	}
	return f
}

type vitalFile struct {
	File
	disk *Watched
	// paths has only the file's.
	paths []string
	sums  *sums
}

func (f vitalFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if failed := f.sums.learn(f.File, p[:n], offset, false); failed != nil {
		return 0, failed
	}
	return n, err
}

func (f vitalFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.change(f.paths, func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return cmp.Or(f.sums.learn(f.File, p[:n], offset, true), err)
	})
	return n, err
}
