// Package rescue works on data folders from outside their controller: it
// inspects, backs up and restores them, and recovers a cluster that has lost more
// than f of them for good.
package rescue

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

// Folder is a controller's data folder.
type Folder struct {
	Disk    vfs.FS
	Dir     string
	Owner   store.Owner
	Genesis store.Genesis
}

// Backup returns all that the folder holds. Its controller may be running.
func (f Folder) Backup() (snapshot.Snapshot, error) {
	state, err := store.Inspect(f.Disk, f.Dir, f.Owner, f.Genesis)
	return snapshot.Snapshot{State: state, Member: f.Owner.Member}, err
}

// Inspect is Backup, with the folder's pledges. Its Seal is set if any of those binds it.
func (f Folder) Inspect() (snapshot.Snapshot, error) {
	held, err := f.Backup()
	if err == nil {
		held.Pledges, err = f.Pledges(held.Lineage)
	}
	if i := slices.IndexFunc(held.Pledges, store.Binding); i >= 0 {
		held.Seal = cmp.Or(held.Pledges[i].Token, Running)
	}
	return held, err
}

// Restore fills an empty folder from any controller's backup, once it has checked
// that the trusted lineage leads to it.
func (f Folder) Restore(backup snapshot.Snapshot, trusted *cert.Lineage) error {
	lineage, err := extend(trusted, backup.Lineage)
	if err != nil {
		return err
	}
	if err := checkHead(lineage, backup.Head); err != nil {
		return err
	}
	return store.Restore(f.Disk, f.Dir, f.Owner, durable.State{Head: backup.Head, Lineage: lineage})
}

// extend follows a trusted lineage through the later changes of an untrusted one.
func extend(trusted, other *cert.Lineage) (*cert.Lineage, error) {
	if other.Cluster() != trusted.Cluster() {
		return nil, fmt.Errorf("it is of cluster %.12s, not %.12s", other.Cluster(), trusted.Cluster())
	}
	return trusted.Join(other)
}

// checkHead checks that a head is final.
func checkHead(l *cert.Lineage, head durable.Head) error {
	certified := l.IsAnchor(head.Header)
	if head.Certificate != nil {
		final, err := l.VerifyCommit(head.Certificate)
		if err != nil {
			return fmt.Errorf("version %d is not certified: %w", head.Header.Version(), err)
		}
		certified = final == head.Header
	}
	if !certified {
		return fmt.Errorf("version %d is not certified", head.Header.Version())
	}
	return nil
}

// spares returns cert.ErrVoid if a backup proves a version that the lineage takes back with nobody's consent.
func spares(l *cert.Lineage, backup snapshot.Snapshot) error {
	h := backup.Head.Header
	if roster := l.At(h.Epoch); roster != nil && !backup.Lineage.GivenUp(h) {
		if final, err := roster.VerifyCommit(backup.Head.Certificate); err == nil {
			return l.Spares(final)
		}
	}
	return nil
}
