package bridge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/cairn-sdn/cairn/agent/internal/layout"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/state/segment"
	"github.com/cairn-sdn/cairn/internal/switches/pipeline"
)

// state is what an agent leaves for its next run, or a change of that. The file is a gob stream: the kernel's name for the boot, a
// whole state, and then changes. Each is written before the flows that follow from it. Nothing is synced, so a file of another boot
// may be any of its past selves, and is not used: a switch that has been off waits for the controllers. Nor is one that is behind the
// serial in the database, such as a copy, or the file at a former path.
type state struct {
	Update update
	// Tickets is nil if they are as before.
	Tickets *pipeline.Tickets
	// Neighbours has, by port, whom each link's gate last opened for. Only a whole state has them.
	Neighbours map[string]string
	// Serial counts the runs in its high half, and this run's writes in the other. It is 0 in a file of the last release.
	Serial uint64
}

func newState() state { return state{Update: newUpdate(), Tickets: new(pipeline.Tickets)} }

const bootPath = "/proc/sys/kernel/random/boot_id"

// stateFile is that file. The worker writes it.
type stateFile struct {
	path, boot string
	log        *slog.Logger
	// lock keeps a second agent away.
	lock *flock.Flock
	// file is nil if the next write is to be a whole one. That comes once its size has passed limit.
	file    *os.File
	encoder *gob.Encoder
	limit   int64
	// lastRun names the run of an agent that wrote the file, and run this one. No two runs have one name.
	lastRun, run string
	// serial is that of the last write, and written wakes whoever tells the database.
	serial  atomic.Uint64
	written chan struct{}
}

func makeStateFolder(path string) error {
	if path == "" {
		return errors.New("the agent needs a file for its state")
	} else if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("the folder for the agent's state, which its setting state names: %w", err)
	}
	return nil
}

// openState is given the serial that the database has.
func openState(path string, serial uint64, log *slog.Logger) (*stateFile, state, error) {
	kept := newState()
	boot, err := os.ReadFile(bootPath)
	if err = cmp.Or(err, makeStateFolder(path)); err != nil {
		return nil, kept, err
	}
	f := &stateFile{path: path, boot: string(boot), log: log, lock: flock.New(path + ".lock"), written: make(chan struct{}, 1)}
	if locked, err := f.lock.TryLock(); !locked {
		return nil, kept, cmp.Or(err, fmt.Errorf("another agent is using %s", path))
	}
	if err = f.read(&kept); err == nil && kept.Serial != 0 && kept.Serial < serial {
		err = errors.New("the file is older than the rules that the bridge last had")
	}
	const run = 1 << 32
	next := max(kept.Serial, serial)/run + 1
	f.lastRun, f.run = fmt.Sprint(f.boot, kept.Serial/run), fmt.Sprint(f.boot, next)
	if f.serial.Store(next * run); err != nil {
		log.Error("the switch carries no service until the controllers have sent its rules again", "file", path, "error", err)
		kept = newState()
	}
	return f, kept, nil
}

func (f *stateFile) read(kept *state) error {
	raw, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var boot string
	decoder := gob.NewDecoder(bytes.NewReader(raw))
	if err = cmp.Or(err, decoder.Decode(&boot)); err != nil || boot != f.boot {
		return err
	}
	for {
		var next state
		// A change that is cut short never reached the bridge.
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		for key, value := range next.Update.Set {
			if _, err := (segment.Entry{Key: key, Value: value}).Item(); err != nil {
				return err
			}
			kept.Update.Set[key] = value
		}
		for key := range next.Update.Removed {
			delete(kept.Update.Set, key)
		}
		if next.Update.Adjacencies != nil {
			kept.Update.Adjacencies = next.Update.Adjacencies
		}
		if next.Neighbours != nil {
			kept.Neighbours = next.Neighbours
		}
		kept.Tickets, kept.Serial = cmp.Or(next.Tickets, kept.Tickets), next.Serial
	}
}

// write adds a change, or writes the whole state anew. If it cannot, it deletes the file: a next run must not go back to old rules.
func (f *stateFile) write(change state, anew bool, whole func() state) {
	var err error
	if serial := f.serial.Load() + 1; !anew && f.file != nil && f.size() < f.limit {
		change.Serial = serial
		err = f.encoder.Encode(change)
	} else {
		change = whole()
		change.Serial = serial
		err = f.rewrite(change)
	}
	f.serial.Store(change.Serial)
	wake.Signal(f.written)
	if err != nil {
		f.closeFile()
		f.log.Error("a restart of the agent would now stop the services until the controllers send their rules again", "file", f.path, "error", errors.Join(err, os.Remove(f.path)))
	}
}

// keepSerial has the database follow the file, until ctx ends or the database goes. Each write adds to its log, so they are spaced.
func (f *stateFile) keepSerial(ctx context.Context, sw layout.Switch) error {
	const spacing = 500 * time.Millisecond
	for {
		if err := sw.KeepStateSerial(ctx, f.serial.Load()); err != nil || !elapsed.Pause(ctx, spacing) {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-f.written:
		}
	}
}

func (f *stateFile) size() int64 {
	size, _ := f.file.Seek(0, io.SeekCurrent) // A write would fail too.
	return size
}

func (f *stateFile) rewrite(whole state) (err error) {
	f.closeFile()
	next := f.path + ".new"
	if f.file, err = os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	f.encoder = gob.NewEncoder(f.file)
	if err := cmp.Or(f.encoder.Encode(f.boot), f.encoder.Encode(whole)); err != nil {
		return err
	}
	const slack = 1 << 20
	f.limit = 2*f.size() + slack
	return os.Rename(next, f.path)
}

func (f *stateFile) closeFile() {
	if f.file != nil {
		_ = f.file.Close() // Nothing is buffered.
		f.file = nil
	}
}

func (f *stateFile) close() {
	f.closeFile()
	_ = f.lock.Close() // It ends with the process anyway.
}
