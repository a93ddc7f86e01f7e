//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

// kind says how a job is run and judged.
type kind string

const (
	// build is the only kind that reaches the network. It is otherwise as batch.
	build kind = "build"
	// batch work does not depend on time. It yields its cores to the kinds below.
	batch kind = "batch"
	// hunt is batch work on fresh seeds. What it finds is reported, and fails nothing.
	hunt kind = "hunt"
	// test is a Go test program, which may depend on time. It lists its tests, as with -test.v.
	test kind = "test"
	// drill is a run of real processes. Its exit status is 3 if it measured that the machine was too slow to judge.
	drill kind = "drill"
	// script is a case of lab/cases.
	script kind = "case"
)

var kinds = []kind{build, batch, hunt, test, drill, script}

func (k kind) timed() bool { return k != build && k != batch && k != hunt }

// widest is the most cores that a job may need, so that a machine with so many runs every job.
const widest = 32

type job struct {
	name, command string
	kind          kind
	// cores is how many it keeps busy on average, or has to itself if it is exclusive.
	cores     float64
	exclusive bool
	// prompt puts it before the other jobs on its cores. That costs less than exclusive, and serves a job that cannot bear to wait.
	prompt bool
	// length is about how long it takes.
	length time.Duration
	// played counts its earlier plays, which had no verdict.
	played int
	// twin numbers the plays that replace one together.
	twin int
}

// base is its name, without the number that tells repetitions apart.
func (j job) base() string {
	name, _, _ := strings.Cut(j.name, "~")
	return name
}

func (j job) niceness() int {
	switch {
	case j.prompt:
		return -10
	case j.kind.timed():
		return 0
	}
	return 19
}

// limit is when a job is taken to hang.
func (j job) limit() time.Duration {
	switch j.kind {
	case script:
		return max(10*time.Minute, 3*j.length)
	case hunt:
		return 20 * time.Minute
	}
	return 45 * time.Minute
}

func parseJobs(r io.Reader) (jobs []job, err error) {
	lines, names := bufio.NewScanner(r), map[string]bool{}
	for lines.Scan() {
		j, err := parseJob(lines.Text())
		if err != nil {
			return nil, err
		}
		if names[j.name] {
			return nil, fmt.Errorf("two jobs are named %s", j.name)
		}
		jobs, names[j.name] = append(jobs, j), true
	}
	return jobs, lines.Err()
}

// parseJob reads a line of the list. The needs are words, of which a later one overrides an earlier:
// a kind, cores=N, seconds=N, prompt and exclusive.
func parseJob(line string) (job, error) {
	fields := strings.SplitN(line, "\t", 3)
	if len(fields) != 3 {
		return job{}, fmt.Errorf("%q is not a name, needs and a command, parted by tabs", line)
	}
	j := job{name: fields[0], command: fields[2], kind: batch, cores: 1, length: 10 * time.Second}
	for word := range strings.FieldsSeq(fields[1]) {
		key, text, _ := strings.Cut(word, "=")
		number, err := strconv.ParseFloat(text, 64)
		sane := err == nil && number > 0 && number < 1e6
		switch {
		case key == "cores" && sane && number <= widest:
			j.cores = number
		case key == "seconds" && sane:
			j.length = time.Duration(number * float64(time.Second))
		case word == "exclusive":
			j.exclusive = true
		case word == "prompt":
			j.prompt = true
		case slices.Contains(kinds, kind(word)):
			j.kind = kind(word)
		default:
			return job{}, fmt.Errorf("%s needs %q, which is none of cores=N up to %d, seconds=N, prompt, exclusive and %v", j.name, word, widest, kinds)
		}
	}
	return j, nil
}
