package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/storage/vfs"
	"github.com/cairn-sdn/cairn/internal/storage/wal"
)

const sealPrefix = "cairn seal, format 1, token "

// ErrSealed refuses to run a controller whose folder is evidence in a recovery.
var ErrSealed = errors.New("it is sealed for a recovery, and must not vote again in its epoch: " +
	"run 'cairnctl recover apply' on it, or, if the recovery is abandoned, 'cairnctl recover unseal'")

// Seal stops a folder from opening, and returns what it holds, with a token that
// names this one unbroken sealing. Its controller must be stopped.
func Seal(disk vfs.FS, dir string, owner Owner, genesis Genesis) (state durable.State, token string, err error) {
	f := folder{disk, dir, owner}
	err = f.whileLocked(func() (err error) {
		if state, err = f.inspect(genesis); err != nil {
			return err
		}
		if token, err = f.seal(); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		token = rand.Text()
		return f.writeSeal(token)
	})
	return state, token, f.explain(err)
}

// SealAs seals the folder of a stopped controller under a token, in place of any other.
func SealAs(disk vfs.FS, dir, token string) error {
	f := folder{disk: disk, dir: dir}
	return f.explain(f.whileLocked(func() error { return f.writeSeal(token) }))
}

func (f folder) writeSeal(token string) error {
	return vfs.WriteBytes(f.disk, f.path(sealFile), []byte(sealPrefix+token+"\n"))
}

// SealOf returns the token of a folder's seal, or "" if it has none.
func SealOf(disk vfs.FS, dir string) (string, error) {
	token, err := folder{disk: disk, dir: dir}.seal()
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return token, err
}

// Unseal lets a folder open again. It does nothing to one that is not sealed.
func Unseal(disk vfs.FS, dir string) error {
	f := folder{disk: disk, dir: dir}
	if err := vfs.RemoveIfThere(disk, f.path(sealFile)); err != nil {
		return f.explain(err)
	}
	return f.explain(disk.SyncDir(dir))
}

// OpenSealed is [Open] for a recovery, which alone may change a sealed folder.
func OpenSealed(disk vfs.FS, dir string, owner Owner, genesis Genesis) (*Store, durable.State, error) {
	return folder{disk, dir, owner}.openIf(func() error { return nil }, genesis, wal.DefaultSegmentSize)
}

func (f folder) seal() (token string, err error) {
	content, err := vfs.ReadFile(f.disk, f.path(sealFile))
	if err != nil {
		return "", err
	}
	token, ok := strings.CutPrefix(strings.TrimSpace(string(content)), sealPrefix)
	if !ok {
		return "", fmt.Errorf("its seal is damaged, or needs a newer release, but %w", ErrSealed)
	}
	return token, nil
}

func (f folder) refuseSealed() error {
	token, err := SealOf(f.disk, f.dir)
	if token != "" {
		return ErrSealed
	}
	return err
}
