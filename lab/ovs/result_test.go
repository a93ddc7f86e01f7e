package ovs

import (
	"errors"
	"testing"

	"github.com/cairn-sdn/cairn/lab/ovs/census"
)

func TestOneSlowCutKeepsADrillFromPassing(t *testing.T) {
	for _, c := range []struct {
		Cut
		violations, unjudged int
	}{
		{Cut{RestoredMS: 2000}, 0, 0},
		{Cut{RestoredMS: 2000, WithheldMS: 1500}, 0, 0},
		{Cut{RestoredMS: 2001}, 1, 0},
		{Cut{RestoredMS: 2600, WithheldMS: 200}, 1, 0},
		{Cut{RestoredMS: 2600, WithheldMS: 400}, 0, 1},
	} {
		c.Detour = detour
		quick := Cut{Detour: detour, RestoredMS: 50, FailedOver: 1}
		r := Result{
			Run:       Run{Packets: census.Counts{TCP: 1}, Liars: []string{"c1"}, Convicted: []string{"c1"}, RulesRefused: 1, Cuts: []Cut{quick, c.Cut, quick}},
			Unchecked: Run{Packets: census.Counts{Bypassed: 1}},
		}
		if r.judge(); len(r.Violations) != c.violations || len(r.NotJudged) != c.unjudged {
			t.Errorf("%+v gives %q, and leaves %q", c.Cut, r.Violations, r.NotJudged)
		}
		if err := r.verdict(); (err == nil) != (c.violations+c.unjudged == 0) || errors.Is(err, ErrNotJudged) != (c.unjudged > 0) {
			t.Errorf("%+v ends with %v", c.Cut, err)
		}
	}
}
