package archive

import (
	"errors"
	"slices"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// rivalSuffix ends the name of a file that has been set aside.
const rivalSuffix = ".rival"

// SetAside takes the blocks and views of some epochs out of a closed archive, so that those of another history with
// the same numbers can take their place. It deletes only parity, and may be repeated until then.
func SetAside(disk vfs.FS, dir string, rival func(epoch uint64) bool) error {
	a := unopened(disk, dir)
	if err := a.takeLock(); err != nil {
		return err
	}
	defer a.lock.release() //nolint:errcheck // Nothing was written to it.
	files, err := a.files()
	if err != nil {
		return err
	}
	for _, f := range files {
		var stray bool
		if f.kind == viewKind {
			var h cert.Header
			if h, err = a.headerOf(f); errors.Is(err, snapshot.ErrDamaged) {
				continue
			}
			stray = rival(h.Epoch)
		} else {
			stray, err = a.keepShared(f, rival)
		}
		if err == nil && stray { // A later view may get the same name, and must not be restored to this one.
			err = errors.Join(vfs.RemoveIfThere(disk, a.path(f)+paritySuffix), vfs.RenameDurably(disk, a.path(f), a.path(f)+rivalSuffix))
		}
		if err != nil {
			return a.explain(err)
		}
	}
	return nil
}

// headerOf returns the header of a view's version. It reads the whole view only if it must.
func (a *Archive) headerOf(view file) (cert.Header, error) {
	h, err := snapshot.HeaderOf(a.disk, a.path(view))
	if errors.Is(err, snapshot.ErrDamaged) {
		s, err := a.loadView(view)
		return s.Head.Header, err
	}
	return h, err
}

// keepShared reports whether a file ends in a rival's block. If it is a log that began earlier, it copies that part to a new one.
func (a *Archive) keepShared(in file, rival func(uint64) bool) (stray bool, err error) {
	err = a.readLog(in, func(r logReader) error {
		backward := r
		backward.frames = slices.Clone(r.frames)
		slices.Reverse(backward.frames)
		last, err := backward.epoch()
		if stray = rival(last); err != nil || !stray || in.kind != logKind {
			return err
		}
		copied, shared := in, preface()
		for _, f := range r.frames {
			c, err := r.content(f)
			if err := unlessDamaged(err); err != nil {
				return err
			}
			if c.blocks = slices.DeleteFunc(c.blocks, func(b block) bool { return rival(b.header.Epoch) }); len(c.blocks) == 0 {
				break
			}
			end := c.blocks[len(c.blocks)-1].header
			if copied == in {
				copied.epoch, copied.part = end.Epoch, in.part+1
			}
			shared = append(shared, encodeFrame(f.First, end.Version(), c.until(end.Version()))...)
		}
		if copied == in {
			return nil
		}
		return vfs.WriteBytes(a.disk, a.path(copied), shared)
	})
	return stray, err
}

// until returns the body that has the runs of the content's blocks, and what they did up to a version.
func (c content) until(version uint64) *pb.ArchiveFrame {
	body := &pb.ArchiveFrame{
		Links:    slices.DeleteFunc(c.links, func(l *pb.ArchivedLink) bool { return l.Version > version }),
		Outcomes: c.outcomes,
	}
	for _, b := range c.blocks {
		if b.place == 0 {
			body.Runs = append(body.Runs, b.run)
		}
	}
	return body
}
