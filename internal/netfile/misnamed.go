package netfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// refuseMisnamed reports a file that is surely meant to be the one named, when that is missing: a
// network whose policies were passed over would route round every firewall. Windows ignores letter
// case, and hides the extension that its editors add.
func refuseMisnamed(dir, name string) error {
	if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
		return nil
	}
	entries, _ := os.ReadDir(dir) // Reading the file will tell of a bad folder.
	for _, e := range entries {
		if rest, ok := strings.CutPrefix(strings.ToLower(e.Name()), name); ok && (rest == "" || rest == ".csv" || rest == ".txt") {
			return fmt.Errorf("%s would not be read; name it %s", filepath.Join(dir, e.Name()), name)
		}
	}
	return nil
}
