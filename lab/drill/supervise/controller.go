package supervise

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// pidFile, in a controller's folder, names its newest process.
const pidFile = "pid"

// controller is one controller's process and disk. Its methods queue their work for a goroutine of
// its own, so that a slow kill or copy delays no other controller's fault.
type controller struct {
	s      *Supervisor
	name   string
	cpus   []int
	record *history.Writer
	jobs   chan func() error
	closed chan struct{}
	// copies has, by row, a channel that is closed once the job that copies the disk is queued.
	copies map[int]chan struct{}

	last    atomic.Pointer[wire.Event]
	running atomic.Bool
	// silent gets a signal when the process has obeyed an order to crash.
	silent chan struct{}

	// Only jobs touch these.
	process *child.Process
	program string
	// orders holds all that it has been told since the schedule last started it.
	orders []wire.Order
	// crashed says that the process only stands for a dead machine, and holds its sockets.
	paused, crashed bool
	// profileUntil is the end of the schedule, if each life is to be profiled.
	profileUntil time.Time
}

func newController(s *Supervisor, name string, cpus []int) *controller {
	c := &controller{s: s, name: name, program: s.Program, cpus: cpus, record: s.newRecord(name), jobs: make(chan func() error, 1024), closed: make(chan struct{})}
	c.copies, c.silent = map[int]chan struct{}{}, make(chan struct{}, 1)
	c.last.Store(new(wire.Event))
	go c.work()
	return c
}

func (c *controller) path(elem string) string { return c.s.folder.Dir.Path(c.name, elem) }

func (c *controller) do(job func() error) {
	select {
	case c.jobs <- job:
	case <-c.s.ctx.Done():
	}
}

func (c *controller) work() {
	defer close(c.closed)
	for c.s.ctx.Err() == nil {
		var exited <-chan struct{}
		if c.process != nil {
			exited = c.process.Done()
		}
		select {
		case job := <-c.jobs:
			if err := job(); err != nil {
				c.s.cancel(fmt.Errorf("%s: %w", c.name, err))
			}
		case <-exited:
			c.record.Add(c.fault(0, workload.Kill, history.Crashed))
			c.s.Say(fmt.Sprintf("%s has exited: %v", c.name, c.process.Wait()))
			c.forget()
		case <-c.s.ctx.Done():
		}
	}
	if c.crashed {
		c.signal(syscall.SIGKILL)
	}
	if c.process != nil {
		c.signal(syscall.SIGCONT)
		_ = c.process.Stop() // the run is over, and how it ends does not matter
		c.forget()
	}
}

// close waits for the controller's end, once the supervisor's context has ended.
func (c *controller) close() {
	<-c.closed
	_ = c.record.Close()
}

func (c *controller) forget() {
	if acts := c.last.Load().Acts; len(acts) > 0 {
		c.s.Say(fmt.Sprintf("%s has lied: %s", c.name, strings.TrimPrefix(fmt.Sprint(acts), "map")))
	}
	c.process, c.paused, c.crashed = nil, false, false
	c.running.Store(false)
}

func (c *controller) signal(sig syscall.Signal) {
	if c.process != nil {
		_ = c.process.Signal(sig) // if it is gone, work sees that
	}
}

func (c *controller) fault(row int, action workload.Action, arg string) history.Kind {
	return &history.Record_Fault{Fault: &history.Fault{Row: uint32(row), Action: string(action), Controller: c.name, Arg: arg}}
}

// note records a fault, just before the jobs that carry it out.
func (c *controller) note(row int, action workload.Action, arg string) {
	c.do(func() error {
		c.record.Add(c.fault(row, action, arg))
		c.record.Flush()
		if row > 0 {
			c.s.Say(strings.TrimSpace(fmt.Sprint(action, " ", c.name, " ", arg)))
		}
		return nil
	})
}

func (c *controller) start(orders []wire.Order, paused bool) {
	c.do(func() error {
		c.orders = orders
		own, err := config.ReadTrust(c.path(config.TrustFile))
		if err == nil {
			err = c.takeNextKey(own) // It may have heard of its pardon before it stopped.
		}
		if err != nil {
			return err
		}
		return c.launch(paused)
	})
}

func (c *controller) launch(paused bool) (err error) {
	args := []string{
		"controller", "--config", c.path(config.ControllerFile), "--rtt", c.s.folder.RoundTrips.String(),
		"--history", c.s.History, "--profiles", c.s.Profiles,
		fmt.Sprint("--fragile=", workload.Crashes(c.s.folder.Faults)),
	}
	for _, order := range c.orders {
		args = append(args, "--order", order.String())
	}
	c.last.Store(new(wire.Event))
	c.process, err = child.Start(child.Spec{
		Program: c.program, Args: args, Env: []string{"RUNTIME_DIRECTORY=" + c.path(runtimeFolder), fmt.Sprint("GOMAXPROCS=", c.threads())},
		Log: filepath.Join(c.s.Logs, c.name+".log"), CPUs: c.cpus, Hear: c.hear,
	})
	if err != nil {
		return err
	}
	if c.running.Store(true); time.Now().Before(c.profileUntil) {
		c.process.Profile(time.Now(), c.profileUntil)
	}
	if c.paused = paused; paused {
		c.signal(syscall.SIGSTOP)
	}
	return os.WriteFile(c.path(pidFile), fmt.Appendln(nil, c.process.Pid), 0o644)
}

func (c *controller) profile(from, to time.Time) {
	c.do(func() error {
		if c.profileUntil = to; c.process != nil {
			c.process.Profile(from, to)
		}
		return nil
	})
}

func (c *controller) hear(line []byte) {
	event := new(wire.Event)
	if json.Unmarshal(line, event) != nil {
		return
	}
	if event.Kind == wire.Obeyed && event.Order.Action == wire.Crash {
		c.silent <- struct{}{}
	}
	if last := c.last.Swap(event); last.Epoch != event.Epoch || last.Term != event.Term {
		c.s.mu.Lock()
		defer c.s.mu.Unlock()
		c.s.terms = append(c.s.terms, *event)
	}
}

func (c *controller) kill() {
	c.do(func() error {
		c.end()
		return nil
	})
}

func (c *controller) end() {
	if c.process != nil {
		c.signal(syscall.SIGKILL)
		<-c.process.Done()
		c.forget()
	}
}

func (c *controller) crash() {
	c.do(func() error {
		if c.process == nil || c.crashed {
			return nil
		}
		c.process.Tell(wire.Order{Action: wire.Crash}.String())
		c.signal(syscall.SIGCONT)
		select {
		case <-c.silent:
		case <-c.process.Done():
			return fmt.Errorf("exited as it was to crash: %w", c.process.Wait())
		case <-c.s.ctx.Done():
		}
		c.signal(syscall.SIGSTOP)
		c.crashed, c.paused = true, true
		c.running.Store(false)
		return nil
	})
}

func (c *controller) pause(paused bool) {
	c.do(func() error {
		if c.paused = paused; paused {
			c.signal(syscall.SIGSTOP)
		} else {
			c.signal(syscall.SIGCONT)
		}
		return nil
	})
}

func (c *controller) tell(order wire.Order) {
	c.do(func() error {
		if c.orders = append(c.orders, order); c.process != nil {
			c.process.Tell(order.String())
		}
		return nil
	})
}

// threads gives a controller that shares its machine twice its part of the cores. If it took them all for its own,
// each collection or start would hold up the other controllers.
func (c *controller) threads() int {
	if len(c.cpus) > 0 {
		return len(c.cpus)
	}
	cores := runtime.GOMAXPROCS(0)
	return min(cores, max(4, 2*cores/len(c.s.Names)))
}
