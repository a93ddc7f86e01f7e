package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Inherit is Create for a member that replaces the owner of a folder. It keeps the view and the blocks, so that it
// need fetch nothing, and has promised nothing. It loads no view, and so is quick at any size.
func Inherit(disk vfs.FS, dir string, former, heir Owner, incarnation uint64) error {
	f := folder{disk, dir, former}
	return f.explain(f.whileLocked(func() error {
		if damage, err := f.checkOwner(); err != nil || damage != "" {
			return fmt.Errorf("its owner is in doubt: %w", cmp.Or(err, errors.New(damage)))
		}
		first, err := snapshot.SegmentAfter(disk, f.path(snapshotFile))
		if errors.Is(err, fs.ErrNotExist) {
			first, err = firstSegment, nil
		}
		if err := cmp.Or(err, f.refuseSealed()); err != nil {
			return err
		}
		contents := f.readLog(first)
		if contents.err != nil {
			return contents.err
		}
		log, err := contents.tail.Open(wal.DefaultSegmentSize)
		if err != nil {
			return err
		}
		if err := f.beginMemory(log, incarnation); err != nil {
			return err
		}
		return heir.save(disk, dir)
	}))
}

// beginMemory records that an incarnation has promised nothing, and closes the log.
func (f folder) beginMemory(log *wal.Log, incarnation uint64) error {
	s := Store{folder: f, log: log}
	return errors.Join(s.Append([]*pb.Record{{Kind: &pb.Record_Memory{Memory: &pb.Memory{Incarnation: incarnation}}}}), log.Close())
}

// heirOf returns the folder's owner in place of any member that it may have inherited a snapshot from: an earlier one that it has
// never served beside. No promise can pass to the owner by that, since another's memory is of another incarnation.
func (f folder) heirOf(m ident.Member, lineage *cert.Lineage) ident.Member {
	for r := range lineage.Rosters() {
		if r.Member(m) != nil && r.Member(f.owner.Member) != nil {
			return m
		}
	}
	return max(m, f.owner.Member)
}
