package layout

import (
	"os"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestTheJournalsIndexListsEveryDecision(t *testing.T) {
	index := string(must.Get(os.ReadFile("../../journal/README.md")))
	for _, file := range must.Get(os.ReadDir("../../journal")) {
		if name := file.Name(); strings.HasSuffix(name, ".md") && name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("journal/README.md needs a line for %s", name)
		}
	}
}
