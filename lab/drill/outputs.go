package drill

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cairn-sdn/cairn/internal/config"
	"github.com/cairn-sdn/cairn/lab/history"
	"github.com/cairn-sdn/cairn/lab/runfolder"
)

// out is the path of a folder for a drill's outputs.
type out string

func (o out) history() string  { return filepath.Join(string(o), "history") }
func (o out) export() string   { return filepath.Join(string(o), "export") }
func (o out) logs() string     { return filepath.Join(string(o), "logs") }
func (o out) profiles() string { return filepath.Join(string(o), "profiles") }
func (o out) result() string   { return filepath.Join(string(o), "result.json") }
func (o out) report() string   { return filepath.Join(string(o), "report.html") }

// exportedVersion is written last by the export command, so it also shows that the export is whole.
func (o out) exportedVersion() string { return filepath.Join(o.export(), "version") }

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
		"result.json", "report.html", "history/*.rec", "export/c[0-9]*/*.csv", "export/c[0-9]*", "export/version",
		"profiles/*.pprof", "logs/c[0-9]*.log", "logs/switches-*.log", "logs/readers.log", "logs/mirror.log",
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
