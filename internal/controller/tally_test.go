package controller

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestWhatMayOnlyBeLateIsCountedAgainstItsSenderAndIsNoOffence(t *testing.T) {
	m := newMetrics()
	newTally(func(string) bool { return true }, m, slog.New(slog.DiscardHandler)).record("c2", fmt.Errorf("%w: %w", errDoubtful, view.ErrReplayed))
	counts := map[string]float64{}
	for _, family := range must.Get(m.registry.Gather()) {
		for _, series := range family.Metric {
			if labels := series.Label; len(labels) == 1 && labels[0].GetName() == "from" {
				counts[family.GetName()+" "+labels[0].GetValue()] = series.Counter.GetValue()
			}
		}
	}
	if len(counts) != 1 || counts["cairn_doubts_total c2"] != 1 {
		t.Errorf("it counts %v", counts)
	}
}
