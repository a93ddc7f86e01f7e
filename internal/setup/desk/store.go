package desk

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/cairn-sdn/cairn/internal/setup/config"
)

// store durably writes DESK/KIND/CLUSTER/FILE. What root makes there goes to the desk's owner, who could not otherwise go on using it.
func store(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := config.ReplaceFile(path, content); err != nil || os.Geteuid() != 0 {
		return err
	}
	dir := filepath.Dir(filepath.Dir(filepath.Dir(path)))
	desk, err := os.OpenRoot(dir) // No link leads out of it.
	if err != nil {
		return err
	}
	defer desk.Close()
	info, err := desk.Stat(".")
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	name, err := filepath.Rel(dir, path)
	for ; err == nil && owner.Uid != 0 && name != "."; name = filepath.Dir(name) {
		err = desk.Lchown(name, int(owner.Uid), int(owner.Gid))
	}
	return err
}
