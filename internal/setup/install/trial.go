// Package install lays out the folders that Cairn's programs run from: all of them at once for a
// trial, or each on the machine where its key is made and stays.
package install

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/store"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
)

const (
	operatorsFolder    = "operators"
	switchesFolder     = "switches"
	applicationsFolder = "applications"

	secret, public, privateFolder = 0o600, 0o644, 0o700
)

// SwitchKeyPath returns where Trial puts a switch's key.
func SwitchKeyPath(dir, name string) string { return filepath.Join(dir, switchesFolder, name+".key") }

// OperatorKeyPath returns where Trial puts the key of operator i, from 1.
func OperatorKeyPath(dir string, i int) string {
	return filepath.Join(dir, operatorsFolder, fmt.Sprintf("operator%d.key", i))
}

// ApplicationKeyPaths returns where Trial puts the key that signs an application's writes, and its reader's key.
func ApplicationKeyPaths(dir, name string) (writer, reader string) {
	return filepath.Join(dir, applicationsFolder, name+".key"), filepath.Join(dir, applicationsFolder, name+".reader")
}

// OnCallKeyPath returns where Trial puts the on-call key.
func OnCallKeyPath(dir string) string { return filepath.Join(dir, operatorsFolder, "oncall.key") }

// Trial writes a whole cluster, with every private key, under dir. It replaces nothing.
//
//	client.toml, key, trust   a reader
//	mirror.toml               a mirror, with that reader's key
//	plan                      the signed founding plan
//	c1/ and so on             a controller: cairn.toml, key, trust, plan and data/
//	operators/                operator1.key and so on, and oncall.key
//	switches/                 NAME.key for each switch
//	applications/             NAME.key and NAME.reader for any application
func Trial(dir string, c *bootstrap.Cluster) error {
	roster := c.Plan.Roster()
	names := []string{config.ClientFile, config.MirrorFile, config.KeyFile, config.TrustFile, config.GenesisFile, operatorsFolder, switchesFolder}
	for _, m := range roster.Members {
		names = append(names, m.Name)
	}
	if err := claim(dir, names...); err != nil {
		return err
	}
	var w writer
	for i := range roster.Members {
		m := &roster.Members[i]
		home := filepath.Join(dir, m.Name)
		w.create(filepath.Join(home, config.KeyFile), config.KeyText(c.Controllers[i]), secret)
		w.create(filepath.Join(home, config.ControllerFile), config.ControllerText(m.Name), public)
		w.founding(home, c.Genesis, c.Lineage())
		w.do(func() error { return createData(filepath.Join(home, config.DataFolder), roster.Cluster, m) })
	}
	for i, key := range c.Operators {
		w.create(OperatorKeyPath(dir, i+1), config.KeyText(key), secret)
	}
	for _, a := range c.Applications {
		writer, reader := ApplicationKeyPaths(dir, a.Name)
		w.create(writer, config.KeyText(a.Key), secret)
		w.create(reader, config.KeyText(a.Reader), secret)
	}
	w.create(OnCallKeyPath(dir), config.KeyText(c.OnCall), secret)
	w.do(func() error { return os.Mkdir(filepath.Join(dir, switchesFolder), privateFolder) })
	for i, key := range c.Switches {
		// A sync for each of many thousand files would take most of a minute.
		w.do(func() error {
			return os.WriteFile(SwitchKeyPath(dir, c.Plan.Switch(ident.Switch(i)).Name), config.KeyText(key), secret)
		})
	}
	w.founding(dir, c.Genesis, c.Lineage())
	w.create(filepath.Join(dir, config.KeyFile), config.KeyText(c.Reader), secret)
	w.create(filepath.Join(dir, config.ClientFile), config.ClientText(), public)
	w.create(filepath.Join(dir, config.MirrorFile), config.MirrorText(), public)
	return w.err
}

func createData(dir string, cluster ident.Cluster, m *cert.Member) error {
	owner := store.Owner{Cluster: cluster, Member: m.ID}
	if err := store.Create(vfs.OS{}, dir, owner, m.FirstIncarnation); err != nil {
		return err
	}
	return store.Vouch(vfs.OS{}, dir)
}

// claim checks, before anything is written, that the names are distinct and free in dir.
func claim(dir string, names ...string) error {
	seen := map[string]bool{}
	for _, name := range names {
		path := filepath.Join(dir, name)
		if seen[name] {
			return fmt.Errorf("%s is needed for something else; choose another name", path)
		}
		seen[name] = true
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists; choose another folder", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// writer makes files until the first failure.
type writer struct{ err error }

func (w *writer) do(step func() error) {
	if w.err == nil {
		w.err = step()
	}
}

func (w *writer) create(path string, content []byte, perm os.FileMode) {
	w.do(func() error { return vfs.OS{}.MkdirAll(filepath.Dir(path)) })
	w.do(func() error { return config.CreateFile(path, content, perm) })
}

func (w *writer) founding(dir string, genesis []byte, lineage *cert.Lineage) {
	w.create(filepath.Join(dir, config.GenesisFile), genesis, public)
	w.create(filepath.Join(dir, config.TrustFile), lineage.Bytes(), public)
}
