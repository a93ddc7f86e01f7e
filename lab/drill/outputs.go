package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

// out is the path of a folder for a drill's outputs.
type out string

func (o out) history() string  { return filepath.Join(string(o), "history") }
func (o out) export() string   { return filepath.Join(string(o), "export") }
func (o out) logs() string     { return filepath.Join(string(o), "logs") }
func (o out) profiles() string { return filepath.Join(string(o), "profiles") }
func (o out) result() string   { return filepath.Join(string(o), "result.json") }
func (o out) report() string   { return filepath.Join(string(o), "report.html") }

func (o out) exportedVersion() string { return filepath.Join(o.export(), "version") }

// sealExport shows that the export has ended, and whom it asked. One that failed gets an empty folder,
// which the checker holds against an honest controller, and not against a liar.
func (o out) sealExport(version uint64, asked []string) error {
	for _, name := range asked {
		if err := os.MkdirAll(filepath.Join(o.export(), name), 0o755); err != nil {
			return err
		}
	}
	return os.WriteFile(o.exportedVersion(), fmt.Appendln(nil, version), 0o644)
}

func (o out) run() runfolder.Dir { return runfolder.Dir(filepath.Join(string(o), "run")) }

// folders says where a rig writes. History and profiles may be empty.
type folders struct {
	run                     runfolder.Dir
	logs, history, profiles string
}

func (o out) folders(run runfolder.Dir, profile bool) folders {
	to := folders{run: run, logs: o.logs(), history: o.history()}
	if profile {
		to.profiles = o.profiles()
	}
	return to
}

// clear removes what an earlier drill left, and nothing else.
func (o out) clear() error {
	for _, pattern := range []string{
		"result.json", "report.html", "history/*.rec", "export/c[0-9]*/*.csv", "export/c[0-9]*/version", "export/c[0-9]*", "export/version",
		"profiles/*.pprof", "logs/c[0-9]*.log", "logs/switches-*.log", "logs/readers.log", "logs/writers.log", "logs/mirror.log",
	} {
		names, _ := fs.Glob(os.DirFS(string(o)), pattern) // the patterns are well formed
		for _, name := range names {
			if err := os.Remove(filepath.Join(string(o), name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// adopt copies the founding plan and trust into the history.
func (o out) adopt(dir runfolder.Dir) error {
	p, err := os.ReadFile(dir.Path(config.GenesisFile))
	trust, trustErr := os.ReadFile(dir.Path(config.TrustFile))
	if err := errors.Join(err, trustErr, os.MkdirAll(o.history(), 0o755)); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(o.history(), history.PlanFile), p, 0o644),
		os.WriteFile(filepath.Join(o.history(), history.TrustFile), trust, 0o644))
}
