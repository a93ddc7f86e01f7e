// Package fleet plays one share of a run's switches. Each runs the public agent, with its own key and
// its own connections, over a simulated device whose ports and flows follow the schedule, open loop.
package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/config"
	"github.com/cairn-sdn/cairn/internal/install"
	"github.com/cairn-sdn/cairn/internal/keys"
	"github.com/cairn-sdn/cairn/internal/transport"
	"github.com/cairn-sdn/cairn/lab/child"
	"github.com/cairn-sdn/cairn/lab/clock"
	"github.com/cairn-sdn/cairn/lab/history"
	"github.com/cairn-sdn/cairn/lab/runfolder"
	"github.com/cairn-sdn/cairn/lab/trunk"
)

// surveyEvery is how often the agents are asked whether they have settled. A process with few of them
// asks less often, since it is one of thousands.
const surveyEvery = 50 * time.Millisecond

// playEvery is the least time between two wakings for events. Each wakes other threads in turn, which
// costs more than a report. The wait counts as lag.
const playEvery = 250 * time.Microsecond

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
}

// Fleet is the switches of one process.
type Fleet struct {
	share   *runfolder.Share
	devices []*device
	fibres  *fibres
	record  *history.Writer

	sites        *runfolder.Sites
	dial         transport.DialFunc
	certificates agent.CertificateCache
	seals        agent.SealCache
	carried      atomic.Int64
	// recorded holds recent versions whose certificates are in the history.
	recorded [1024]atomic.Uint64
	problems rate.Sometimes
	agents   sync.WaitGroup

	turns turns

	playing sync.Mutex
	zero    time.Time
	steps   []runfolder.Step
}

// New loads a share and its keys, and no others. The record may be nil.
func New(dir runfolder.Dir, number int, record *history.Writer) (*Fleet, error) {
	share, err := dir.Share(number)
	if err != nil {
		return nil, err
	}
	child.ExpectHeap(len(share.Switches) * heapPerSwitch)
	f := &Fleet{share: share, record: record, steps: share.Steps, problems: rate.Sometimes{First: 20, Interval: time.Second}}
	if f.sites, err = dir.Sites(share.RoundTrips); err != nil {
		return nil, err
	}
	if f.dial = f.sites.Dialer(share.Place.Site); share.SharedConnections {
		f.dial = trunk.Dialer(f.dial)
	}
	for i, sw := range share.Switches {
		key, err := config.ReadKey[keys.Switch](install.SwitchKeyPath(string(dir), sw.Name))
		if err != nil {
			return nil, err
		}
		f.devices = append(f.devices, newDevice(f, sw, key))
		share.Switches[i].Flows = nil
	}
	return f, nil
}

// Run boots the switches, plays the schedule from the time that zero gives, and then keeps the
// switches running until ctx ends. It calls tell at each new stage, and about once a second.
func (f *Fleet) Run(ctx context.Context, zero <-chan time.Time, tell func(Progress)) (err error) {
	if f.fibres, err = listen(ctx, f.share, func(to runfolder.End, frame []byte) { f.deliver(ctx, to, frame) }); err != nil {
		return fmt.Errorf("share %d: %w", f.share.Number, err)
	}
	f.record.Reach(time.Now(), history.Stage_STAGE_STARTED)
	f.turns.start(ctx, len(f.devices))
	go f.record.RecordUsage(ctx, f.turns.handOverLags)
	if !clock.Until(ctx, time.Now().Add(f.share.BootAfter)) {
		return nil
	}
	for _, d := range f.devices {
		d.play(ctx, runfolder.Step{Deed: runfolder.PowerOn}, time.Time{})
	}
	played := make(chan struct{})
	go func() {
		defer close(played)
		f.play(ctx, zero)
	}()
	f.survey(ctx, played, tell)
	<-played
	f.playing.Lock() // a late frame may be playing a step
	f.steps = nil
	f.playing.Unlock()
	f.agents.Wait()
	return nil
}

func (f *Fleet) play(ctx context.Context, zero <-chan time.Time) {
	select {
	case at := <-zero:
		f.record.Reach(at, history.Stage_STAGE_ZERO)
		f.playing.Lock()
		f.zero = at
		f.playing.Unlock()
	case <-ctx.Done():
		return
	}
	var woken time.Time
	for next, more := f.playDue(ctx); more; next, more = f.playDue(ctx) {
		next = slices.MaxFunc([]time.Time{next, woken.Add(playEvery)}, time.Time.Compare)
		if clock.WakeIn(time.Until(next)); !clock.Until(ctx, next) {
			return
		}
		woken = next
	}
}

// playDue plays every step whose time has come, and returns the time of the next.
func (f *Fleet) playDue(ctx context.Context) (next time.Time, more bool) {
	f.playing.Lock()
	defer f.playing.Unlock()
	for ; len(f.steps) > 0 && !f.zero.IsZero(); f.steps = f.steps[1:] {
		step := f.steps[0]
		due := f.zero.Add(step.At)
		if time.Since(due) < 0 {
			return due, true
		}
		f.devices[step.Switch].play(ctx, step, due)
	}
	return time.Time{}, false
}

// deliver hands a frame to the port that it has reached. Light returns to both ends of a fibre at
// once, so a frame that finds its port dark may only be ahead of this process's clock tick.
func (f *Fleet) deliver(ctx context.Context, to runfolder.End, frame []byte) {
	if d := f.devices[to.Switch]; !d.receive(to.Port, frame) {
		go func() {
			f.playDue(ctx)
			d.receive(to.Port, frame)
		}()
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
		p.Unsettled, p.Carried = 0, int(f.carried.Load())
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
