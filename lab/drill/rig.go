package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/node/wire"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/supervise"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
	"github.com/cairn-sdn/cairn/lab/workload"
)

const (
	// headStart is the time from the end of the load to time 0, in which every process learns of it.
	headStart = 200 * time.Millisecond
	// loadPerSwitch adds to the patience during the load, in which all switches finish near the end.
	loadPerSwitch = 5 * time.Millisecond
)

// Options is what all runs on one machine have in common.
type Options struct {
	runfolder.Options
	// Patience is how long the run waits for switches that make no headway, and for controllers to be fresh.
	Patience time.Duration
	// Every is the time between lines of progress, which go to Output.
	Every  time.Duration
	Output io.Writer
	// UpgradeFrom, unless empty, is the last release's cairn-lab. It plays the readers and applications, and at first the controllers and switches.
	UpgradeFrom string
	// UpgradeRules, unless 0, are those of an UpgradeFrom that is older than the last release.
	UpgradeRules uint8
}

// rig is every part of a run, on this machine.
type rig struct {
	Options
	folder      *runfolder.Folder
	controllers *supervise.Supervisor
	crew        *crew
	switches    int
	services    int
	// ctx ends when the caller's does, or when a part fails.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mu   sync.Mutex // guards Output and zero
	zero time.Time
}

// assemble founds a cluster for w, and starts nothing. The caller must call stop.
func assemble(ctx context.Context, w *workload.Workload, o Options, to folders) (*rig, error) {
	var err error
	r := &rig{Options: o, services: w.Network.Directions(), switches: len(w.Network.Switches)}
	if o.UpgradeFrom != "" {
		o.Rules = cmp.Or(evidence.Rules(o.UpgradeRules), evidence.CurrentRules-1)
	}
	if r.folder, err = to.run.Prepare(w, o.Options); err != nil {
		return nil, err
	}
	so := supervise.Options{Program: o.UpgradeFrom, Logs: to.logs, History: to.history, Profiles: to.profiles, Say: func(s string) { r.say("%s", s) }}
	for _, c := range r.folder.Controllers {
		so.Names = append(so.Names, c.Name)
	}
	var rest []int
	if so.CPUs, rest, err = dealCores(so.Names, o.Cores); err != nil {
		return nil, err
	}
	if r.controllers, err = supervise.New(ctx, r.folder, so); err != nil {
		return nil, err
	}
	r.ctx, r.cancel = context.WithCancelCause(r.controllers.Context())
	r.crew = &crew{folders: to, program: o.UpgradeFrom, cpus: rest, fail: r.cancel}
	r.say("%d controllers, and %d switches in %d processes: %d links, %d flows, %d events, %d faults",
		o.Controllers, len(w.Network.Switches), len(r.folder.Shares), len(w.Network.Links), len(w.Flows), len(w.Events), len(w.Faults))
	return r, nil
}

// dealCores gives each controller its own cores, and the harness the rest, or all if none are left.
func dealCores(controllers []string, each int) (pinned map[string][]int, rest []int, err error) {
	if each == 0 {
		return nil, nil, nil
	}
	if rest, err = child.CPUs(); err != nil {
		return nil, nil, err
	}
	if each < 0 || each > len(rest)/len(controllers) {
		return nil, nil, fmt.Errorf("%d controllers cannot have %d cores each, as there are %d", len(controllers), each, len(rest))
	}
	pinned = map[string][]int{}
	for _, name := range controllers {
		pinned[name], rest = rest[:each], rest[each:]
	}
	return pinned, rest, nil
}

// load starts the controllers and then the switches, and waits until the whole network is certified.
func (r *rig) load() error {
	r.controllers.Start()
	if err := r.awaitControllers(); err != nil {
		return err
	}
	for _, state := range r.controllers.States() {
		if !state.Running {
			return fmt.Errorf("%s did not start; see %s", state.Name, r.crew.logs)
		}
	}
	shares := make([]int, len(r.folder.Shares))
	for i := range shares {
		shares[i] = i
	}
	if err := r.crew.startSwitches(r.folder, shares, child.Memory()/2); err != nil {
		return err
	}
	if err := r.crew.await(r.ctx, history.Stage_STAGE_LOADED, r.Patience+time.Duration(r.switches)*loadPerSwitch); err != nil {
		return err
	}
	return r.awaitServices()
}

func (r *rig) awaitControllers() error {
	ctx, cancel := context.WithTimeout(r.ctx, r.Patience)
	defer cancel()
	err := r.controllers.AwaitFresh(ctx)
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	if err != nil {
		return fmt.Errorf("after waiting for %s: %w", r.Patience, err)
	}
	return nil
}

// play starts the readers, and plays the schedule to its end. Alongside, unless nil, runs meanwhile.
func (r *rig) play(alongside func(ctx context.Context, r *rig, zero time.Time)) error {
	if err := r.crew.startReaders(wan.Sites[:]); err != nil {
		return err
	}
	zero := time.Now().Add(headStart + runfolder.ProbeLead)
	r.crew.begin(zero, r.folder.Span)
	r.mu.Lock()
	r.zero = zero
	r.mu.Unlock()
	if alongside != nil {
		ctx, cancel := context.WithCancel(r.ctx)
		defer cancel()
		go alongside(ctx, r, zero)
	}
	r.controllers.Play(r.ctx, zero, 0)
	clock.Until(r.ctx, zero.Add(r.folder.Span))
	return context.Cause(r.ctx)
}

func (r *rig) stop() error {
	r.cancel(nil)
	return errors.Join(r.crew.stop(), r.controllers.Stop())
}

// say prints a line, with the time of the schedule once that has begun.
func (r *rig) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.zero.IsZero() {
		_, _ = fmt.Fprintf(r.Output, "%6.1f s  ", max(0, time.Since(r.zero).Seconds()))
	}
	_, _ = fmt.Fprintf(r.Output, format+"\n", args...)
}

// narrate prints each change of leader, and the switches' progress at intervals, until stop is called.
func (r *rig) narrate() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var narrator sync.WaitGroup
	var leader wire.Event
	told := time.Now()
	narrator.Go(func() {
		clock.Poll(ctx, 20*time.Millisecond, func() bool {
			if now := r.controllers.Leader(); now.Leader != "" && (now.Leader != leader.Leader || now.Term != leader.Term) {
				leader = now
				r.say("%s leads term %d", leader.Leader, leader.Term)
			}
			if time.Since(told) >= r.Every {
				p := r.crew.total()
				r.say("%d reports certified; %d switches are waiting for a receipt", p.Saved, p.Unsettled)
				told = time.Now()
			}
			return false
		})
	})
	return func() {
		cancel()
		narrator.Wait()
	}
}
