package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// newSuffix ends the name of a backup until it has been read back.
const newSuffix = ".new"

// SaveBackup writes a backup at path. It replaces only a backup of the same cluster that is no newer,
// and only once the new one is on the disk and has been read back, so a crash or a full disk leaves a good copy.
// The caller keeps other writers of path away.
func SaveBackup(disk vfs.FS, path string, backup snapshot.Snapshot) error {
	if Superseded(backup) {
		backup.Lineage = backup.Lineage.Until(backup.Head.Header.Epoch)
	}
	if err := CheckBackup(backup); err != nil {
		return err
	}
	if err := cmp.Or(store.RefuseVital(disk, path), checkReplaceable(disk, path, backup)); err != nil {
		return err
	}
	fresh := path + newSuffix
	if err := backup.Save(disk, fresh); err != nil {
		return err
	}
	if _, err := snapshot.Load(disk, fresh); err != nil {
		return errors.Join(fmt.Errorf("the new backup does not read back: %w", err), disk.Remove(fresh))
	}
	return vfs.RenameDurably(disk, fresh, path)
}

// Superseded reports whether a folder holds versions that a recovery has given up. It may be their only copy, so
// SaveBackup saves it as it was before it heard of that recovery.
func Superseded(held snapshot.Snapshot) bool { return held.Lineage.GivenUp(held.Head.Header) }

// CheckBackup returns nil if a backup can be restored by those who trust its lineage.
func CheckBackup(backup snapshot.Snapshot) error {
	if err := checkHead(backup.Lineage, backup.Head); err != nil {
		return fmt.Errorf("such a backup could not be restored, as %w; back up a controller that has caught up", err)
	}
	return nil
}

func checkReplaceable(disk vfs.FS, path string, backup snapshot.Snapshot) error {
	old, err := snapshot.Load(disk, path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil && !errors.Is(err, snapshot.ErrDamaged):
		return err
	case old.Lineage == nil || old.Segment != 0 || old.Seal != "":
		return fmt.Errorf("%s exists and is not a backup, or is too damaged to tell; choose another name, or delete it", path)
	case old.Lineage.Cluster() != backup.Lineage.Cluster():
		return fmt.Errorf("%s is a backup of cluster %.12s; choose another name", path, old.Lineage.Cluster())
	case errors.Is(err, snapshot.ErrDamaged):
		return nil // Its view is damaged, so any backup is better.
	case backup.Memory.GetLost() != "":
		return fmt.Errorf("%s is kept, since this controller has lost its memory and may be far behind; back up another controller", path)
	case backup.Memory.GetFork() != nil && old.Memory.GetFork() == nil:
		return fmt.Errorf("%s is kept, since this controller has halted, and may be on another branch of the log; choose another name", path)
	}
	if err := spares(backup.Lineage, old); err != nil {
		return fmt.Errorf("%s is kept, since %w; back up another controller", path, err)
	}
	// After a recovery that lost versions, a later epoch may be at a lower version.
	was, is := old.Head.Header, backup.Head.Header
	if was.Epoch > is.Epoch || was.Epoch == is.Epoch && was.Version() > is.Version() {
		return fmt.Errorf("%s is kept, since it holds version %d of epoch %d, and this controller only version %d of epoch %d; back up another controller",
			path, was.Version(), was.Epoch, is.Version(), is.Epoch)
	}
	return nil
}
