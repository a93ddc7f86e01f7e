// Package fleet plays one share of a run's switches. Each runs the public agent, with its own keys,
// over a simulated device whose ports and flows follow the schedule, open loop.
package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/setup/install"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/check/history"
	"github.com/cairn-sdn/cairn/lab/drill/child"
	"github.com/cairn-sdn/cairn/lab/drill/clock"
	"github.com/cairn-sdn/cairn/lab/drill/runfolder"
	"github.com/cairn-sdn/cairn/lab/drill/wan"
)

// surveyEvery is how often the agents are asked whether they have settled. A process with few of them
// asks less often, since it is one of thousands.
const surveyEvery = 50 * time.Millisecond

// Ending an agent is work that a dead switch never does, so the agents of many that die together end in turn.
const burialsPerSecond, burialsAtOnce = 10_000, 20

// heapPerSwitch is about the most that a usual switch adds to the heap, garbage included.
const heapPerSwitch = 800 << 10

// Progress is how far a share has come.
type Progress struct {
	// Stage is STARTED, LOADED or SETTLED.
	Stage history.Stage
	// Unsettled counts the live switches that have something left to certify.
	Unsettled int
	// Saved counts the reports that have receipts.
	Saved uint64
	// Headway counts those of them that brought the next stage nearer. A switch that has settled may
	// go on reporting, and that must not hide another which is stuck.
	Headway uint64
	// Carried counts the services that start at these switches, and have been given a path.
	Carried int
	// Installs counts the changes of rules that they have taken, and Additions those that did more than remove.
	Installs, Additions int64
}

// Fleet is the switches of one process.
type Fleet struct {
	share   *runfolder.Share
	devices []*device
	// powered has the devices that boot at the start.
	powered []*device
	fibres  *fibres
	record  *history.Writer

	sites        *runfolder.Sites
	access       wan.Access
	groups       []*group
	certificates agent.CertificateCache
	seals        agent.SealCache
	carried      atomic.Int64
	installs     atomic.Int64
	additions    atomic.Int64
	// recorded holds recent versions whose certificates are in the history.
	recorded [1024]atomic.Uint64
	problems rate.Sometimes
	agents   sync.WaitGroup
	burials  *rate.Limiter

	// zero is time 0, once that is known.
	zero atomic.Pointer[time.Time]
}

// New loads a share and its keys, and no others. The record may be nil.
func New(dir runfolder.Dir, number int, record *history.Writer) (*Fleet, error) {
	share, err := dir.Share(number)
	if err != nil {
		return nil, err
	}
	child.ExpectHeap(len(share.Switches) * heapPerSwitch)
	f := &Fleet{share: share, record: record, problems: rate.Sometimes{First: 20, Interval: time.Second}}
	f.burials = rate.NewLimiter(burialsPerSecond, burialsAtOnce)
	if f.sites, err = dir.Sites(share.RoundTrips); err != nil {
		return nil, err
	}
	f.access = wan.Access{RoundTrips: share.RoundTrips, Site: share.Place.Site, Loss: share.Loss / 100}
	f.access.Controllers = func() []cert.Member { return f.sites.Lineage().Roster().Members }
	for i, sw := range share.Switches {
		key, err := config.ReadKey[keys.Switch](install.SwitchKeyPath(string(dir), sw.Name))
		if err != nil {
			return nil, err
		}
		f.devices = append(f.devices, newDevice(f, sw, key))
		share.Switches[i].Flows = nil
	}
	for i, step := range share.Steps {
		d := f.devices[step.Switch]
		d.steps = append(d.steps, &share.Steps[i])
	}
	f.powered = f.devices
	return f, nil
}

// TakeOver has the fleet start where another process left the switches, once that had played their whole schedule from zero.
// They have their ports and the operator's flows, and no rule of Cairn's, as after a move from an earlier release.
func (f *Fleet) TakeOver(zero time.Time) {
	f.share.Steps, f.share.BootAfter, f.powered = nil, 0, nil
	for _, d := range f.devices {
		if d.skip(zero) {
			f.powered = append(f.powered, d)
		}
	}
}

// Run boots the switches, plays the schedule from the time that zero gives, and then keeps the
// switches running until ctx ends. It calls tell at each new stage, and about once a second.
func (f *Fleet) Run(ctx context.Context, zero <-chan time.Time, tell func(Progress)) (err error) {
	if err := f.formGroups(ctx); err != nil {
		return err
	}
	if f.fibres, err = listen(ctx, f.share, func(to runfolder.End, frame []byte) { f.devices[to.Switch].receive(ctx, to.Port, frame) }); err != nil {
		return fmt.Errorf("share %d: %w", f.share.Number, err)
	}
	f.record.Reach(time.Now(), history.Stage_STAGE_STARTED)
	go f.record.RecordUsage(ctx, func(u *history.Usage) {
		for _, g := range f.groups {
			g.handOverLags(u)
		}
	})
	if !clock.Until(ctx, time.Now().Add(f.share.BootAfter)) {
		return nil
	}
	for _, d := range f.powered {
		d.locked(ctx, (*device).boot)
	}
	played := make(chan struct{})
	go func() {
		defer close(played)
		f.play(ctx, zero)
	}()
	f.survey(ctx, played, tell)
	<-played
	for _, d := range f.powered {
		d.locked(ctx, func(d *device, _ context.Context) { d.stop() })
	}
	f.agents.Wait()
	return nil
}

func (f *Fleet) formGroups(ctx context.Context) error {
	socket, err := f.access.Open(ctx, len(f.devices))
	if err != nil {
		return err
	}
	for _, line := range socket.Lines {
		g := &group{queue: line.Queue, datagrams: agent.NewDatagrams(line)}
		f.groups = append(f.groups, g)
		go func() { _ = g.datagrams.Run() }() // The lab's socket fails only by closing.
	}
	for i, d := range f.devices {
		d.group = f.groups[i%len(f.groups)]
	}
	for i, step := range f.share.Steps {
		g := f.devices[step.Switch].group
		g.steps = append(g.steps, &f.share.Steps[i])
	}
	return nil
}

// play returns once the whole schedule has been played, or ctx has ended.
func (f *Fleet) play(ctx context.Context, told <-chan time.Time) {
	var zero time.Time
	select {
	case zero = <-told:
		f.record.Reach(zero, history.Stage_STAGE_ZERO)
		f.zero.Store(&zero)
		f.agents.Go(func() {
			clock.Until(ctx, zero)
			if sent, err := f.access.Flood(ctx, f.share.FalseDatagrams); sent > 0 || err != nil {
				slog.Info("sent false datagrams", "count", sent, "over", time.Since(zero), "error", err)
			}
		})
	case <-ctx.Done():
		return
	}
	done := make(chan struct{}, len(f.groups))
	for _, g := range f.groups {
		g.play(ctx, f.devices, zero, func() { done <- struct{}{} })
	}
	for range f.groups {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

func (f *Fleet) bury(stop func()) {
	if wait := f.burials.Reserve().Delay(); wait > 0 {
		time.AfterFunc(wait, stop)
	} else {
		stop()
	}
}

// survey follows the agents until ctx ends.
func (f *Fleet) survey(ctx context.Context, played <-chan struct{}, tell func(Progress)) {
	p := Progress{Stage: history.Stage_STAGE_STARTED}
	var told time.Time
	// counted holds each switch's receipts so far, and arrived whether it has settled on the way to the next stage.
	counted, arrived := make([]uint64, len(f.devices)), make([]bool, len(f.devices))
	clock.Poll(ctx, max(surveyEvery, time.Second/time.Duration(len(f.devices)+1)), func() bool {
		next := p.Stage
		select {
		case <-played:
			next = history.Stage_STAGE_SETTLED
		default:
		}
		if p.Stage == history.Stage_STAGE_STARTED {
			next = history.Stage_STAGE_LOADED
		}
		if next == p.Stage && time.Since(told) < time.Second {
			return false
		}
		p.Unsettled, p.Carried, p.Installs, p.Additions = 0, int(f.carried.Load()), f.installs.Load(), f.additions.Load()
		for i, d := range f.devices {
			newly := d.saved.Load() - counted[i]
			if counted[i], p.Saved = counted[i]+newly, p.Saved+newly; !arrived[i] {
				p.Headway += newly
			}
			if d.status().Settled {
				arrived[i] = next != p.Stage
			} else {
				p.Unsettled++
			}
		}
		if p.Unsettled == 0 && next != p.Stage {
			p.Stage, told = next, time.Time{}
			clear(arrived)
			if f.record.Reach(time.Now(), next); next == history.Stage_STAGE_LOADED {
				f.getReady(ctx)
			}
		}
		if time.Since(told) >= time.Second {
			tell(p)
			told = time.Now()
		}
		return false
	})
	for _, d := range f.devices {
		if p.Stage != history.Stage_STAGE_SETTLED && !d.status().Settled {
			slog.Info("stopped before it settled", "switch", d.name)
		}
	}
}
