package install

import (
	"fmt"
	"os"
	"syscall"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/storage/store"
)

// Genesis returns a function that reads the founding state from the plan at path, for a data folder
// that turns out to have no snapshot.
func Genesis(path string, trusted *cert.Lineage) store.Genesis {
	return func() (durable.Head, *cert.Lineage, error) {
		p, err := config.ReadGenesis(path, trusted)
		if err != nil {
			return durable.Head{}, nil, err
		}
		head, lineage := durable.Founding(p)
		return head, lineage, nil
	}
}

// CheckUser refuses to let root write in another user's folder, since a service that runs as
// that user could not open the new files.
func CheckUser(dir string) error {
	if info, err := os.Stat(dir); err == nil && os.Geteuid() == 0 {
		if owner := info.Sys().(*syscall.Stat_t).Uid; owner != 0 {
			return fmt.Errorf("%s belongs to user %d, who could not open files that root writes there; run this with sudo -u '#%[2]d'", dir, owner)
		}
	}
	return nil
}
