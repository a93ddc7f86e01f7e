package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACopyOfAKeysFileIsLockedToo(t *testing.T) {
	lockCopy := func(key agent.Key) (func(), error) {
		path := filepath.Join(t.TempDir(), "key")
		must.Pass(t, os.WriteFile(path, nil, 0o600))
		return lockKey(path, key)
	}
	key := keys.Generate[keys.Switch]()
	unlock := must.Get(lockCopy(key))
	if _, err := lockCopy(key); !errors.Is(err, errRunning) {
		t.Errorf("a copy gives %v", err)
	}
	must.Get(lockCopy(keys.Generate[keys.Switch]()))()
	unlock()
	must.Get(lockCopy(key))()
}

func TestAStrangerWhoTakesAKeysNameStopsNoAgent(t *testing.T) {
	key := keys.Generate[keys.Switch]()
	for range 2 {
		held, err := takeName(key, func(int) bool { return false })
		must.Pass(t, err)
		t.Cleanup(func() { must.Pass(t, held.Close()) })
	}
}
