package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/fleet"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
)

// crew is the processes that play switches and readers on this machine.
type crew struct {
	folders
	// program is as in child.Spec.
	program string
	cpus    []int
	// fail is told of a process that exits by itself.
	fail context.CancelCauseFunc

	mu sync.Mutex
	// processes has those that are meant to run, by name.
	processes map[string]*child.Process
	progress  map[int]fleet.Progress
	// threads and env are those of each process of switches.
	threads int
	env     []string
}

// startSwitches starts a process for each of those shares, which together may have that much memory.
func (c *crew) startSwitches(f *runfolder.Folder, shares []int, memory int64) error {
	cores := runtime.GOMAXPROCS(0)
	if len(c.cpus) > 0 {
		cores = len(c.cpus)
	}
	// Real switches each have a processor, and a burst falls on a few of these processes. But many
	// that each took every core would spend their time looking for work.
	c.threads = min(cores, 20, 1+8*cores/max(len(shares), 1))
	c.env = []string{fmt.Sprint("GOMEMLIMIT=", memory/int64(max(len(shares), 1)))}
	if !f.Large {
		// A stack that is shrunk must grow again in the next burst. A very large network needs the memory more.
		c.env = append(c.env, "GODEBUG=gcshrinkstackoff=1")
	}
	c.progress = map[int]fleet.Progress{}
	for _, number := range shares {
		c.progress[number] = fleet.Progress{}
	}
	for _, number := range shares {
		if err := c.startShare(number); err != nil {
			return err
		}
	}
	return nil
}

func shareName(number int) string { return "switches-" + strconv.Itoa(number) }

func (c *crew) startShare(number int, flags ...string) error {
	return c.start(shareName(number), append([]string{"switches", string(c.run), strconv.Itoa(number)}, flags...), c.threads, c.env, func(line []byte) {
		var p fleet.Progress
		if json.Unmarshal(line, &p) == nil {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.progress[number] = p
		}
	})
}

// takeOver puts this program in the place of the one that has played a share's schedule from zero.
func (c *crew) takeOver(number int, zero time.Time) error {
	name, since := shareName(number), zero.Format(time.RFC3339Nano)
	c.mu.Lock()
	old := c.processes[name]
	delete(c.processes, name)
	c.mu.Unlock()
	if err := old.Stop(); err != nil {
		return err
	}
	c.mu.Lock()
	c.program, c.progress[number] = "", fleet.Progress{}
	c.mu.Unlock()
	if err := c.startShare(number, "--played-from", since); err != nil {
		return err
	}
	c.processes[name].Tell(since)
	return nil
}

// startReaders starts those of some sites, and any applications there.
func (c *crew) startReaders(sites []string) error {
	start := func(role history.Role) error {
		return c.start(string(role), append([]string{string(role), string(c.run)}, sites...), min(runtime.GOMAXPROCS(0), 4), nil, func([]byte) {})
	}
	questions, err := c.run.Questions()
	if err == nil && questions.Writes.Rate > 0 {
		err = start(history.Writers)
	}
	return errors.Join(err, start(history.Readers))
}

func (c *crew) start(name string, args []string, threads int, env []string, hear func([]byte)) error {
	p, err := child.Start(child.Spec{
		Program: c.program, Args: append(args, "--history", c.history, "--profiles", c.profiles), Env: append(slices.Clip(env), "GOMAXPROCS="+strconv.Itoa(threads), "GOGC=200"),
		Log: filepath.Join(c.logs, name+".log"), CPUs: c.cpus, Hear: hear,
	})
	if err != nil {
		return fmt.Errorf("starting %s: %w", name, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.processes == nil {
		c.processes = map[string]*child.Process{}
	}
	c.processes[name] = p
	go func() {
		err := p.Wait()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.processes[name] == p {
			c.fail(errors.Join(fmt.Errorf("%s exited early", name), err))
		}
	}()
	return nil
}

// begin tells every process when time 0 is.
func (c *crew) begin(zero time.Time, span time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.processes {
		p.Tell(zero.Format(time.RFC3339Nano))
		if c.profiles != "" {
			p.Profile(zero, zero.Add(span))
		}
	}
}

// total adds up the shares' progress. Its stage is that of the slowest.
func (c *crew) total() fleet.Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	total := fleet.Progress{Stage: history.Stage_STAGE_SETTLED}
	for _, p := range c.progress {
		total = fleet.Progress{
			Stage: min(total.Stage, p.Stage), Unsettled: total.Unsettled + p.Unsettled,
			Saved: total.Saved + p.Saved, Headway: total.Headway + p.Headway, Carried: total.Carried + p.Carried,
			Installs: total.Installs + p.Installs, Additions: total.Additions + p.Additions,
		}
	}
	return total
}

// await waits until every share has reached a stage. It gives up when, for as long as patience, no
// switch that it waits for has had a receipt or has settled.
func (c *crew) await(ctx context.Context, stage history.Stage, patience time.Duration) error {
	best, since := c.total(), time.Now()
	clock.Poll(ctx, 20*time.Millisecond, func() bool {
		now := c.total()
		if now.Stage > best.Stage || now.Headway > best.Headway || now.Unsettled < best.Unsettled {
			best, since = now, time.Now()
		}
		return now.Stage >= stage || time.Since(since) > patience
	})
	switch now := c.total(); {
	case ctx.Err() != nil || now.Stage >= stage:
		return context.Cause(ctx)
	case now.Unsettled == 0:
		return fmt.Errorf("no switch is known to be waiting, but the switches' processes have made no headway for %s; see %s", patience, c.logs)
	default:
		return fmt.Errorf("%d switches still have reports to certify, and have had no receipt for %s; see %s", now.Unsettled, patience, c.logs)
	}
}

// stop ends every process. It may be called again.
func (c *crew) stop() error {
	c.mu.Lock()
	processes := c.processes
	c.processes = nil
	c.mu.Unlock()
	var group errgroup.Group
	for _, p := range processes {
		group.Go(p.Stop)
	}
	return group.Wait()
}
