package supervise

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
)

const (
	// stopping is time for a paused process's system calls to end.
	stopping = 2 * time.Millisecond
	// stampGrain is more than the grain of a file's modification time.
	stampGrain = 50 * time.Millisecond
)

// runtimeFolder, in a controller's folder, stands for its machine's /run.
const runtimeFolder = "runtime"

// reboot loses what the machine keeps only in its memory.
func (c *controller) reboot() {
	c.do(func() error { return os.RemoveAll(c.path(runtimeFolder)) })
}

func (c *controller) wipe() {
	c.do(func() error {
		data := c.path(config.DataFolder)
		return errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700))
	})
}

func (c *controller) copyPath(row int) string {
	return c.path(fmt.Sprintf("%s-for-fault-%d", config.DataFolder, row))
}

// copyDisk keeps the data folder as it is at a moment. The bulk is copied beforehand, so that the
// controller stands still only while the files that it has changed since are copied again.
func (c *controller) copyDisk(row int, at time.Time) {
	data, copied := c.path(config.DataFolder), make(chan time.Time, 1)
	c.s.errands.Go(func() {
		began := time.Now().Add(-stampGrain)
		if mirror(data, c.copyPath(row), time.Time{}) != nil {
			began = time.Time{} // a file vanished meanwhile
		}
		copied <- began
	})
	finish := func() error {
		since := <-copied
		if !c.paused {
			c.signal(syscall.SIGSTOP)
			defer c.signal(syscall.SIGCONT)
			time.Sleep(stopping)
		}
		return mirror(data, c.copyPath(row), since)
	}
	due := make(chan struct{})
	c.copies[row] = due
	c.s.errands.Go(func() {
		defer close(due)
		if clock.Until(c.s.ctx, at) {
			c.do(finish)
		}
	})
}

func (c *controller) restoreDisk(row int) {
	if due := c.copies[row]; due != nil {
		<-due
	}
	c.do(func() error {
		data := c.path(config.DataFolder)
		return errors.Join(os.RemoveAll(data), os.Rename(c.copyPath(row), data))
	})
}

// mirror makes the folder to like the folder from, which has only files. It takes those that have not
// changed since the given time to be right already, if they are there.
func mirror(from, to string, since time.Time) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	old, err := os.ReadDir(to)
	if err != nil {
		return err
	}
	kept := map[string]bool{}
	for _, entry := range old {
		if info, err := os.Stat(filepath.Join(from, entry.Name())); err == nil && info.ModTime().Before(since) {
			kept[entry.Name()] = true
		} else if err := os.Remove(filepath.Join(to, entry.Name())); err != nil {
			return err
		}
	}
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || kept[name] {
			return err
		}
		return copyFile(filepath.Join(from, name), filepath.Join(to, name))
	})
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}
