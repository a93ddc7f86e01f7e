package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// A drill's record does not say which of a liar's batches were forged, so its checker passes over these liars.
func TestNoSecondLieSheltersAForger(t *testing.T) {
	t.Parallel()
	for _, kind := range Lies {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			s := stage(t, Config{Seed: 1})
			liar := s.Nodes[3]
			gang := NewGang(liar)
			s.boot().Load(60)
			gang.Lie(liar, lieOf(kind))
			gang.Lie(liar, lieOf(workload.Forge))
			s.await("it is convicted", 2*time.Second, func() bool { return len(s.convicted()) > 0 })
			s.wantConvicted(liar)
		})
	}
}
