package counters

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"log/slog"
	"os"
)

// File keeps the books of the last scrape for the agent's next run. One of any run but the last is not used, since scrapers
// may have seen other numbers since. Nor is one of another boot, so it need not be synced.
type File struct {
	Path, LastRun, Run string
	Log                *slog.Logger
}

type filed struct {
	Run   string
	Books books
}

// load returns nil for a file that is missing, old or cannot be read. The counters then start from zero.
func (f File) load() *books {
	var kept filed
	raw, err := os.ReadFile(f.Path)
	if err != nil || gob.NewDecoder(bytes.NewReader(raw)).Decode(&kept) != nil || kept.Run != f.LastRun {
		return nil
	}
	return &kept.Books
}

func (f File) save(b books) {
	var raw bytes.Buffer
	next := f.Path + ".new"
	err := gob.NewEncoder(&raw).Encode(filed{f.Run, b})
	if err = cmp.Or(err, os.WriteFile(next, raw.Bytes(), 0o600)); err == nil {
		err = os.Rename(next, f.Path)
	}
	// With an older file, the next run would serve less than this one has.
	if err != nil {
		if removal := os.Remove(f.Path); !errors.Is(removal, os.ErrNotExist) {
			f.Log.Warn("the services' counters will start from zero when the agent restarts", "error", errors.Join(err, removal))
		}
	}
}
