// Command planted tests the simulator and the drills' judge. It builds cairn-lab once for each of a table of bugs, with the
// bug laid over the source, and fails unless a schedule, a scenario or a drill catches it. No bug is ever written to the tree.
//
// Run it from the root of the repository. Arguments, if any, pick the bugs whose names contain them.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/sim"
)

// Most of a bug's time goes to its build, which keeps only a few cores busy. So bugs are tried side by side.
const coresPerBug = 6

func main() {
	seeds := flag.Uint64("seeds", 5000, "how many seeds a bug may survive")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx, *seeds, flag.Args())
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, seeds uint64, names []string) error {
	var hunts errgroup.Group
	hunts.SetLimit(max(1, runtime.GOMAXPROCS(0)/coresPerBug))
	var missed atomic.Int64
	tried := 0
	for _, b := range slices.Concat(bugs, subtle, misrouting) {
		if ctx.Err() != nil || len(names) > 0 && !slices.ContainsFunc(names, func(s string) bool { return strings.Contains(b.name, s) }) {
			continue
		}
		tried++
		hunts.Go(func() error {
			if how, err := b.catch(ctx, seeds); err != nil {
				missed.Add(1)
				fmt.Printf("MISSED %s: %v\n", b.name, err)
			} else {
				fmt.Printf("caught %s: %s\n", b.name, how)
			}
			return nil
		})
	}
	_ = hunts.Wait() // A miss is counted, not returned.
	switch {
	case tried == 0:
		return fmt.Errorf("no bug's name contains any of %q", names)
	case missed.Load() > 0:
		return fmt.Errorf("%d of %d bugs were not caught", missed.Load(), tried)
	}
	return ctx.Err()
}

// plant returns the bug's file with the bug in it.
func (b bug) plant(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, b.file)) //nolint:gosec // The table names it.
	if err != nil {
		return nil, err
	}
	if n := strings.Count(string(source), b.right); n != 1 {
		return nil, fmt.Errorf("it no longer applies: %s has %q %d times, not once", b.file, b.right, n)
	}
	return []byte(strings.Replace(string(source), b.right, b.wrong, 1)), nil
}

// overlay returns the path of a file that has the go command build with the bug.
func (b bug) overlay(dir string) (string, error) {
	source, err := b.plant(".")
	if err != nil {
		return "", err
	}
	planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	table, err := json.Marshal(map[string]map[string]string{"Replace": {b.file: planted}})
	return overlay, errors.Join(err, os.WriteFile(planted, source, 0o600), os.WriteFile(overlay, table, 0o600))
}

// catch says how the bug showed.
func (b bug) catch(ctx context.Context, seeds uint64) (string, error) {
	dir, err := os.MkdirTemp("", "planted")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	overlay, err := b.overlay(dir)
	if err != nil {
		return "", err
	}
	return b.lastCaughtBy.search(ctx, overlay, seeds)
}

// catcher is a seed, a scenario or a drill.
type catcher interface {
	// search tries it and then others of its kind under an overlay, and says how one failed.
	search(ctx context.Context, overlay string, seeds uint64) (string, error)
}

type seed uint64

func (s seed) search(ctx context.Context, overlay string, seeds uint64) (string, error) {
	failure, err := hunt(ctx, overlay, uint64(s), seeds)
	how, _, _ := strings.Cut(failure.Error, "\n")
	return how, err
}

// scenario is the name of a test of the simulator.
type scenario string

func (s scenario) search(ctx context.Context, overlay string, _ uint64) (string, error) {
	if name, err := failingScenario(ctx, overlay, "^"+string(s)+"$"); err == nil {
		return name, nil
	}
	return failingScenario(ctx, overlay, "")
}

// failingScenario returns the name of a scenario that matches a pattern, and fails under an overlay.
func failingScenario(ctx context.Context, overlay, pattern string) (string, error) {
	// Its exit status is 1 for a failed build too, so only its output tells.
	out, _ := exec.CommandContext(ctx, "go", "test", "-vet=off", "-failfast", "-run="+pattern, "-skip=Chaos|Seeds|NoPlot", "-overlay", overlay, "./lab/sim").CombinedOutput() //nolint:gosec // The path is this program's own.
	_, failure, found := strings.Cut(string(out), "--- FAIL: ")
	if !found {
		return "", fmt.Errorf("no scenario fails: %s", out)
	}
	name, _, _ := strings.Cut(failure, " ")
	return name, nil
}

// build returns the path of a cairn-lab that is built under an overlay.
func build(ctx context.Context, overlay string) (string, error) {
	program := filepath.Join(filepath.Dir(overlay), "cairn-lab")
	command := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-ldflags=-w", "-o", program, "./cmd/cairn-lab") //nolint:gosec // The paths are this program's own.
	if out, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not build: %w\n%s", err, out)
	}
	return program, nil
}

// hunt returns a schedule that fails with the bug, and passes without it.
func hunt(ctx context.Context, overlay string, first, seeds uint64) (sim.Failure, error) {
	program, err := build(ctx, overlay)
	if err != nil {
		return sim.Failure{}, err
	}
	// Its exit status is 1 when a schedule fails, so only its output tells whether it ran.
	out, err := exec.CommandContext(ctx, program, "simulate", "--json", "--max-failures=1", fmt.Sprint("--first=", first), fmt.Sprint("--seeds=", seeds)).Output() //nolint:gosec // It was just built.
	var result sim.Result
	if json.Unmarshal(out, &result) != nil {
		return sim.Failure{}, fmt.Errorf("the simulator gave no result: %w", err)
	}
	if len(result.Failures) == 0 {
		return sim.Failure{}, fmt.Errorf("it survived %d schedules", result.Schedules)
	}
	failure := result.Failures[0]
	if _, _, err := sim.Chaos(failure.Seed, nil); err != nil {
		return failure, fmt.Errorf("the schedule fails without it too: %w", err)
	}
	return failure, nil
}
