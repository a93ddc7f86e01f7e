package counters

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"log/slog"
	"os"
)

// File keeps the books of the last scrape for the agent's next run. It is not synced, so one of another boot is not used.
type File struct {
	Path, Boot string
	Log        *slog.Logger
}

type filed struct {
	Boot  string
	Books books
}

// load takes a file that cannot be read for none. The counters then start from zero.
func (f File) load() (_ books, found bool) {
	var kept filed
	raw, err := os.ReadFile(f.Path)
	if err != nil || gob.NewDecoder(bytes.NewReader(raw)).Decode(&kept) != nil || kept.Boot != f.Boot {
		return books{}, false
	}
	return kept.Books, true
}

func (f File) save(b books) {
	var raw bytes.Buffer
	next := f.Path + ".new"
	err := gob.NewEncoder(&raw).Encode(filed{f.Boot, b})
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
