package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// The second liar learns to be slow only in spells. It must cost little for as long as it keeps its term.
func TestALeaderThatCreepsInSpellsStaysWithinTheTarget(t *testing.T) {
	t.Parallel()
	const longest = 250 * time.Millisecond
	s, _ := attack(t, 0, 10*time.Second, lieOf(workload.Creep), lieOf(workload.Creep))
	if term := s.Nodes[6].Status.Term; term < 2 {
		t.Errorf("the first liar still leads term %d", term)
	}
	if t.Log(s.slowest(), s.Nodes[6].Status.Term); s.slowest() > longest {
		t.Errorf("a report waited for more than %v", longest)
	}
}
