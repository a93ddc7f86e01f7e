package main

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
)

const lockPause = 10 * time.Millisecond

var errRunning = errors.New("another agent is running with this key; stop it first, since two would take the switch out of use until it had a new key")

// lockKey keeps other agents from a key: by its file, which containers may share, and by its name, which copies of the file share.
// It gives one that is stopping a little time to end.
func lockKey(path string, key agent.Key) (unlock func(), _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	file := flock.New(path, flock.SetFlag(os.O_RDONLY))
	if _, err := file.TryLockContext(ctx, lockPause); errors.Is(err, context.DeadlineExceeded) {
		return nil, errRunning
	} else if err != nil {
		return nil, err
	}
	name, err := io.Closer(nil), errRunning
	for again := true; again; again = errors.Is(err, errRunning) && elapsed.Pause(ctx, lockPause) {
		name, err = takeName(key, func(user int) bool { return user == 0 || user == os.Geteuid() })
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() { _, _ = name.Close(), file.Close() }, nil // The process is ending, which frees them anyway.
}
