package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type seat struct {
	// release is the folder of its programs, unless that is the desk's.
	name, program, release string
	*host
	*process
	// mounted says that its folder is on a disk of its own, and full that this has no room.
	mounted bool
	full    atomic.Bool
	// trap has the arguments of strace for the next start, and spoiled the files that were damaged.
	trap, spoiled []string
}

type process struct {
	*os.Process
	name         string
	orders       io.Writer
	obeyed, gone chan struct{}
	doomed       atomic.Bool
}

var (
	seats, mirrors []*seat
	named          int
	processes      sync.Map
	desk           *host
)

func file(parts ...string) []byte { return get(os.ReadFile(filepath.Join(parts...))) }

func command(program string, args ...string) *exec.Cmd {
	if !strings.Contains(program, "/") {
		program = filepath.Join(*deskRelease.Load(), program)
	}
	cmd := exec.Command(program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = append(os.Environ(), "CAIRN_CONFIG=t/client.toml", "HOME="+*out)
	return cmd
}

var ctlLog *os.File

func ctl(format string, args ...any) (string, error) {
	line, t0 := fmt.Sprintf(format, args...), now()
	cmd, text := command("cairnctl", strings.Fields(line)...), new(bytes.Buffer)
	cmd.Stdout, cmd.Stderr = text, text
	var err error
	if desk.do(func() { err = cmd.Start() }); err == nil {
		timer := time.AfterFunc(150*time.Second, func() { _ = cmd.Process.Kill() })
		err = cmd.Wait()
		timer.Stop()
	}
	fmt.Fprintf(ctlLog, "--- %.2f to %.2f: %s: %v\n%s", t0.Seconds(), now().Seconds(), line, err, text)
	if strings.Contains(text.String(), "panic") {
		add(&rec.Alarms, "cairnctl "+line+": "+text.String())
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", line, err, text.Bytes()[max(0, text.Len()-600):])
	}
	return text.String(), err
}

func try(format string, args ...any) error { _, err := ctl(format, args...); return err }

func newSeat(site int) *seat {
	named++
	return &seat{name: fmt.Sprint("c", named), host: newHost(netip.AddrFrom4([4]byte{10, 9, 0, byte(named)}), site)}
}

func (s *seat) place() string { return fmt.Sprintf("dc%d=%v", s.site+1, s.ip) }
func (s *seat) data() string  { return "t/" + s.name + "/data" }
func (s *seat) up() bool      { return s.process != nil && !s.doomed.Load() }

func (s *seat) start() {
	var cmd *exec.Cmd
	release := cmp.Or(s.release, *deskRelease.Load())
	switch config := "t/" + s.name + "/cairn.toml"; {
	case s.name[0] == 'm':
		cmd = command(release+"/cairn", "mirror", "--config", s.name+"/mirror.toml")
	case s.trap != nil:
		cmd = command(get(exec.LookPath("strace")), append(s.trap, "-D", "-f", "-qqq", "-o", os.DevNull, release+"/cairn", "controller", "--config", config)...)
	case s.program != "":
		cmd = command(s.program, "controller", "--config", config)
	case *lab:
		cmd = command(release+"/cairn-lab", "controller", "--fragile", "--config", config)
	default:
		cmd = command(release+"/cairn", "controller", "--config", config)
	}
	get(0, os.MkdirAll("run/"+s.name, 0o700))
	cmd.Env = append(cmd.Env, "RUNTIME_DIRECTORY="+*out+"/run/"+s.name)
	log := get(os.OpenFile(s.name+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	fmt.Fprintln(log, "started at", now(), s.program, s.release, s.trap)
	trapped := s.trap != nil
	p := &process{name: s.name, orders: get(cmd.StdinPipe()), obeyed: make(chan struct{}, 9), gone: make(chan struct{})}
	events := bufio.NewScanner(strings.NewReader(""))
	if cmd.SysProcAttr.Setpgid = trapped; !trapped { // The tracer may outlive it, and would hold the pipe.
		events = bufio.NewScanner(get(cmd.StdoutPipe()))
	}
	cmd.Stderr = log
	s.do(func() { get(0, cmd.Start()) })
	p.Process, s.process = cmd.Process, p
	processes.Store(p, true)
	go func() {
		defer close(p.gone)
		for events.Scan() {
			if bytes.Contains(events.Bytes(), []byte(`"kind":"obeyed"`)) {
				p.obeyed <- struct{}{}
			}
		}
		err := cmd.Wait()
		if processes.Delete(p); trapped {
			_ = syscall.Kill(-p.Pid, syscall.SIGKILL)
		}
		if doomed := p.doomed.Swap(true); !doomed && s.full.Load() {
			text := file(p.name + ".log")
			add(&rec.Exits, Exit{p.name, string(text[max(bytes.LastIndex(text, []byte("started at")), len(text)-700):]), cmd.ProcessState.ExitCode()})
		} else if status := cmd.ProcessState.ExitCode(); (!doomed || status == 1) && (!trapped || status == 0 || status > 1) {
			text := file(p.name + ".log")
			text = text[max(0, len(text)-700):]
			logf("   %s ENDED: %v: %s", p.name, err, text)
			add(&rec.Alarms, fmt.Sprintf("%s ended at %v: %v: %s", p.name, now(), err, text))
		}
	}()
}

func (p *process) end(signal syscall.Signal) {
	if p == nil {
		return
	}
	p.doomed.Store(true)
	_ = p.Signal(signal)
	select {
	case <-p.gone:
	case <-time.After(20 * time.Second):
		add(&rec.Alarms, fmt.Sprintf("%s does not stop on %v at %v", p.name, signal, now()))
		_ = p.Signal(syscall.SIGQUIT)
		<-p.gone
	}
}

func (p *process) order(action, arg string, group ...string) {
	_ = json.NewEncoder(p.orders).Encode(map[string]any{"action": action, "arg": arg, "group": group})
	select {
	case <-p.obeyed:
	case <-p.gone:
	}
}

func found() {
	get(0, os.MkdirAll("net", 0o700))
	switches, links := "name,region,role\n", "a,a_port,b,b_port,cost\n"
	for i := range rec.LinksAt {
		role := "edge"
		if isFirewall(i) {
			role = "firewall"
		} else if i%7 == 4 {
			role = "nat"
		}
		switches += fmt.Sprintf("s%d,%s,%s\n", i, region(i), role)
	}
	room := ""
	if *bandwidth {
		links, room = "a,a_port,b,b_port,cost,capacity\n", fmt.Sprint(",", uint64(capacity))
	}
	for i, l := range rec.Links {
		if !isSpare(i) {
			links += fmt.Sprintf("s%d,p%d,s%d,p%d,%d%s\n", l.Ends[0], i, l.Ends[1], i, l.Floor, room)
		}
	}
	for name, text := range map[string]string{"switches": switches, "links": links, "policies": "from_region,to_region,via_role\nwest,east,firewall\n"} {
		get(0, os.WriteFile("net/"+name+".csv", []byte(text), 0o600))
	}
	places := ""
	for i := range *size {
		seats = append(seats, newSeat(i%3))
		places += " --at " + seats[i].place()
	}
	get(0, try("init net t %s", places))
	for _, s := range seats {
		s.start()
	}
	edits := ""
	for _, a := range apps {
		get(0, try("keygen application %s %[1]s", a.name))
		edits += fmt.Sprintf(" --add %s/%[1]s.pub --grant %s", a.name, a.terms(a.quota))
		key := string(file(a.name, "application.key"))
		a.key.Store(&key)
	}
	for i := range 2 {
		m := &seat{name: fmt.Sprint("m", i), host: newHost(netip.AddrFrom4([4]byte{10, 9, 1, byte(i + 1)}), i)}
		mirrors = append(mirrors, m)
		get(0, try("keygen reader %s %[1]s", m.name))
		edits += fmt.Sprintf(" --add %s/%[1]s.pub", m.name)
		get(0, os.WriteFile(m.name+"/plan", file("t/plan"), 0o600))
		get(0, os.WriteFile(m.name+"/trust", file("t/trust"), 0o600))
		get(0, os.WriteFile(m.name+"/mirror.toml", fmt.Appendf(nil, "listen = \"%v:7480\"\narchive = true\n", m.ip), 0o600))
	}
	for i := range readerKeys {
		get(0, try("keygen reader r%d r%[1]d", i))
		edits += fmt.Sprintf(" --add r%d/r%[1]d.pub", i)
	}
	await("the first change", func() error { return change("found", edits) })
	for _, m := range mirrors {
		m.start()
	}
}

// sample notes memory, open files and threads. For this program, which holds the agents and clients, it notes goroutines.
func sample(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
		one := func(who string, pid, others int) {
			s := Sample{At: now(), Who: who, Pid: pid, Others: others}
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
			for line := range strings.Lines(string(status)) {
				_, _ = fmt.Sscanf(line, "RssAnon: %d", &s.KiB)
				if others == 0 {
					_, _ = fmt.Sscanf(line, "Threads: %d", &s.Others)
				}
			}
			files, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
			s.Files = len(files)
			add(&rec.Samples, s)
		}
		processes.Range(func(p, _ any) bool { one(p.(*process).name, p.(*process).Pid, 0); return true })
		one("self", os.Getpid(), runtime.NumGoroutine())
	}
}
