package archive

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

func (a *Archive) path(f file) string { return filepath.Join(a.dir, f.name()) }

// files lists the folder in the order of history. It does so each time, since an operator may delete old files while it is open.
func (a *Archive) files() (files []file, err error) {
	names, err := a.disk.List(a.dir)
	for _, name := range names {
		if f, ok := parseName(name); ok {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, file.compare)
	return files, err
}

// flushed lists the files once all that was appended is in them, or could not be written.
func (a *Archive) flushed() ([]file, error) {
	a.tryFlush()
	return a.files()
}

func (a *Archive) tryFlush() {
	if !a.Stalled() {
		_ = a.Flush() // The owner's next Flush tries again, and reports the failure.
	}
}

// writer writes one file after another: at the archive's end, or in a gap.
type writer struct {
	*Archive
	newest file
	log    vfs.File // of newest, unless nil
	offset int64
	stamp  vfs.Stamp // of the log, after the last write to it
}

// next ends the log, so that what follows comes in a later file, and names that.
func (w *writer) next(kind string, version uint64) (string, error) {
	if w.newest.epoch == 0 { // Another archive may have been put in the folder's place.
		files, err := w.files()
		if err != nil {
			return "", err
		} else if len(files) > 0 {
			last := files[len(files)-1]
			if last.kind == viewKind && (kind != logKind || version != last.version) {
				last.number++ // That is for the log that the view lacks.
			}
			w.newest.number = max(w.newest.number, last.number)
		}
	}
	if w.newest.kind, w.newest.version = kind, version; w.newest.epoch == 0 {
		w.newest.number++
	} else {
		w.newest.part++
	}
	err := w.closeLog()
	if err == nil && w.newest.part != 0 {
		err = w.arrange(&w.newest)
	}
	return w.path(w.newest), err
}

// write writes steps as one frame of a log, or of loose blocks. Only the first may have a view, and then it need not have blocks.
// After a failure the same steps may be given again.
func (w *writer) write(kind string, steps []queued) error {
	if view := steps[0].view; view != nil {
		if err := w.writeView(view); err != nil {
			return err
		}
		steps[0].view = nil
	}
	body, after, last := new(pb.ArchiveFrame), steps[0].after, steps[len(steps)-1].last
	for _, s := range steps {
		if s.run != nil {
			body.Runs, body.Links = append(body.Runs, s.run), append(body.Links, s.links...)
			body.Outcomes = append(body.Outcomes, s.outcomes...)
		}
	}
	if body.Runs == nil {
		return nil
	}
	w.survey.extending.RLock()
	defer w.survey.extending.RUnlock()
	if known, _ := w.survey.of(w.newest); w.log == nil || known.sound != after || !w.logIsOurs() { // No replay gets past damage.
		if err := w.startLog(kind, after, steps[len(steps)-1].epoch); err != nil {
			return err
		}
	}
	raw := encodeFrame(after+1, last, body)
	_, err := w.log.WriteAt(raw, w.offset)
	if err == nil {
		// What another program does from here on shows in the stamp, and so does another file under the name.
		if stamp, _ := w.disk.Stamp(w.path(w.newest)); stamp.Inode == w.stamp.Inode && stamp.Device == w.stamp.Device {
			w.stamp = stamp
		} else {
			w.stamp = vfs.Stamp{}
		}
		err = w.log.Sync()
	}
	if err != nil {
		return errors.Join(err, w.abandonLog())
	}
	w.offset += int64(len(raw))
	w.survey.extend(w.newest, after, last, w.stamp)
	return nil
}

// logIsOurs reports whether the open log is as it was last written. Writes to one that has been deleted, replaced or put back would succeed.
func (w *writer) logIsOurs() bool {
	stamp, err := w.disk.Stamp(w.path(w.newest))
	return err == nil && stamp == w.stamp
}

func (w *writer) writeView(view *snapshot.Snapshot) error {
	path, err := w.next(viewKind, view.Head.Header.Version())
	if err != nil {
		return err
	}
	return w.saveView(view, path)
}

// writeAlone writes a file that has only one version's frame.
func (w *writer) writeAlone(kind string, version uint64, body *pb.ArchiveFrame) error {
	path, err := w.next(kind, version-1)
	if err != nil {
		return err
	}
	return vfs.WriteBytes(w.disk, path, append(preface(), encodeFrame(version, version, body)...))
}

func (w *writer) startLog(kind string, after, epoch uint64) error {
	path, err := w.next(kind, after)
	if err != nil {
		return err
	}
	w.survey.set(w.newest, extent{epoch: epoch, sound: after, end: after})
	if err := vfs.WriteBytes(w.disk, path, preface()); err != nil {
		return err
	}
	w.offset = int64(prefaceSize)
	if w.stamp, err = w.disk.Stamp(path); err == nil {
		w.log, err = w.disk.Edit(path)
	}
	return err
}

// abandonLog ends a log whose last frame may be torn, and deletes it if that is its only one.
func (w *writer) abandonLog() error {
	if err := w.closeLog(); err != nil || w.offset > int64(prefaceSize) {
		return err
	}
	return w.disk.Remove(w.path(w.newest))
}

func (w *writer) closeLog() error {
	log := w.log
	if w.log = nil; log == nil {
		return nil
	}
	return log.Close()
}
