package known

import (
	"iter"
	"os"
	"slices"
	"strings"
	"testing"
)

// Cases reads the list of the cases of open bugs, lab/cases/open.txt. It gives each as AREA/NAME.
func Cases(tb testing.TB, path string) iter.Seq[string] {
	tb.Helper()
	list, err := os.ReadFile(path)
	if err != nil {
		tb.Fatal(err)
	}
	var names []string
	for line := range strings.Lines(string(list)) {
		names = append(names, strings.TrimSuffix(strings.TrimSpace(line), " sometimes"))
	}
	return slices.Values(names)
}
