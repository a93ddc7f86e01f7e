package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/must"
	"github.com/cairn-sdn/cairn/lab/result"
	"github.com/cairn-sdn/cairn/lab/workload"
)

func TestEveryScheduleIsOneThatADrillAccepts(t *testing.T) {
	dir := t.TempDir()
	write := func(name string, text []byte) {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("switches.csv", []byte("name,region,role\na,r,core\nb,r,core\n"))
	write("links.csv", []byte("a,a_port,b,b_port,cost\na,1,b,1,1\n"))
	for name, d := range drills() {
		if write("faults.csv", d.faultsFile()); len(must.Get(workload.Read(dir)).Faults) != len(d.faults) {
			t.Errorf("%s loses a fault", name)
		}
	}
}

func TestARowGivesTheWorstController(t *testing.T) {
	r := &result.Result{Controllers: []result.Process{{CPUCores: 1.5, PeakRSSMiB: 10}, {CPUCores: 1, PeakRSSMiB: 20}}, CatchUpS: []float64{1, 2}}
	got := row("x", r)
	if want := "x,0.0,0,0,0,0,0,0.0,1.50,20,0.00,0,0,,2.00,,,,,0"; strings.Join(got, ",") != want || len(got) != len(columns) {
		t.Errorf("got %v, want %s", got, want)
	}
}
