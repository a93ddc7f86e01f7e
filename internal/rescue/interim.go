package rescue

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// interimFile holds a survivor's last certified version. Readers follow no order until it has a block, and are given that meanwhile.
const interimFile = "interim"

// keepInterim saves the head that a recovery replaces, unless that was given up, or lists keys that the order revokes.
// After a loss only a survivor's counts, since any other may be as old as a backup.
func (f Folder) keepInterim(order *Order, held durable.State, recovered *cert.Lineage) error {
	path := filepath.Join(f.Dir, interimFile)
	if recovered.GivenUp(held.Head.Header) || len(order.Roster.Terms.Revoked) > 0 || !order.Lossless() && order.survivor(f.Owner.Member) == nil {
		return vfs.RemoveIfThere(f.Disk, path)
	}
	head := held.Head.Certified(held.Lineage)
	if head.Certificate == nil { // An earlier order may have had no block either, and then its file serves.
		return nil
	}
	interim := snapshot.Snapshot{State: durable.State{Head: head, Lineage: held.Lineage.Until(head.Header.Epoch)}}
	return vfs.Quickly.WriteFile(f.Disk, path, interim.Write)
}

// Interim returns the version to show in place of an order's anchor, or else one with no View. Once any block has followed, it frees the space.
func (f Folder) Interim(held durable.State) (durable.Head, error) {
	path := filepath.Join(f.Dir, interimFile)
	if !held.Lineage.IsOrdered(held.Head.Header) {
		return durable.Head{}, vfs.RemoveIfThere(f.Disk, path)
	}
	interim, err := snapshot.Load(f.Disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return durable.Head{}, nil
	} else if err == nil {
		err = checkHead(held.Lineage, interim.Head)
	}
	if err != nil {
		return durable.Head{}, err
	}
	if !onlyOrdersSince(held.Lineage.Until(held.Head.Header.Epoch), interim.Head.Header) {
		return durable.Head{}, vfs.RemoveIfThere(f.Disk, path)
	}
	return interim.Head, nil
}

// onlyOrdersSince reports whether the epochs after a version's have no blocks, and orders began them all, but for one that the version itself began.
func onlyOrdersSince(l *cert.Lineage, h cert.Header) bool {
	before := l.BeforeOrder()
	if before == nil {
		anchor, _ := l.Anchor()
		return anchor.Height == h.Version()
	}
	anchor, _ := before.Anchor()
	return before.Roster().Epoch == h.Epoch || l.Roster().Kept() <= anchor.Height && onlyOrdersSince(before, h)
}
