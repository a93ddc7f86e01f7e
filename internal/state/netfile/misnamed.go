package netfile

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// nearName splits a table's name from what browsers, spreadsheets and editors add to it.
var nearName = regexp.MustCompile(`^([a-z]+) *(\(\d+\)|- .*?)?(\.(csv|tsv|txt|xlsx?|ods|numbers))*$`)

// refuseMisnamed reports a file that is surely meant to be the missing one at path: a
// network whose policies were passed over would route round every firewall. Windows ignores letter
// case, and hides the extension that its editors add.
func refuseMisnamed(path string) error {
	dir, name := filepath.Dir(path), filepath.Base(path)
	plural := strings.TrimSuffix(name, ".csv")
	singular := strings.TrimSuffix(strings.NewReplacer("ies", "y", "ches", "ch").Replace(plural), "s")
	entries, _ := os.ReadDir(dir) // Reading the file will tell of a bad folder.
	for _, e := range entries {
		m := nearName.FindStringSubmatch(strings.ToLower(e.Name()))
		if m != nil && (m[1] == plural || m[1] == singular) && e.Name() != name && !e.IsDir() {
			return fmt.Errorf("%s would not be read; name it %s, in CSV form", filepath.Join(dir, e.Name()), name)
		}
	}
	return nil
}
