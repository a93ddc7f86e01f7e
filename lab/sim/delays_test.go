package sim

import (
	"testing"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/replica/pace"
	"github.com/cairn-sdn/cairn/lab/kit/must"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// A plot fails its world if it passes the bound.
func TestVoidedOpeningsAndForgeriesStayWithinTheBound(t *testing.T) {
	t.Parallel()
	voids, swamp := []move{{liar: 0, at: 200 * time.Millisecond, voids: true}, {liar: 1, voids: true}}, workload.Lie{Kind: workload.Swamp}
	for name, c := range map[string]struct {
		moves  []move
		voided int
		least  time.Duration
	}{
		"two voided openings": {voids, 2, 150 * time.Millisecond},
		"forgeries":           {[]move{{liar: 0, lie: swamp}, {liar: 1, at: 50 * time.Millisecond, lie: swamp}}, 0, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, voided := must.Get(plotWorld(1, nil)), map[uint64]bool{}
			w.Nodes[6].Watch = func(e *replica.Effects) {
				if e.Status.Complaint == pace.Voided {
					voided[e.Status.Term] = true
				}
			}
			delay := plot{[2]int{0, 2}, c.moves}.play(w)
			if t.Log(delay); w.err != nil || len(voided) != c.voided || delay < c.least {
				t.Errorf("%d openings were voided, and the longest wait was %v: %v", len(voided), delay, w.err)
			}
		})
	}
}
