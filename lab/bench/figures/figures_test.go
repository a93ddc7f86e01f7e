package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/kit/must"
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
	for name := range drills() {
		d, _ := lookup(name)
		if write("faults.csv", d.faultsFile()); len(must.Get(workload.Read(dir)).Faults) != len(d.rows()) {
			t.Errorf("%s loses a fault", name)
		}
	}
}

func TestJoinedNamesMakeOneDrill(t *testing.T) {
	d, known := lookup("tenth+pause-bursts+seconds-20+cores-2+controllers-13")
	want := []string{
		"5010,pause,leader,", "5010,pause,next,", "8010,resume,all,", "15010,pause,leader,", "15010,pause,next,", "18010,resume,all,",
	}
	if !known || !strings.HasPrefix(d.gen, "tenth ") || !strings.HasSuffix(d.gen, "--seconds 20") || d.controllers != 13 ||
		!strings.Contains(d.flags, "--cores 2") || !slices.Equal(d.rows(), want) {
		t.Errorf("the drill is %+v, with the faults %v", d, d.rows())
	}
	for _, name := range []string{"storm+", "rate-k", "rate-5", "cores--1", "storm+nonsense"} {
		if _, known := lookup(name); known {
			t.Errorf("%q is taken for a drill", name)
		}
	}
}

func TestAScheduleIsNamedByItsFile(t *testing.T) {
	defer func(was string) { schedules = was }(schedules)
	schedules = t.TempDir()
	must.Pass(t, os.WriteFile(filepath.Join(schedules, "own.csv"), []byte("at_ms,action,target,arg\r\n10,kill,c1,\r\n"), 0o644))
	if d, known := lookup("mesh+own.csv"); !known || !strings.HasSuffix(d.gen, "--seconds 60") || !slices.Equal(d.rows(), []string{"10,kill,c1,"}) {
		t.Errorf("the drill is %+v", d)
	}
	if _, known := lookup("missing.csv"); known {
		t.Error("a missing file is taken for a drill")
	}
}

func TestTheTourOfPairsHasEachPairOnce(t *testing.T) {
	d, _ := lookup("all-pairs")
	told := map[string][]string{}
	for _, row := range d.rows() {
		if cells := strings.Split(row, ","); cells[2] == "leader" {
			told[cells[0]] = append(told[cells[0]], cells[3])
		}
	}
	pairs := map[string]bool{}
	for _, lies := range told {
		pairs[strings.Join(slices.Sorted(slices.Values(lies)), " ")] = true
	}
	if n := len(everyLie()); len(pairs) != n*(n-1)/2 || len(told) != len(pairs) {
		t.Errorf("%d rounds tell %d pairs of %d lies", len(told), len(pairs), n)
	}
}

func TestASliceOfATourBeginsAtTimeZero(t *testing.T) {
	slice, _ := lookup("all-pairs+skip-2+seconds-10")
	if lies := everyLie(); !slices.Equal(slice.rows(), told(lies[2], lies[3])(0)) {
		t.Errorf("the third round is %v", slice.rows())
	}
}

func TestARowGivesTheWorstController(t *testing.T) {
	r := &result.Result{Controllers: []result.Process{{CPUCores: 1.5, PeakRSSMiB: 10}, {CPUCores: 1, PeakRSSMiB: 20}}, CatchUpS: []float64{1, 2}}
	got := row("x", r)
	if want := "x,0.0,0,0,0,0,0,0.0,1.50,20,0.00,0,0,,2.00,,,,,0"; strings.Join(got, ",") != want || len(got) != len(columns) {
		t.Errorf("got %v, want %s", got, want)
	}
}
