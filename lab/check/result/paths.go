package result

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/internal/state/netfile"
	"github.com/cairn-sdn/cairn/lab/check/delivery"
)

// PathsFile is the table of an export that has each service's path.
const PathsFile = "paths.csv"

// ending is what the exports' paths are held against.
type ending struct {
	paths    []delivery.Path
	followed []time.Duration
	// unsaved is when the first report after the schedule was signed that has no receipt. The exports may lack what it did.
	unsaved time.Duration
	// unknown names the services whose last write has no known outcome, and unheard the switches that the view may be wrong about:
	// those that end dead, and one whose key is stolen.
	unknown, unheard map[string]bool
}

// CheckPaths compares the paths.csv of each honest controller's folder in dir with the paths that the judge has followed.
// It returns how many rows it compared.
func (r *Result) CheckPaths(dir string) (compared int) {
	folders, _ := os.ReadDir(dir) // The checker tells of a folder that cannot be read.
	for _, folder := range folders {
		if !folder.IsDir() || slices.Contains(r.Liars, folder.Name()) {
			continue
		}
		exported := map[string]string{}
		err := netfile.ReadTable(filepath.Join(dir, folder.Name(), PathsFile), netfile.Schema{Required: []string{"name", "path"}}, func(row *netfile.Row) {
			exported[strings.Clone(row.Text(0))] = strings.Clone(row.Text(1))
		})
		if err != nil {
			r.Violations = append(r.Violations, fmt.Sprintf("export: %s: %v", folder.Name(), err))
			continue
		}
		rows, wrong := r.ending.compare(exported)
		if compared += rows; len(wrong) > 0 {
			r.Violations = append(r.Violations, fmt.Sprintf("export: %s: %d paths are not those of the switches' rules: %s", folder.Name(), len(wrong), strings.Join(wrong[:min(3, len(wrong))], "; ")))
		}
	}
	return compared
}

// compare empties exported.
func (e *ending) compare(exported map[string]string) (rows int, wrong []string) {
	isUnheard := func(sw string) bool { return e.unheard[sw] }
	for i, p := range e.paths {
		path, listed := exported[p.Name]
		delete(exported, p.Name)
		switch {
		case !listed:
			wrong = append(wrong, p.Name+" is missing")
		case path == p.Path:
		case e.followed[i] >= e.unsaved, slices.ContainsFunc(strings.Fields(path+" "+p.Path), isUnheard):
			continue
		default:
			wrong = append(wrong, fmt.Sprintf("%s has %q, and its packets take %q", p.Name, path, p.Path))
		}
		rows++
	}
	for name := range exported {
		if !e.unknown[name] {
			wrong = append(wrong, name+" is no service")
		}
	}
	slices.Sort(wrong)
	return rows, wrong
}
