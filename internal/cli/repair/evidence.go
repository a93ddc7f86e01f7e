package repair

import (
	"fmt"
	"io"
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
// A damaged one is read again for as long as the others may lead past the damage.
func readArchives(e *rescue.Evidence, paths []string, warnings io.Writer) error {
	newest, read := e.Newest(), map[string]archive.Salvage{}
	folders := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !isFolder(path) })
	for gained := true; gained; {
		gained = false
		for _, path := range folders {
			last, again := read[path]
			if again && last.Beyond == 0 {
				continue
			}
			s, err := archive.Newest(disk, path, newest, headsIn(e)...)
			if err != nil {
				return fmt.Errorf("%w; if its mirror has followed a change of controllers, pass the mirror's trust file as --trust", err)
			} else if s.View == nil && s.Beyond == 0 {
				return fmt.Errorf("%s holds no archive", path)
			}
			if read[path] = s; durable.Compare(&s.Header, &last.Header) > 0 {
				gained = len(folders) > 1
				e.Add(path, snapshot.Snapshot{State: durable.State{Head: s.Head, Lineage: newest.Until(s.Header.Epoch)}})
			}
		}
	}
	for _, path := range folders {
		if s := read[path]; s.Beyond != 0 {
			fmt.Fprintf(warnings, "The archive in %s goes on to version %d, but it has a gap, or damage in %q. Give another archive too, unless the order keeps that much.\n", path, s.Beyond, s.Damaged)
		}
	}
	return nil
}

func headsIn(e *rescue.Evidence) (heads []durable.Head) {
	for _, b := range e.Backups {
		heads = append(heads, b.Head)
	}
	return heads
}
