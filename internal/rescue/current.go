package rescue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// CurrentPath answers a controller's own key with the header of its latest version, if that is fresh.
const CurrentPath = "/current"

// currentPatience outlasts a change of leader, and a folder's lag behind its controller.
const currentPatience = 10 * time.Second

// ErrNotCurrent means that a backup may lack versions that were saved before it was taken.
var ErrNotCurrent = errors.New("it is not known to be current")

// Outdated returns what a folder or a backup itself shows against its being current, or nil.
func Outdated(held snapshot.Snapshot) error {
	switch {
	case held.Memory.GetLost() != "":
		return errors.New("the controller has lost its memory and may be far behind")
	case held.Memory.GetFork() != nil:
		return errors.New("the controller has halted, since the log has forked")
	case Superseded(held):
		return fmt.Errorf("a recovery has given up its versions after %d, whose plan 'cairnctl plan export --backup' shows", held.Lineage.LastKept(held.Head.Header.Epoch))
	case held.Member != 0 && held.Lineage.Roster().Member(held.Member) == nil:
		return errors.New("the controller has been removed from the cluster")
	}
	return nil
}

// CurrentBackup is Backup, and also returns a doubt unless that holds all that was saved when it began. No folder shows that by
// itself: its time is by another machine's clock, and it moves on while it catches up. So its controller is asked, with its own key.
func (f Folder) CurrentBackup(ctx context.Context, own Remote) (backup snapshot.Snapshot, doubt, err error) {
	asking, cancel := context.WithTimeout(ctx, currentPatience)
	defer cancel()
	current, unknown := own.current(asking)
	waiting, cancel := context.WithTimeout(ctx, currentPatience)
	defer cancel()
	for tries := 1; ; tries++ {
		if backup, err = f.Backup(); err != nil {
			return backup, nil, err
		}
		held := backup.Head.Header
		if doubt = Outdated(backup); doubt != nil {
			return backup, doubt, nil
		}
		switch {
		case unknown != nil:
			return backup, fmt.Errorf("%w: %w", ErrNotCurrent, unknown), nil
		case held == current || held.Epoch >= current.Epoch && held.Version() > current.Version():
			return backup, nil, nil
		case tries > 1 && !elapsed.Pause(waiting, againAfter): // One reading of a large view may take all the time.
			return backup, fmt.Errorf("%w: the controller has version %d, and is not writing to %s", ErrNotCurrent, current.Version(), f.Dir), nil
		}
	}
}

func (r Remote) current(ctx context.Context) (h cert.Header, err error) {
	var refusal error
	for {
		status, err := r.post(ctx, CurrentPath, nil, func(body io.Reader) error {
			raw, err := io.ReadAll(io.LimitReader(body, cert.HeaderSize))
			if err == nil {
				h, err = cert.ParseHeader(raw)
			}
			return err
		})
		switch {
		case status == 0 && refusal == nil:
			return h, fmt.Errorf("the controller does not answer: %w", err)
		case status == StatusAgain:
			refusal = fmt.Errorf("the controller says %w", err)
		case status != 0:
			return h, err
		}
		if !elapsed.Pause(ctx, againAfter) {
			return h, refusal
		}
	}
}
