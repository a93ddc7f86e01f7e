// Package drill holds the commands of cairn-lab that run real processes: a whole drill on one
// machine, its parts for separate machines, a cluster to try things on, and the demo.
package drill

import (
	"cmp"
	"context"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/check/result"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/export"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Drill is a run of a workload on this machine, with its outputs.
type Drill struct {
	Options
	// Out is the folder for the outputs.
	Out string
	// Keep leaves the run folder, with the controllers' keys and disks, in Out.
	Keep bool
	// Profile has each process write CPU profiles of the load and of the schedule.
	Profile bool
	// Mirror runs a mirror, and records a reader of it with the others.
	Mirror bool

	// alongside, if set, runs while the schedule plays, and settled once all is certified.
	alongside func(ctx context.Context, r *rig, zero time.Time)
	settled   func(context.Context, *rig)
	// calm, if set, takes the place of afterStorm.
	calm calm
}

// Run plays w. It returns an error only if there is no result; the result says whether it passed.
func (d Drill) Run(ctx context.Context, w *workload.Workload) (*result.Result, error) {
	o := out(d.Out)
	release, err := o.run().Claim()
	if err != nil {
		return nil, err
	}
	defer release()
	if !d.Keep {
		defer os.RemoveAll(string(o.run()))
	}
	if err := o.clear(); err != nil {
		return nil, err
	}
	r, err := assemble(ctx, w, d.Options, o.folders(o.run(), d.Profile))
	if err != nil {
		return nil, err
	}
	stopNarrating := r.narrate()
	var measuring *result.Measuring
	trouble, err := d.conduct(r, w, stopNarrating, func() error {
		err := o.adopt(r.folder.Dir)
		measuring = result.Begin(o.history(), w)
		return err
	})
	stopNarrating()
	if err := cmp.Or(err, r.stop()); err != nil {
		return nil, err
	}
	r.say("checking the record")
	return merge(o, func() (*workload.Workload, error) { return w, nil }, measuring, trouble)
}

// conduct takes the rig from an empty cluster to the exports. Trouble is what fails the drill, but
// leaves a record worth checking. It calls played once the switches have stopped.
func (d Drill) conduct(r *rig, w *workload.Workload, stopNarrating func(), played func() error) (trouble []string, err error) {
	note := func(err error) {
		if err != nil {
			trouble = append(trouble, strings.Split(err.Error(), "\n")...)
		}
	}
	debug.FreeOSMemory() // now, and not by a collection in mid-storm
	if err := r.load(); err != nil {
		return nil, err
	}
	if d.Mirror {
		stop, err := r.readMirror()
		if err != nil {
			return nil, err
		}
		defer func() { note(stop()) }()
	}
	r.say("the whole network is certified; the schedule takes %.0f s", r.folder.Span.Seconds())
	upgraded := func() error { return nil }
	if d.UpgradeFrom != "" {
		d.alongside, upgraded = r.upgrading()
	}
	if err := r.play(d.alongside); err != nil {
		return nil, err
	}
	note(upgraded())
	note(r.crew.await(r.ctx, history.Stage_STAGE_SETTLED, r.Patience))
	if d.UpgradeFrom != "" && len(trouble) == 0 {
		note(r.upgradeSwitches())
		r.crew.awaitRules(r.ctx, calm{quiet: servicesPatience}, r.services) // The first may be yet to come.
	}
	r.crew.awaitCalm(r.ctx, cmp.Or(d.calm, calmAfter(r.folder)))
	stopNarrating()
	if d.settled != nil {
		d.settled(r.ctx, r)
	}
	if err := r.crew.stop(); err != nil {
		return nil, err
	}

	child.Hurry()
	if err := played(); err != nil {
		return nil, err
	}
	r.controllers.Relent()
	note(r.awaitControllers())
	var running []string
	for _, state := range r.controllers.States() {
		if state.Running {
			running = append(running, state.Name)
		}
	}
	r.say("exporting the view from %s", strings.Join(running, ", "))
	c, err := r.folder.Client()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	_, err = export.Write(r.ctx, c, running, w, out(d.Out).export())
	note(err)
	return trouble, context.Cause(r.ctx)
}
