//go:build linux

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// notStarted stands for the exit status of a job that could not be started, as in a shell.
const notStarted = 127

// stage plays jobs as processes.
type stage struct {
	logs   string
	stalls *stalls
}

func (s stage) play(ctx context.Context, j job, cores []int) outcome {
	o := outcome{log: filepath.Join(s.logs, j.name+strings.Repeat(".again", j.played)+".log")}
	ctx, cancel := context.WithTimeout(ctx, j.limit())
	defer cancel()
	var failures []span
	var err error
	began := time.Now()
	o.cpu = metered(func() { o.status, failures, err = execute(ctx, j, cores, o.log) })
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", j.name, err)
		o.status = notStarted
		return o
	}
	o.wall, o.hung = time.Since(began), errors.Is(ctx.Err(), context.DeadlineExceeded)
	if o.stall = s.stalls.longest(cores, span{began, time.Now()}); j.kind == test && o.status != right {
		o.stall = s.stalls.duringEach(cores, failures)
	}
	return o
}

// duringEach returns a length of stall that each of the spans has met.
func (s *stalls) duringEach(cores []int, spans []span) time.Duration {
	var met []time.Duration
	for _, one := range spans {
		met = append(met, s.longest(cores, one))
	}
	if len(met) == 0 {
		return 0
	}
	return slices.Min(met)
}

// execute runs a job with a folder for temporary files, which it removes. It returns its exit status, and when each Go test that failed was running.
func execute(ctx context.Context, j job, cores []int, logPath string) (int, []span, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o750); err != nil {
		return 0, nil, err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return 0, nil, err
	}
	defer log.Close()
	temp, err := os.MkdirTemp("", "j")
	if err != nil {
		return 0, nil, err
	}
	defer os.RemoveAll(temp)
	cmd := command(ctx, j, cores)
	cmd.Env = append(os.Environ(), "TMPDIR="+temp, "CORES="+strconv.Itoa(j.wholeCores()))
	output, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	// Some jobs run a program as another user.
	if err := errors.Join(err, os.Chmod(temp, os.ModeSticky|0o777)); err != nil {
		return 0, nil, err
	}
	if err := cmd.Start(); err != nil {
		return 0, nil, err
	}
	failures := failedTests(io.TeeReader(output, log), time.Now)
	_ = cmd.Wait() // The state tells.
	return cmd.ProcessState.ExitCode(), failures, nil
}

// command gives the job a namespace of processes, which all end with it, and a network that has only loopback.
func command(ctx context.Context, j job, cores []int) *exec.Cmd {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	args := []string{"--cpu-list", list, "nice", "-n", strconv.Itoa(j.niceness()), "unshare", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"}
	// The shell stays, as the first process, to reap orphans.
	script := j.command + "\nexit"
	if j.kind != build {
		args, script = append(args, "--net"), "ip link set lo up\n"+script
	}
	cmd := exec.CommandContext(ctx, "taskset", append(args, "bash", "-euo", "pipefail", "-c", script)...)
	// Not a session of its own: the kernel may share the cores evenly among sessions, whatever their niceness.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return cmd
}

var failLine = regexp.MustCompile(`^( *)--- FAIL: \S+ \(([0-9.]+s)\)`)

// failedTests reads a test program's output to its end, as it comes. It returns the span of each top-level test that failed.
// Go leaves parallel subtests out of a test's length, so the span is as long as the longest that it lists.
func failedTests(output io.Reader, now func() time.Time) (spans []span) {
	for lines := bufio.NewReader(output); ; {
		line, err := lines.ReadString('\n')
		if match := failLine.FindStringSubmatch(line); match != nil {
			if match[1] == "" || len(spans) == 0 {
				spans = append(spans, span{now(), now()})
			}
			length, _ := time.ParseDuration(match[2])
			if last := &spans[len(spans)-1]; length > last.to.Sub(last.from) {
				last.from = last.to.Add(-length)
			}
		}
		if err != nil {
			return spans
		}
	}
}
