//go:build linux

// Command queue plays a list of jobs on the cores that it is allowed, the longest first. Each job reserves cores, and
// has namespaces of its own, so it needs root. .ci/run writes the list.
//
//	queue [-logs FOLDER] [-open FILE] [-excused FILE] < LIST
//
// A line of the list is NAME, NEEDS and a command for bash, parted by tabs. See [parseJob] for the needs.
// The exit status is 1 if a job failed.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

func main() {
	logs := flag.String("logs", "out/ci", "the folder for each job's log, and for "+tableName)
	open := flag.String("open", os.DevNull, "the list of the cases of open bugs")
	excused := flag.String("excused", os.DevNull, "the list of the tests and jobs that may go without a verdict")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	ok, err := run(ctx, *logs, *open, *excused)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "queue:", err)
		os.Exit(2)
	}
	if !ok {
		os.Exit(1)
	}
}

func run(ctx context.Context, logs, open, excused string) (ok bool, err error) {
	g, err := readGate(open, excused)
	if err != nil {
		return false, err
	}
	jobs, err := parseJobs(os.Stdin)
	if err != nil {
		return false, err
	}
	cores, err := allowedCores()
	if err != nil {
		return false, err
	}
	stalls, err := watch(ctx, cores)
	if err != nil {
		return false, err
	}
	if err := os.MkdirAll(logs, 0o750); err != nil {
		return false, err
	}
	table, err := os.Create(filepath.Join(logs, tableName))
	if err != nil {
		return false, err
	}
	defer table.Close()
	r := newReport(os.Stdout, table, len(jobs))
	q := queue{cores: cores, play: stage{logs, stalls}.play, ended: r.add, gate: g}
	if q.run(ctx, jobs); ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	return r.sumUp(len(cores)), nil
}

func allowedCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}
