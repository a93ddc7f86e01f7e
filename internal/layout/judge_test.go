package layout

import (
	"slices"
	"testing"
)

func TestTheJudgeOfServicesSharesOnlySchemasAndFileReaders(t *testing.T) {
	s := readSource(t)
	for _, imported := range s.imports(t, "lab/check/delivery") {
		if !slices.Contains([]string{"proto/pb", "internal/state/netfile", "lab/workload"}, imported) {
			t.Errorf("the judge imports %s", imported)
		}
	}
	s.forbid(t, []string{"lab/check/delivery"}, internal("controller/paths state/adjacency state/fabric state/lawful state/route state/segment"))
}
