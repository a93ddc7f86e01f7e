package netfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// refuseMisnamed reports a file that is surely meant to be the missing one at path: a
// network whose policies were passed over would route round every firewall. Windows ignores letter
// case, and hides the extension that its editors add.
func refuseMisnamed(path string) error {
	dir, name := filepath.Dir(path), filepath.Base(path)
	entries, _ := os.ReadDir(dir) // Reading the file will tell of a bad folder.
	for _, e := range entries {
		if rest, ok := strings.CutPrefix(strings.ToLower(e.Name()), name); ok && e.Name() != name && (rest == "" || rest == ".csv" || rest == ".txt") {
			return fmt.Errorf("%s would not be read; name it %s", filepath.Join(dir, e.Name()), name)
		}
	}
	return nil
}
