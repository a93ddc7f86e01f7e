package repair

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cairn-sdn/cairn/internal/mirror/archive"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/desk"
	"github.com/cairn-sdn/cairn/internal/storage/snapshot"
)

// readEvidence reads the rivals' trust files, and all the evidence but for archives.
func readEvidence(e *rescue.Evidence, rivals, paths []string) error {
	for _, path := range rivals {
		rival, err := config.ReadTrust(path)
		if err != nil {
			return err
		}
		if e.Trusted.Knows(rival.Roster().Hash[:]) {
			return fmt.Errorf("the trust file already holds the controllers of %s; pass one from before they parted as --trust", path)
		}
		e.Rivals = append(e.Rivals, rival)
	}
	for _, path := range slices.DeleteFunc(slices.Clone(paths), isFolder) {
		if filepath.Ext(path) != desk.Suffix {
			held, err := snapshot.Load(disk, path)
			if err != nil {
				return err
			}
			e.Add(path, held)
		} else if r, err := desk.Read(path); err != nil {
			return err
		} else {
			e.AddReceipt(r)
		}
	}
	return nil
}

// readArchives comes last, since an archive holds no trust file, and the other evidence may bring a newer one.
func readArchives(e *rescue.Evidence, paths []string) error {
	newest := e.Newest()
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
		e.Add(path, snapshot.Snapshot{State: durable.State{Head: head, Lineage: newest.Until(head.Header.Epoch)}})
	}
	return nil
}
