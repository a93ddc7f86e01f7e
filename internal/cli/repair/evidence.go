package repair

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// evidence is what a recovery is drafted from.
type evidence struct {
	trusted *cert.Lineage
	// rivals are the histories that the operators give up. What comes from one of them is passed over.
	rivals []*cert.Lineage
	// backups are by the name that errors give them.
	backups  map[string]snapshot.Snapshot
	receipts []desk.Receipt
}

func (e *evidence) ofRival(l *cert.Lineage) bool {
	roster := l.Roster().Hash[:]
	return !e.trusted.Knows(roster) && slices.ContainsFunc(e.rivals, func(rival *cert.Lineage) bool { return rival.Knows(roster) })
}

func (e *evidence) add(name string, held snapshot.Snapshot) {
	if !e.ofRival(held.Lineage) {
		e.backups[name] = held
	}
}

// newest returns the trusted lineage, as far as the evidence leads it on.
func (e *evidence) newest() *cert.Lineage {
	newest := e.trusted
	lead := func(other *cert.Lineage) {
		if next, err := newest.Join(other); err == nil { // rescue.Gather deals with the rest.
			newest = next
		}
	}
	for _, held := range e.backups {
		lead(held.Lineage)
	}
	for _, r := range e.receipts {
		lead(r.Lineage)
	}
	return newest
}

// read reads the rivals' trust files, and all the evidence but for archives.
func (e *evidence) read(rivals, paths []string) error {
	for _, path := range rivals {
		rival, err := config.ReadTrust(path)
		if err != nil {
			return err
		}
		if e.trusted.Knows(rival.Roster().Hash[:]) {
			return fmt.Errorf("the trust file already holds the controllers of %s; pass one from before they parted as --trust", path)
		}
		e.rivals = append(e.rivals, rival)
	}
	for _, path := range slices.DeleteFunc(slices.Clone(paths), isFolder) {
		if filepath.Ext(path) != desk.Suffix {
			held, err := snapshot.Load(disk, path)
			if err != nil {
				return err
			}
			e.add(path, held)
		} else if r, err := desk.Read(path); err != nil {
			return err
		} else if !e.ofRival(r.Lineage) {
			e.receipts = append(e.receipts, r)
		}
	}
	return nil
}

// readArchives comes last, since an archive holds no trust file, and the other evidence may bring a newer one.
func (e *evidence) readArchives(paths []string) error {
	newest := e.newest()
	for _, path := range paths {
		if !isFolder(path) {
			continue
		}
		head, err := archive.Newest(disk, path, newest)
		if err != nil {
			return fmt.Errorf("%w; if its mirror has followed a change of controllers, pass the mirror's trust file as --trust", err)
		} else if head.View == nil {
			return fmt.Errorf("%s holds no archive", path)
		}
		e.add(path, snapshot.Snapshot{State: durable.State{Head: head, Lineage: newest.Until(head.Header.Epoch)}})
	}
	return nil
}
