package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/apart"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestTwoMachinesPlayADrillFromTheirHostNames(t *testing.T) {
	t.Run("at a fixed time", func(t *testing.T) { playApart(t, 5*time.Second, 1) })
	t.Run("twice, each time as soon as it is loaded", func(t *testing.T) { playApart(t, 0, 2) })
}

func playApart(t *testing.T, load time.Duration, runs int) {
	t.Setenv(asLab, "1")
	b := newBench(t, 2)
	judge, port, err := wan.FreePorts(20)
	must.Pass(t, err)
	other, _, err := wan.FreePorts(1)
	must.Pass(t, err)
	if other == judge {
		t.Skip("this system has one loopback address")
	}
	drills := []apart.Drill{{Lab: b.program, Workload: func(dir string) error { return os.CopyFS(dir, os.DirFS(b.path("net"))) }}}
	var outcomes []apart.Outcome
	machines, ctx := errgroup.WithContext(t.Context())
	for _, self := range []string{judge, other} {
		m := &apart.Machine{
			Self: self, Port: port, Controllers: []string{judge, other, other, other},
			Switches: []runfolder.Host{{Site: "dc1", Name: judge}, {Site: "dc2", Name: other}, {Site: "dc3", Name: other}},
			Disk:     b.path(self + "/disk"), Out: b.path(self + "/out"), Load: load,
		}
		machines.Go(func() error {
			return m.Play(ctx, slices.Repeat(drills, runs), func(_ int, o apart.Outcome) { outcomes = append(outcomes, o) })
		})
	}
	must.Pass(t, machines.Wait())
	if len(outcomes) != runs {
		t.Fatalf("the outcomes are %+v", outcomes)
	}
	for _, o := range outcomes {
		var r result.Result
		text, _ := os.ReadFile(filepath.Join(o.Dir, "result.json"))
		if json.Unmarshal(text, &r) != nil || (o.Err == nil) != r.Passed() {
			t.Fatalf("the outcome is %+v", o)
		}
		if !b.safe(r) || r.Updates.Certified < 100 || len(r.Controllers) != 4 {
			t.Errorf("the result is\n%s", r.Headline())
		}
	}
}
