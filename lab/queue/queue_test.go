//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cairn-sdn/cairn/lab/kit/must"
)

// played is one play on a fake clock.
type played struct {
	job
	on []int
	span
}

// simulate plays a list, in which each job takes the time that it states. Its command is the exit status of each play, as digits,
// with s for lateness beside a stall.
func simulate(t *testing.T, cores int, list ...string) (plays []played, results []result) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		q := queue{ended: func(r result) { results = append(results, r) }}
		for core := range cores {
			q.cores = append(q.cores, 100+core)
		}
		q.play = func(_ context.Context, j job, on []int) outcome {
			began := time.Now()
			time.Sleep(j.length)
			mu.Lock()
			defer mu.Unlock()
			plays = append(plays, played{j, on, span{began, time.Now()}})
			if status := j.command[j.played+j.twin]; status != 's' {
				return outcome{status: int(status - '0')}
			}
			return outcome{status: late, stall: time.Second}
		}
		q.run(t.Context(), must.Get(parseJobs(strings.NewReader(strings.Join(list, "\n")))))
	})
	slices.SortStableFunc(plays, func(a, b played) int { return a.from.Compare(b.from) })
	return plays, results
}

func TestEveryJobIsPlayedAndNoCoreIsOverbooked(t *testing.T) {
	for seed := range uint64(50) {
		rng := rand.New(rand.NewPCG(seed, 0))
		cores, list := 1+rng.IntN(32), []string{}
		for i := range 100 {
			needs := fmt.Sprintf("cores=%.1f", 0.1+rng.Float64()*rng.Float64()*8)
			if rng.IntN(10) == 0 {
				needs = fmt.Sprintf("exclusive cores=%d", 1+rng.IntN(cores))
			}
			list = append(list, fmt.Sprintf("%d\t%s seconds=%d\t0", i, needs, 1+rng.IntN(300)))
		}
		plays, _ := simulate(t, cores, list...)
		if len(plays) != len(list) {
			t.Fatalf("seed %d: %d of %d jobs were played", seed, len(plays), len(list))
		}
		for _, a := range plays {
			reserved := 0.0
			for _, b := range plays {
				if b.from.After(a.from) || !b.to.After(a.from) {
					continue
				}
				reserved += min(b.cores, float64(cores))
				if a.name != b.name && (a.exclusive || b.exclusive) && slices.ContainsFunc(a.on, func(c int) bool { return slices.Contains(b.on, c) }) {
					t.Fatalf("seed %d: %+v shares a core with %+v", seed, a, b)
				}
			}
			// Each core's share of a reservation is rounded down.
			if reserved > 1.02*float64(cores) || slices.Min(a.on) < 100 || slices.Max(a.on) >= 100+cores {
				t.Fatalf("seed %d: %.2f of %d cores are reserved as %+v starts", seed, reserved, cores, a)
			}
		}
	}
}

func TestTheLongestStartFirstAndNarrowJobsPassNoWideOne(t *testing.T) {
	plays, _ := simulate(t, 4, "short\tcores=1 seconds=1\t0", "wide\tcores=4 seconds=5\t0", "long\tcores=1 seconds=9\t0")
	if order := []string{plays[0].name, plays[1].name, plays[2].name}; !slices.Equal(order, []string{"long", "wide", "short"}) {
		t.Errorf("the order is %v", order)
	}
}

func TestOtherJobsUseTheCoresThatExclusiveOnesLeave(t *testing.T) {
	plays, _ := simulate(t, 12, "a\texclusive cores=8 seconds=5\t0", "b\texclusive cores=8 seconds=5\t0", "long\tcores=4 seconds=10\t0")
	if whole := plays[len(plays)-1].to.Sub(plays[0].from); whole != 10*time.Second {
		t.Errorf("they took %v: %+v", whole, plays)
	}
}

func TestAJobWithNoVerdictIsPlayedOnceMoreOnCoresOfItsOwn(t *testing.T) {
	plays, results := simulate(t, 8, "mended\tcase\t30", "unfit\tcase seconds=5\t333", "buggy\tcase seconds=99\t1", "huge\tcase exclusive cores=9\t0")
	var got []string
	for _, r := range results {
		got = append(got, fmt.Sprintf("%s %s", r.name, r.verdict))
	}
	if want := []string{"huge FAILED", "unfit NO VERDICT", "mended NO VERDICT", "buggy FAILED", "unfit NO VERDICT", "mended passed", "unfit FAILED"}; !slices.Equal(got, want) {
		t.Errorf("the results are %q", got)
	}
	for _, again := range plays[3:] {
		if !again.exclusive || len(again.on) != replayCores {
			t.Errorf("the second play is %+v", again)
		}
	}
}

func TestLatenessBesideAStallMustBeGoneInEachOfThreeMorePlays(t *testing.T) {
	for statuses, want := range map[string]bool{"s000": true, "s100": false, "s00s": false, "s020": false} {
		plays, results := simulate(t, 12, "a\tcase\t"+statuses)
		r := newReport(io.Discard, io.Discard, 1)
		for _, one := range results {
			r.add(one)
		}
		if got := r.sumUp(12); got != want || r.left != 0 || len(plays) != 4 || !plays[1].from.Equal(plays[3].from) {
			t.Errorf("%s: passing is %v, after the plays %+v", statuses, got, plays)
		}
	}
}

func TestCrashesRacesAndViolationsAreGrave(t *testing.T) {
	for line, want := range map[string]bool{
		"panic: index out of range":                               true,
		"        c1: fatal error: concurrent map writes":          true,
		"WARNING: DATA RACE":                                      true,
		"      2 violation: a receipt was lost":                   true,
		"violations   2":                                          true,
		"updates      9 offered, 7 certified, 0 excused, 20 lost": true,
		"violations   0":                                          false,
		"updates      9 offered, 9 certified, 1 excused, 0 lost":  false,
		"BUG: the repair waited 1200 ms":                          false,
	} {
		if got := scan(line + "\nFAIL\n").grave; (got != "") != want {
			t.Errorf("of %q, %q is grave", line, got)
		}
	}
}

func TestBadListsAreRefused(t *testing.T) {
	for _, list := range []string{"a\tcase", "a\tcores=0\ttrue", "a\tcores=33\ttrue", "a\tcores=NaN\ttrue", "a\tseconds=soon\ttrue", "a\talone\ttrue", "a\t\ttrue\na\t\ttrue"} {
		if _, err := parseJobs(strings.NewReader(list)); err == nil {
			t.Errorf("%q is accepted", list)
		}
	}
}

func TestAJobFeelsTheStallsOfItsOwnCoresAndTheirAftermath(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(second), 0) }
	s := &stalls{seen: []stall{{span{at(80), at(82)}, 1}}}
	for began, want := range map[int]time.Duration{70: 2 * time.Second, 86: 2 * time.Second, 90: 0} {
		if got := s.longest([]int{0, 1}, span{at(began), at(100)}); got != want {
			t.Errorf("from %d s it met a stall of %v", began, got)
		}
		if got := s.longest([]int{0, 2}, span{at(began), at(100)}); got != 0 {
			t.Errorf("from %d s it met another core's stall", began)
		}
	}
}

func TestAFailureIsPrintedAtOnceWithItsLog(t *testing.T) {
	if err := command(t.Context(), job{kind: test, command: "true"}, must.Get(allowedCores())).Run(); err != nil {
		t.Skip("this needs root, to make namespaces:", err)
	}
	var out strings.Builder
	r, s := newReport(&out, io.Discard, 1), stage{t.TempDir(), new(stalls)}
	j := must.Get(parseJob("cases/a/b\tcase\tsleep 1000 & echo \"$(nproc) core, $(ip -o link | grep -c ',UP') link\"; false; echo unseen"))
	r.add(gate{}.judge(j, s.play(t.Context(), j, must.Get(allowedCores())[:1])))
	if text := out.String(); !strings.Contains(text, "FAILED") || !strings.HasSuffix(text, "cases/a/b: its exit status is 1\n   1 core, 1 link\n") {
		t.Errorf("it printed %q", text)
	}
	if r.sumUp(1) {
		t.Error("the run passes")
	}
}
