// Package apart plays one machine's share of a series of drills on separate machines.
//
// Every machine is given the same hosts and the same drills, and runs cairn-lab's prepare, part, export and
// merge at the right moments. The first switch host is the judge: it founds the cluster, names the start,
// and checks the record. The machines keep in step by reading each other's files. Nothing that one reads
// is a command, and none can write to another.
package apart

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

// Machine is one host's place in the series.
type Machine struct {
	// Self is this machine's name among the hosts.
	Self string
	// Controllers are the hosts of c1, c2 and so on. Switches are the hosts of each site's switches,
	// and the first of each site runs its readers too.
	Controllers []string
	Switches    []runfolder.Host
	// Port is where each machine serves its files. A drill uses the ports after it.
	Port int
	// Disk is a folder on the disk under test. Out is for the records, on a disk that power cuts spare.
	Disk, Out string
	// Load is the time allowed for certifying the network, before the schedule starts. If it is 0 the
	// schedule starts as soon as the network is certified.
	Load time.Duration
	// Start is the earliest time 0 of the first schedule, for faults that something else plays.
	Start time.Time
	// Profile has every part write CPU profiles.
	Profile bool
}

// Drill is one run of the series.
type Drill struct {
	// Lab is the path of cairn-lab on every machine.
	Lab string
	// Workload writes the network and its schedule. Only the judge calls it.
	Workload func(dir string) error
	// Size is the number of controllers, which are spread over their hosts. If it is 0 each host has one.
	Size int
	// LeastLoad raises a Load that is not 0, for a large network.
	LeastLoad time.Duration
	// Layout holds more flags for cairn-lab prepare.
	Layout []string
}

// Outcome is what the judge knows of a run.
type Outcome struct {
	// Dir holds result.json, if the run came that far, and every machine's logs and profiles.
	Dir string
	// Skew is how far apart the clocks were, before or after the run, whichever is more.
	Skew time.Duration
	// Err is the checker's verdict. Spoiled says why the run's times cannot be quoted.
	Err, Spoiled error
}

// Play runs this machine's share of each drill in turn. On the judge it calls judged after each. If it is run
// again with the same folders, as after a power cut, it goes on where it was.
func (m *Machine) Play(ctx context.Context, drills []Drill, judged func(int, Outcome)) error {
	if len(m.Switches) == 0 || !slices.Contains(m.hosts(), m.Self) {
		return fmt.Errorf("%q is not among the hosts %v, or no switch host is named", m.Self, m.hosts())
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(m.Self, strconv.Itoa(m.Port)))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: shelf(m.Out), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // it ends when it is closed

	runs := make([]*run, len(drills)+1)
	for i, d := range slices.Backward(drills) {
		r := &run{Machine: m, Drill: d, name: strconv.Itoa(i + 1), next: runs[i+1]}
		runs[i], r.founded = r, sync.OnceValues(func() (time.Duration, error) { return r.found(ctx) })
	}
	for i, r := range runs[:len(drills)] {
		if err := os.MkdirAll(r.path("out"), 0o755); err != nil {
			return err
		}
		if !r.marked(finished) {
			if err := r.play(ctx, func(o Outcome) { judged(i, o) }); err != nil {
				return fmt.Errorf("run %s: %w", r.name, err)
			}
		}
	}
	return nil
}

func (m *Machine) judge() string { return m.Switches[0].Name }

func (m *Machine) switchHosts() (names []string) {
	for _, h := range m.Switches {
		names = append(names, h.Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (m *Machine) hosts() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Controllers, m.switchHosts()))))
}

// run is one drill on this machine.
type run struct {
	*Machine
	Drill
	name string
	next *run
	// founded has the judge found the cluster, once, and returns the length of the schedule.
	founded func() (time.Duration, error)
}

// placed returns the hosts of c1, c2 and so on.
func (r *run) placed() []string {
	return runfolder.SpreadOver(r.Controllers, cmp.Or(r.Size, len(r.Controllers)))
}

func (r *run) path(name string) string { return filepath.Join(r.Out, r.name, name) }
func (r *run) folder() string          { return filepath.Join(r.Disk, r.name) }

func (r *run) play(ctx context.Context, judged func(Outcome)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if r.Self != r.judge() {
			return
		}
		if err := r.conduct(ctx, judged); err != nil {
			fail(err)
		}
	}()
	if err := r.takePart(ctx); err != nil {
		fail(err)
	}
	<-done
	return errors.Join(context.Cause(ctx), os.RemoveAll(r.folder()))
}

// call runs a program to its end.
func call(ctx context.Context, program string, args ...string) error {
	output, err := exec.CommandContext(ctx, program, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s %s: %w: %s", filepath.Base(program), args[0], err, strings.TrimSpace(string(output[max(0, len(output)-1000):])))
	}
	return nil
}
