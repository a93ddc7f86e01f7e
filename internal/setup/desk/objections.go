package desk

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Objections is the file that lists the harms for which a desk last refused one command. The empty name is that of a
// command which runs with no desk, and keeps nothing.
type Objections string

// Objections returns the file for a command, given the words that tell it from others.
func (f Folder) Objections(command ...string) Objections {
	if f == "" {
		return ""
	}
	return Objections(f.beside("objections", fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q", command)))))
}

// beside returns the path of a note of some kind. It is not among the receipts, since each file there may be given to a recovery.
func (f Folder) beside(kind, name string) string {
	receipts, cluster := filepath.Split(string(f))
	return filepath.Join(filepath.Dir(filepath.Clean(receipts)), kind, cluster, name)
}

// Read returns the harms, or nil if the command has not been refused.
func (o Objections) Read() ([]string, error) {
	text, err := os.ReadFile(string(o))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Split(string(text), "\n"), err
}

// Write replaces the harms.
func (o Objections) Write(harms []string) error {
	if o == "" {
		return nil
	}
	return store(string(o), []byte(strings.Join(harms, "\n")))
}

// Forget is for a command that has been carried out.
func (o Objections) Forget() {
	_ = os.Remove(string(o)) // A file that stays can only have a later run refused once.
}
