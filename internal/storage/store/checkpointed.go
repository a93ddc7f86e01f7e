package store

import (
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
)

// Checkpointed returns the place of a folder's last checkpoint, after which a start replays the log. The folder may be in use.
func Checkpointed(disk vfs.FS, dir string, owner Owner, genesis Genesis) (durable.Place, error) {
	f := folder{disk, dir, owner}
	c, err := f.readBase(genesis, func(wal.Segment) {})
	return c.base.Head.Place(), f.explain(err)
}
