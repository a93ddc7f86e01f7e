//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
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
	var err error
	began := time.Now()
	o.cpu = metered(func() { o.status, err = execute(ctx, j, cores, o.log) })
	o.wall, o.hung = time.Since(began), errors.Is(ctx.Err(), context.DeadlineExceeded)
	o.stall = s.stalls.longest(cores, span{began, time.Now()})
	text, readErr := os.ReadFile(o.log)
	if err := cmp.Or(err, readErr); err != nil {
		o.status, text = notStarted, []byte(err.Error())
	}
	o.findings = scan(string(text))
	return o
}

// execute runs a job with a folder for temporary files, which it removes. It returns its exit status.
func execute(ctx context.Context, j job, cores []int, logPath string) (int, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o750); err != nil {
		return 0, err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	temp, err := os.MkdirTemp("", "j")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(temp)
	cmd := command(ctx, j, cores)
	cmd.Env = append(os.Environ(), "TMPDIR="+temp, "CORES="+strconv.Itoa(j.wholeCores()))
	// Not the file itself, which a job that writes to /dev/stderr would empty.
	cmd.Stdout = struct{ io.Writer }{log}
	cmd.Stderr = cmd.Stdout
	// Some jobs run a program as another user.
	if err := os.Chmod(temp, os.ModeSticky|0o777); err != nil {
		return 0, err
	}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	_ = cmd.Wait() // The state tells.
	return cmd.ProcessState.ExitCode(), nil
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
