package sim

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestChaos(t *testing.T) {
	result := Campaign{Seeds: 70, Workers: 4}.Run(t.Context())
	for _, f := range result.Failures {
		t.Error(f.Error)
	}
	for _, s := range strikes {
		if result.Faults[s.name] == 0 {
			t.Errorf("no schedule played %q", s.name)
		}
	}
	for _, name := range []string{"recovery with a loss", "moving pause", "long pause"} {
		if result.Faults[name] == 0 {
			t.Errorf("no schedule played %q", name)
		}
	}
	if result.LeaderChanges == 0 || result.Epochs == 0 || result.Convictions == 0 || result.Rejoins == 0 || len(result.Sizes) != 10 {
		t.Errorf("the sample reaches too little: %+v", result.Tally)
	}
}

func TestNoPlotDelaysAReportPastTheBound(t *testing.T) {
	result := Campaign{First: 2, Seeds: 1, Delays: true}.Run(t.Context())
	for _, f := range result.Failures {
		t.Error(f.Error)
	}
	if result.Longest < 100*time.Millisecond {
		t.Errorf("the search found no wait over %v", result.Longest)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := uint64(1000); seed < 1005; seed++ {
		var first, second strings.Builder
		_, a, _ := Chaos(seed, &first)
		_, b, _ := Chaos(seed, &second)
		if a != b || first.String() != second.String() || first.Len() == 0 {
			t.Errorf("seed %d hashes to %v, and then to %v", seed, a, b)
		}
	}
}

func TestCommandPrintsItsResultAsJSON(t *testing.T) {
	var out bytes.Buffer
	cmd := Command()
	cmd.SetOut(&out)
	cmd.SetArgs([]string{"--first", "7", "--seeds", "2", "--json"})
	if err := cmd.Execute(); err != nil {
		t.Fatal(err)
	}
	var result Result
	if err := json.Unmarshal(out.Bytes(), &result); err != nil || result.Schedules != 2 || result.Blocks == 0 {
		t.Errorf("got %s (%v)", &out, err)
	}
}
