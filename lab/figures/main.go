// Command figures plays the drills that docs/performance.md quotes, and prints a CSV row for each.
//
//	go run ./lab/figures CAIRN-LAB NAME...
//
// A name may be repeated. With no name it lists them.
package main

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/lab/result"
)

func main() {
	if err := run(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "figures:", err)
		os.Exit(1)
	}
}

func run(args []string, out io.Writer) error {
	all := drills()
	if len(args) < 2 || slices.ContainsFunc(args[1:], func(name string) bool { return all[name].gen == "" }) {
		return fmt.Errorf("give the path of cairn-lab, and some of %v", slices.Sorted(maps.Keys(all)))
	}
	table := csv.NewWriter(out)
	failures := table.WriteAll([][]string{columns})
	for _, name := range args[1:] {
		r, err := all[name].play(args[0])
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
		}
		if r != nil {
			failures = errors.Join(failures, table.WriteAll([][]string{row(name, r)}))
		}
	}
	return failures
}

// play returns the result even of a drill that failed, if it has one. The files of such a drill are kept.
func (d drill) play(lab string) (*result.Result, error) {
	dir, err := os.MkdirTemp("", "figures")
	if err != nil {
		return nil, err
	}
	network, out := filepath.Join(dir, "net"), filepath.Join(dir, "out")
	if err := call(lab, d.gen, "gen", network); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(network, "faults.csv"), d.faultsFile(), 0o644); err != nil {
		return nil, err
	}
	failure := call(lab, "--rtt 10,20,25 "+d.flags, "drill", "--out", out, network)
	var r *result.Result
	text, err := os.ReadFile(filepath.Join(out, "result.json"))
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err = errors.Join(failure, err); err != nil {
		return r, fmt.Errorf("%w; see %s", err, dir)
	}
	return r, os.RemoveAll(dir)
}

// call runs a command of the lab with some words before its other arguments.
func call(lab, words, command string, args ...string) error {
	output, err := exec.Command(lab, slices.Concat([]string{command}, strings.Fields(words), args)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output[max(0, len(output)-300):])
	}
	return nil
}
