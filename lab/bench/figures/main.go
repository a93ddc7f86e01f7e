// Command figures plays the drills that docs/performance.md quotes, and prints a CSV row for each.
//
//	go run ./lab/bench/figures [FLAGS] CAIRN-LAB NAME... [CAIRN-LAB NAME...]...
//
// A name may be repeated, and a second program compared with the first. Names joined by + make one
// drill, as in forge+creep+stolen or rate-40k+cores-2. With no name it lists them.
// Given hosts, it plays this machine's share of each drill, and the first switch host prints the rows.
package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/apart"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "figures:", err)
		os.Exit(1)
	}
}

// trial is a drill, and the program that plays it.
type trial struct {
	drill
	name, lab string
}

func (t trial) roundTrips() string { return cmp.Or(t.rtt, "10,20,25") }

func run(ctx context.Context, args []string, out io.Writer) error {
	var m apart.Machine
	flags := pflag.NewFlagSet("figures", pflag.ContinueOnError)
	gen := flags.String("gen", "", "more `FLAGS` for cairn-lab gen, such as \"--seed 12\"")
	flags.StringSliceVar(&m.Controllers, "controller-hosts", nil, "the machines of c1, c2 and so on (default: everything on this one)")
	switches := flags.StringSlice("switch-hosts", nil, "the machines for each site's switches, as SITE=HOST")
	flags.StringVar(&m.Self, "self", "", "this machine's name among the hosts")
	flags.IntVar(&m.Port, "port", 7399, "the first port to use on each host")
	flags.StringVar(&m.Disk, "disk", "run", "a new folder on the disk under test")
	flags.StringVar(&m.Out, "out", "out", "a new folder for the records, on a disk that power cuts spare")
	flags.DurationVar(&m.Load, "load", 25*time.Second, "the time to allow for certifying the network; 0 starts as soon as it is certified")
	flags.TimeVar(&m.Start, "start", time.Time{}, []string{time.RFC3339}, "the earliest time 0 of the first schedule")
	flags.StringVar(&schedules, "schedules", schedules, "the `FOLDER` of the schedules that are named by their files, such as crashes.csv")
	flags.BoolVar(&m.Profile, "profile", false, "keep CPU profiles and the history on the first switch host")
	if err := flags.Parse(args); err != nil {
		return err
	}
	trials, err := readTrials(flags.Args(), *gen)
	if err != nil {
		return err
	}
	for _, text := range *switches {
		host, err := runfolder.ParseHost(text)
		if err != nil {
			return err
		}
		m.Switches = append(m.Switches, host)
	}
	t := &table{to: csv.NewWriter(out)}
	if len(m.Controllers) > 0 {
		err = playApart(ctx, &m, trials, t)
	} else {
		err = playHere(ctx, trials, t)
	}
	return errors.Join(err, t.failures)
}

// readTrials takes the first word, and any later one with a slash, for the program of the names after it.
func readTrials(words []string, gen string) (trials []trial, err error) {
	usage := fmt.Errorf("give the path of cairn-lab, and some of these, or several joined by +: %s", strings.Join(names(), " "))
	var lab string
	for i, word := range words {
		d, known := lookup(word)
		switch {
		case i == 0 || strings.ContainsRune(word, filepath.Separator):
			lab = word
		case known:
			d.gen += " " + gen
			trials = append(trials, trial{d, word, lab})
		default:
			return nil, usage
		}
	}
	if len(trials) == 0 {
		return nil, usage
	}
	return trials, nil
}

// table prints a row as each drill ends, and remembers those that failed.
type table struct {
	to       *csv.Writer
	begun    bool
	failures error
}

// add prints the result in dir even of a drill that failed, if it has one. It reports whether the drill passed.
func (t *table) add(of trial, dir string, skew *time.Duration, failure error) bool {
	var r *result.Result
	text, err := os.ReadFile(filepath.Join(dir, "result.json"))
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if failure = errors.Join(failure, err); r != nil {
		var rows [][]string
		if !t.begun {
			rows, t.begun = append(rows, slices.Concat(columns, runColumns)), true
		}
		failure = errors.Join(failure, t.to.WriteAll(append(rows, slices.Concat(row(of.name, r), runCells(of.lab, r, skew, failure)))))
	}
	if failure != nil {
		fmt.Fprintf(os.Stderr, "%s: %v; see %s\n", of.name, failure, dir)
		t.failures = errors.Join(t.failures, fmt.Errorf("%s failed", of.name))
	}
	return failure == nil
}

// playHere keeps the files of a drill only if it fails.
func playHere(ctx context.Context, trials []trial, to *table) error {
	for _, t := range trials {
		dir, err := os.MkdirTemp("", "figures")
		if err != nil {
			return err
		}
		network, out := filepath.Join(dir, "net"), filepath.Join(dir, "out")
		if err := t.write(ctx, network); err != nil {
			return err
		}
		if to.add(t, out, nil, t.call(ctx, fmt.Sprint("--rtt ", t.roundTrips(), " --controllers ", cmp.Or(t.controllers, 7), " ", t.flags, " ", t.alone), "drill", "--out", out, network)) {
			if err := os.RemoveAll(dir); err != nil {
				return err
			}
		}
	}
	return nil
}

func playApart(ctx context.Context, m *apart.Machine, trials []trial, to *table) error {
	var series []apart.Drill
	for _, t := range trials {
		series = append(series, apart.Drill{
			Lab: t.lab, Size: t.controllers, LeastLoad: t.load, Layout: append(strings.Fields(t.flags), "--real-rtt", t.roundTrips()),
			Workload: func(dir string) error { return t.write(ctx, dir) },
		})
	}
	return m.Play(ctx, series, func(i int, o apart.Outcome) { to.add(trials[i], o.Dir, &o.Skew, errors.Join(o.Err, o.Spoiled)) })
}

// write generates the trial's network and schedule.
func (t trial) write(ctx context.Context, dir string) error {
	if err := t.call(ctx, t.gen, "gen", dir); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "faults.csv"), t.faultsFile(), 0o644)
}

// call runs a command of the lab with some words before its other arguments.
func (t trial) call(ctx context.Context, words, command string, args ...string) error {
	output, err := exec.CommandContext(ctx, t.lab, slices.Concat([]string{command}, strings.Fields(words), args)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output[max(0, len(output)-300):])
	}
	return nil
}
