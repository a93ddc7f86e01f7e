package cases

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cairn-sdn/cairn/lab/kit/known"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

var which = flag.String("play", "", "the cases to play: open or fixed")

const (
	right, buggy = 0, 1
	// Cases mostly wait, so a few share each group of cores.
	coresInGroup, casesInGroup = 4, 2
	// tries is how often an open case may be played to make its bug show.
	tries = 3
)

// large are the cases that need ten cores or more, and are played alone.
var large = []string{
	"archive-gap-after-burst", "cram-misses-promise", "large-switch-reboots-late", "only-silent-homes", "deadline-doubles", "slow-link-then-stall",
	"unlit-links-fail-reads", "bulk-routes-time-out",
}

func TestCases(t *testing.T) {
	if *which != "open" && *which != "fixed" {
		t.Skip("-play names neither the open nor the fixed cases")
	}
	checkout, programs := must.Get(filepath.Abs("../..")), t.TempDir()
	must.Pass(t, os.Chmod(filepath.Dir(programs), 0o755)) // Some cases run a program as another user.
	if out, err := exec.Command("go", "build", "-C", checkout, "-o", programs, "./cmd/...", "./examples/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	open, cores := known.Cases(t, "open.txt"), allowedCores(t)
	groups := make(chan []string, casesInGroup*len(cores))
	for range casesInGroup {
		for group := range slices.Chunk(cores, coresInGroup) {
			groups <- group
		}
	}
	for _, script := range must.Get(filepath.Glob("*/*/run.sh")) {
		name := filepath.Dir(script)
		shows, isOpen := open[name]
		if isOpen != (*which == "open") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			on := cores
			if !slices.Contains(large, filepath.Base(name)) {
				t.Parallel()
				on = <-groups
				defer func() { groups <- on }()
			}
			play := func() int {
				cmd := exec.Command("timeout", "600", "taskset", "-c", strings.Join(on, ","), must.Get(filepath.Abs(script)), programs, checkout)
				log := must.Get(os.CreateTemp(t.TempDir(), ""))
				defer log.Close()
				cmd.Stdout, cmd.Stderr = log, log
				err := cmd.Run()
				t.Logf("%s%v", must.Get(os.ReadFile(log.Name())), err)
				return cmd.ProcessState.ExitCode()
			}
			if isOpen && os.Getenv("CONTROL") == "" {
				expectBug(t, shows, play)
			} else if play() != right {
				t.Fail()
			}
		})
	}
}

func expectBug(t *testing.T, shows known.Shows, play func() int) {
	for range tries {
		switch {
		case play() == buggy:
			t.Skip("known issue")
		case shows == known.Sometimes:
			t.Skip("known issue, which did not show this time")
		}
	}
	t.Fatalf("the known issue did not show in %d tries: mend the case, or take it off open.txt and the known issues", tries)
}

func allowedCores(t *testing.T) (cores []string) {
	var set unix.CPUSet
	must.Pass(t, unix.SchedGetaffinity(0, &set))
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}
