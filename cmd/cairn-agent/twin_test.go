package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACopyOfAKeysFileIsLockedToo(t *testing.T) {
	running := 0
	for range 2 {
		path := filepath.Join(t.TempDir(), "key")
		must.Pass(t, os.WriteFile(path, []byte("one key"), 0o600))
		if lock, err := lockKey(path); err == nil {
			running++
			t.Cleanup(func() { must.Pass(t, lock.Close()) })
		}
	}
	known.Bug(t, "copied-key-passes-lock", "the agents that may run with one key, beyond one", running-1, 1)
}
