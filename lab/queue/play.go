//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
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
	o := outcome{log: filepath.Join(s.logs, j.name+strings.Repeat(".again"+strconv.Itoa(j.twin+1), j.played)+".log")}
	ctx, cancel := context.WithTimeout(ctx, j.limit())
	defer cancel()
	var seen findings
	var err error
	began := time.Now()
	o.cpu = metered(func() { o.status, seen, err = execute(ctx, j, cores, o.log) })
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", j.name, err)
		o.status = notStarted
		return o
	}
	o.wall, o.grave, o.hung = time.Since(began), seen.grave, errors.Is(ctx.Err(), context.DeadlineExceeded)
	if o.stall = s.stalls.longest(cores, span{began, time.Now()}); j.kind == test && o.status != right {
		o.stall = s.stalls.duringEach(cores, seen.failures)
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

// execute runs a job with a folder for temporary files, which it removes. It returns its exit status, and what it printed of note.
func execute(ctx context.Context, j job, cores []int, logPath string) (int, findings, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o750); err != nil {
		return 0, findings{}, err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return 0, findings{}, err
	}
	defer log.Close()
	temp, err := os.MkdirTemp("", "j")
	if err != nil {
		return 0, findings{}, err
	}
	defer os.RemoveAll(temp)
	cmd := command(ctx, j, cores)
	cmd.Env = append(os.Environ(), "TMPDIR="+temp, "CORES="+strconv.Itoa(j.wholeCores()))
	output, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	// Some jobs run a program as another user.
	if err := errors.Join(err, os.Chmod(temp, os.ModeSticky|0o777)); err != nil {
		return 0, findings{}, err
	}
	if err := cmd.Start(); err != nil {
		return 0, findings{}, err
	}
	seen := scan(io.TeeReader(output, log), time.Now)
	_ = cmd.Wait() // The state tells.
	return cmd.ProcessState.ExitCode(), seen, nil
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
