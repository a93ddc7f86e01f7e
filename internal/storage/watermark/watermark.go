// Package watermark keeps a controller's [durable.Watermark] in a file that is in memory. It outlives the process,
// but not the machine, and no copy of the data folder or of its volume holds it.
package watermark

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/store"
)

const (
	prefix = "watermark-"
	// A file holds the four numbers of its watermark, and then the path of its data folder. Once a run has
	// asked to rejoin, a zero byte, that incarnation and the one that it replaces follow.
	markSize = 4 * 8
	// orphanLife is how long a watermark outlasts its data folder, which may only be on its way back from a copy.
	orphanLife = time.Hour
)

// Folder returns where this user's watermarks are kept: in the runtime directory that systemd gives a service, or else in shared memory.
func Folder() string {
	return cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), fmt.Sprint("/dev/shm/cairn-", os.Geteuid()))
}

// Place names a machine, and its present boot.
type Place struct{ Machine, Boot string }

// Here returns this machine's place. Most containers have no Machine.
func Here() Place {
	id, _ := os.ReadFile("/etc/machine-id")
	return Place{strings.TrimSpace(string(id)), store.Boot()}
}

// Born returns when a folder was made, in nanoseconds since 1970, or 0 if that is not known. No copy of its files has the same time.
func Born(dir string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()
}

// Delete deletes the watermark at a path that File.Path has given, if it is there.
func Delete(path string) error {
	if !strings.HasPrefix(filepath.Base(path), prefix) {
		return nil
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// File is an open watermark. Whoever has the data folder's lock may use it. A nil File keeps nothing.
type File struct {
	file *os.File
	held durable.Watermark
	// pathEnd is the offset after the data folder's path.
	pathEnd int
}

// Open opens the watermark of a data folder, and makes it if it is missing. It goes by the data folder's path as well as its
// owner, so that copies of a cluster can run side by side. It also goes by the boot: a folder that is on a disk after all,
// as /run is in many containers, comes back with the machine's snapshot, and would vouch for the old data folder beside it.
func Open(folder, dataDir string, owner store.Owner) (*File, error) {
	return open(folder, dataDir, owner, store.Boot())
}

func open(folder, dataDir string, owner store.Owner, boot string) (*File, error) {
	dataDir, err := filepath.Abs(dataDir)
	if err := cmp.Or(err, makePrivate(folder)); err != nil {
		return nil, err
	}
	sweep(folder)
	name := sha256.Sum256(fmt.Appendf(nil, "%x %d %q %s", owner.Cluster[:], owner.Member, boot, dataDir))
	file, err := os.OpenFile(filepath.Join(folder, fmt.Sprintf("%s%x", prefix, name[:12])), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &File{file: file, pathEnd: markSize + len(dataDir)}
	content, err := io.ReadAll(file)
	if err == nil && len(content) < markSize {
		_, err = file.WriteAt(append(make([]byte, markSize), dataDir...), 0) // This takes the room, so no later write can lack it.
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	number := func(at int) uint64 {
		if at+8 > len(content) {
			return 0
		}
		return binary.BigEndian.Uint64(content[at:])
	}
	if len(content) >= markSize {
		f.held = durable.Watermark{
			Epoch: number(0), Incarnation: number(8), Synced: number(16), Written: number(24),
			Asked: number(f.pathEnd + 1), Replaces: number(f.pathEnd + 9),
		}
	}
	return f, nil
}

// sweep deletes the watermarks that trials and tests have left behind. It does no harm if it fails.
func sweep(folder string) {
	paths, _ := fs.Glob(os.DirFS(folder), prefix+"*")
	for _, name := range paths {
		path := filepath.Join(folder, name)
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) < orphanLife {
			continue
		}
		content, _ := os.ReadFile(path)
		dataDir, _, _ := strings.Cut(string(content[min(markSize, len(content)):]), "\x00")
		if _, err := os.Stat(dataDir); errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path)
		}
	}
}

// makePrivate makes a folder, and refuses one in which another user could put a watermark.
func makePrivate(folder string) error {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	info, err := os.Lstat(folder)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a folder that only this user can write", folder)
	}
	return nil
}

// Path differs for each boot and data folder. It is empty for a nil File.
func (f *File) Path() string {
	if f == nil {
		return ""
	}
	return f.file.Name()
}

// Held returns the watermark, which is zero if the controller has not voted since the machine started.
func (f *File) Held() durable.Watermark {
	if f == nil {
		return durable.Watermark{}
	}
	return f.held
}

// Set replaces the watermark.
func (f *File) Set(w durable.Watermark) error {
	if f == nil || w == f.held {
		return nil
	}
	if w.Asked != f.held.Asked {
		note := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{0}, w.Asked), w.Replaces)
		if _, err := f.file.WriteAt(note, int64(f.pathEnd)); err != nil {
			return err
		}
	}
	return f.write(w)
}

// write is one write within one page, which a kill cannot tear.
func (f *File) write(w durable.Watermark) error {
	raw := make([]byte, 0, markSize)
	for _, n := range [...]uint64{w.Epoch, w.Incarnation, w.Synced, w.Written} {
		raw = binary.BigEndian.AppendUint64(raw, n)
	}
	f.held = w
	_, err := f.file.WriteAt(raw, 0)
	return err
}

// Close leaves the watermark for the next start.
func (f *File) Close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}
