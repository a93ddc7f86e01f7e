//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

const (
	// inside is set in the environment once the program has its own namespaces.
	inside = "CAIRN_HOSTS_INSIDE"
	// patience is how long after the schedule's end the switches may take to settle.
	patience = 20 * time.Second
)

// drill is one run. The program's own network namespace is the router.
type drill struct {
	lab, dir string
	zero     time.Time
	// hosts has the seven controllers, and then one host of switches and readers for each site.
	hosts  []*host
	client *client.Client
	record *history.Writer
	// rules are the router's rules that drop packets, and isolated the controllers that they cut off.
	rules    []string
	isolated []*host
}

func main() {
	log.SetFlags(0)
	load := flag.Duration("load", 25*time.Second, "time for the network to load before the schedule begins")
	rtt := flag.String("rtt", "10,20,25", "round trips between the sites, which the lab adds")
	if flag.Parse(); flag.NArg() != 4 {
		log.Fatal("usage: hosts [-load D] [-rtt A,B,C] CAIRN-LAB NET SCHEDULE DIR")
	}
	if os.Getenv(inside) == "" {
		log.Fatal(unshare())
	}
	d := &drill{lab: flag.Arg(0), dir: flag.Arg(3), hosts: newHosts()}
	if err := d.run(flag.Arg(1), flag.Arg(2), *rtt, *load); err != nil {
		log.Fatal(err)
	}
}

// unshare runs the program again in new namespaces, and returns only if it cannot.
func unshare() error {
	path, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	args := append([]string{path, "--net", "--mount", "--pid", "--mount-proc", "--kill-child"}, os.Args...)
	return syscall.Exec(path, args, append(os.Environ(), inside+"=1"))
}

func (d *drill) path(elem ...string) string { return filepath.Join(d.dir, filepath.Join(elem...)) }

func (d *drill) run(network, schedule, rtt string, load time.Duration) error {
	faults, folder, err := d.prepare(network, schedule, rtt)
	if err != nil {
		return err
	}
	d.zero = time.Now().Add(load)
	if err := each(d.hosts, d.powerOn); err != nil {
		return err
	}
	if d.client, err = folder.Client(); err != nil {
		return err
	}
	defer d.client.Close()
	if d.record, err = history.Create(d.path("out", "history"), history.Supervisor, "router"); err != nil {
		return err
	}
	if time.Sleep(time.Until(d.zero)); !d.switchesSay("loaded") {
		return fmt.Errorf("the network was not certified within %v; see %s, or raise -load", load, d.path("hosts"))
	}
	for _, f := range faults {
		if err := d.play(f); err != nil {
			return fmt.Errorf("%v: %w", f, err)
		}
	}
	waiting, cancel := context.WithDeadline(context.Background(), d.zero.Add(folder.Span+patience))
	defer cancel()
	var trouble error
	if clock.Poll(waiting, 100*time.Millisecond, func() bool { return d.switchesSay("settled") }) {
		trouble = d.export()
	} else {
		trouble = fmt.Errorf("the switches had not settled %v after the schedule's end", patience)
	}
	trouble = errors.Join(trouble, d.record.Close(), each(d.hosts[controllers:], d.shutDown), each(d.hosts[:controllers], d.shutDown))
	return errors.Join(trouble, d.afterwards("merge"))
}

// prepare makes the workload, the run folder, the router and the disks.
func (d *drill) prepare(network, schedule, rtt string) ([]fault, *runfolder.Folder, error) {
	faults, labs, err := readSchedule(schedule)
	if err != nil {
		return nil, nil, err
	}
	if err := os.Mkdir(d.dir, 0o755); err != nil {
		return nil, nil, err
	}
	if err := errors.Join(os.CopyFS(d.path("net"), os.DirFS(network)), os.WriteFile(d.path("net", "faults.csv"), labs, 0o644)); err != nil {
		return nil, nil, err
	}
	args := []string{"prepare", d.path("net"), "--run", d.path("run"), "--rtt", rtt}
	for _, h := range d.hosts {
		if h.controller {
			args = append(args, "--controller-hosts", h.address())
		} else {
			args = append(args, "--switch-hosts", h.site+"="+h.address())
		}
	}
	if _, err := command("", d.lab, args...); err != nil {
		return nil, nil, err
	}
	if err := errors.Join(makeRouter(), each(d.hosts[:controllers], d.makeDisk)); err != nil {
		return nil, nil, err
	}
	folder, err := runfolder.Dir(d.path("run")).Open()
	return faults, folder, err
}

// switchesSay reports whether the switches' part of every site has printed a word.
func (d *drill) switchesSay(word string) bool {
	for _, h := range d.hosts[controllers:] {
		if text, _ := os.ReadFile(d.path("hosts", h.name, "switches.log")); !bytes.Contains(text, []byte(word+" at ")) {
			return false
		}
	}
	return true
}

// export reads the final view, which every controller must serve.
func (d *drill) export() error {
	if err := d.afterwards("export"); err != nil {
		return err
	}
	return each(d.hosts[:controllers], func(h *host) error {
		_, err := os.Stat(d.path("out", "export", h.name))
		return err
	})
}

func (d *drill) afterwards(verb string) error {
	cmd := exec.Command(d.lab, verb, d.path("net"), "--run", d.path("run"), "--out", d.path("out"))
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

// startPart starts one of the lab's parts on a host. Its history is on a disk that power cuts spare.
func (d *drill) startPart(h *host, kind, name string) error {
	out := d.path("hosts", h.name)
	if err := os.MkdirAll(out, 0o755); err != nil {
		return err
	}
	output, err := os.OpenFile(filepath.Join(out, kind+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	start := strconv.FormatFloat(float64(d.zero.UnixMicro())/1e6, 'f', -1, 64)
	cmd := exec.Command("nsenter", "--net="+filepath.Join(namespaces, h.name), d.lab, "part", kind, d.path("run"), name, "--out", out, "--start", start)
	cmd.Stdout, cmd.Stderr = output, output
	h.parts = append(h.parts, cmd)
	return cmd.Start()
}

// shutDown stops a host's parts in good order, and gathers its history.
func (d *drill) shutDown(h *host) (err error) {
	for _, part := range h.parts {
		if failure := errors.Join(part.Process.Signal(os.Interrupt), part.Wait()); failure != nil {
			err = errors.Join(err, fmt.Errorf("a part on %s: %w", h.name, failure))
		}
	}
	files, listErr := history.Files(d.path("hosts", h.name, "history"))
	for _, f := range files {
		err = errors.Join(err, os.Rename(f.Path, d.path("out", "history", filepath.Base(f.Path))))
	}
	return errors.Join(err, listErr)
}

// command runs a program with the given input, and returns its output.
func command(input, name string, args ...string) (string, error) {
	cmd := exec.Command(name, args...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", cmd, err, output)
	}
	return string(output), nil
}
