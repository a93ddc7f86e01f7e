// Package supervise runs controllers as child processes, and plays the faults that are aimed at them.
//
// A supervisor may have all of a run's controllers or only some. It follows the whole schedule, so as
// to know who lies or is cut off together, but touches only its own. It takes no commands.
package supervise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/internal/setup/bootstrap"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Options says which controllers to run, and how.
type Options struct {
	// Names are the supervisor's own controllers. Their successors become its own too.
	Names []string
	// Logs is the folder for their logs. History and Profiles are folders too, or empty for none.
	Logs, History, Profiles string
	// Program is what they first run: see child.Spec.
	Program string
	// CPUs pins controllers, by name.
	CPUs map[string][]int
	// Say is told of each fault, from any goroutine.
	Say func(string)
}

// Supervisor runs some controllers. One goroutine calls its methods, except for States and Leader.
type Supervisor struct {
	Options
	folder *runfolder.Folder
	client *client.Client
	ctx    context.Context
	cancel context.CancelCauseFunc

	// signing lets the operators draft one change at a time, and errands counts their work and the copying of disks.
	signing sync.Mutex
	errands sync.WaitGroup
	// rolled counts the restarts by Roll.
	rolled int

	mu      sync.Mutex // guards the slices, which only grow
	members []*member
	// terms holds each change of term that its own controllers have told of.
	terms []wire.Event
}

// member is what the schedule has done to one controller.
type member struct {
	bootstrap.Controller
	workload.Condition
	lies []string
	// group is whom it still reaches while it is isolated.
	group []string
	// spare numbers the eviction that brought it in, or is 0 for a founder.
	spare int
	// own is nil if another supervisor has it.
	own *controller
}

// New returns a supervisor whose controllers have yet to start. The caller must call Stop.
func New(ctx context.Context, folder *runfolder.Folder, o Options) (*Supervisor, error) {
	for _, name := range o.Names {
		if !slices.ContainsFunc(folder.Controllers, func(c bootstrap.Controller) bool { return c.Name == name }) {
			return nil, fmt.Errorf("%s has no controller named %q", folder.Dir, name)
		}
	}
	reader, err := folder.Client()
	if err != nil {
		return nil, err
	}
	s := &Supervisor{Options: o, folder: folder, client: reader}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	for _, c := range folder.Controllers {
		s.add(c, slices.Contains(o.Names, c.Name), o.CPUs[c.Name])
	}
	return s, nil
}

func (s *Supervisor) add(c bootstrap.Controller, own bool, cpus []int) *member {
	m := &member{Controller: c}
	if own {
		m.own = newController(s, c.Name, cpus)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members = append(s.members, m)
	return m
}

// Start starts the controllers that the schedule so far leaves running.
func (s *Supervisor) Start() {
	for _, m := range s.members {
		if m.own != nil && !m.Down && !m.Evicted {
			m.own.start(s.orders(m), m.Paused)
		}
		if m.own != nil && install.Rekeying(m.own.path("")) { // A power cut has come in the middle.
			s.errands.Go(func() { s.pardon(m.own) })
		}
	}
}

// Context ends when the supervisor can no longer do its work. Its cause says why.
func (s *Supervisor) Context() context.Context { return s.ctx }

// State is what one of the supervisor's own controllers last said.
type State struct {
	Name    string
	Running bool
	wire.Event
}

// States describes the supervisor's own controllers.
func (s *Supervisor) States() []State {
	s.mu.Lock()
	defer s.mu.Unlock()
	var states []State
	for _, m := range s.members {
		if m.own != nil {
			states = append(states, State{m.Name, m.own.running.Load(), *m.own.last.Load()})
		}
	}
	return states
}

// AwaitFresh waits until each running controller of its own votes and is fresh. It names those
// that were not when ctx ended.
func (s *Supervisor) AwaitFresh(ctx context.Context) error {
	s.drain(ctx)
	var late []error
	clock.Poll(ctx, 20*time.Millisecond, func() bool {
		late = nil
		for _, state := range s.States() {
			if state.Running && (!state.Fresh || state.Phase != "voting") {
				late = append(late, fmt.Errorf("%s is not both fresh and voting; its phase is %q %s", state.Name, state.Phase, state.Why))
			}
		}
		return len(late) == 0
	})
	return errors.Join(late...)
}

// drain waits until the faults so far have been carried out.
func (s *Supervisor) drain(ctx context.Context) {
	var jobs sync.WaitGroup
	jobs.Go(s.errands.Wait)
	for _, m := range s.members {
		if m.own != nil {
			jobs.Add(1)
			m.own.do(func() error { jobs.Done(); return nil })
		}
	}
	drained := make(chan struct{})
	go func() {
		jobs.Wait()
		close(drained)
	}()
	select {
	case <-drained:
	case <-ctx.Done():
	}
}

// Relent ends every pause, cut and lie, so that each running controller can be read. It pardons nobody.
func (s *Supervisor) Relent() {
	for _, action := range []workload.Action{workload.Resume, workload.Heal, workload.Honest} {
		s.strike(0, workload.Fault{Action: action}, s.members, true)
	}
}

// Stop stops the controllers, and returns what went wrong in supervising them, if anything did.
func (s *Supervisor) Stop() error {
	failure := context.Cause(s.ctx)
	s.cancel(nil)
	var stopping sync.WaitGroup
	for _, m := range s.members {
		if m.own != nil {
			stopping.Go(m.own.close)
		}
	}
	stopping.Wait()
	s.errands.Wait()
	s.client.Close()
	if errors.Is(failure, context.Canceled) {
		return nil
	}
	return failure
}

// newRecord opens a controller's supervisor file, or returns nil if no history is kept.
func (s *Supervisor) newRecord(name string) *history.Writer {
	if s.History == "" {
		return nil
	}
	record, err := history.Create(s.History, history.Supervisor, name)
	if err != nil {
		s.cancel(err)
	}
	return record
}
