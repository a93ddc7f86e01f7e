package known

import (
	"os"
	"strings"
	"testing"
)

// Shows says how surely a case shows its bug.
type Shows int

// A case that shows it only Sometimes needs a race or a kind of machine.
const (
	Always Shows = iota
	Sometimes
)

// Cases reads the list of the cases of open bugs, lab/cases/open.txt. It returns them by AREA/NAME.
func Cases(tb testing.TB, path string) map[string]Shows {
	tb.Helper()
	list, err := os.ReadFile(path)
	if err != nil {
		tb.Fatal(err)
	}
	open := map[string]Shows{}
	for line := range strings.Lines(string(list)) {
		name, sometimes := strings.CutSuffix(strings.TrimSpace(line), " sometimes")
		if open[name] = Always; sometimes {
			open[name] = Sometimes
		}
	}
	return open
}
