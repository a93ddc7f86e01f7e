package mirror

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/catchup"
	"github.com/cairn-sdn/cairn/internal/cert"
	"github.com/cairn-sdn/cairn/internal/config"
	"github.com/cairn-sdn/cairn/internal/durable"
	"github.com/cairn-sdn/cairn/internal/ident"
	"github.com/cairn-sdn/cairn/internal/remote"
	"github.com/cairn-sdn/cairn/internal/transport"
)

const (
	// archivePatience is how long an archive waits for controllers that may hold the blocks that others
	// lack. It is long enough for them to restart.
	archivePatience = time.Minute
	maxSleep        = 100 * time.Millisecond
)

// follower drives a catchup.Follower over the controllers' APIs. All its state belongs to one loop,
// to which other goroutines post functions.
type follower struct {
	*Mirror
	identity *transport.Identity
	events   chan func() error
	workers  chan struct{}
	running  sync.WaitGroup

	catchup *catchup.Follower
	have    durable.Head
	target  durable.Head // the highest certificate seen, without its view
	fresh   bool

	// These are also read by others.
	sources  atomic.Pointer[[]*source]
	known    atomic.Pointer[cert.Header]
	progress atomic.Pointer[progress]
}

// progress is the follower's state at the loop's latest turn.
type progress struct {
	at time.Time
	// why says what keeps the mirror from being fresh.
	why string
}

func newFollower(m *Mirror, have durable.Head) *follower {
	f := &follower{
		Mirror: m, identity: transport.NewIdentity(m.config.Key), have: have, catchup: catchup.NewFollower(0, rand.Uint64()),
		events: make(chan func() error, 64), workers: make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	f.catchup.EachView, f.catchup.PreferBlocks = true, m.archive != nil
	f.insist()
	f.sources.Store(new([]*source))
	f.known.Store(&have.Header)
	f.progress.Store(&progress{time.Now(), "starting"})
	return f
}

// insist makes the catch-up wait for blocks, once there is an archive that a leap would leave a gap in.
func (f *follower) insist() {
	if f.archive != nil && f.have.Header.Version() > 0 {
		f.catchup.Patience = archivePatience
	}
}

func (f *follower) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer f.running.Wait()
	defer cancel()
	f.connect(ctx)
	wake := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-wake.C:
		case event := <-f.events:
			if err := event(); err != nil {
				return err
			}
		}
		sleep, err := f.turn(ctx)
		if err != nil {
			return err
		}
		wake.Reset(sleep)
	}
}

func (f *follower) post(ctx context.Context, event func() error) {
	select {
	case f.events <- event:
	case <-ctx.Done():
	}
}

// connect starts to poll the members of the newest roster, in place of any others.
func (f *follower) connect(ctx context.Context) {
	for _, s := range *f.sources.Load() {
		s.stop()
	}
	var sources []*source
	for _, m := range f.ring.Lineage().Roster().Members {
		polling, stop := context.WithCancel(ctx)
		s := &source{Member: m, api: remote.Controller(f.identity, transport.TCP{}.Dial, &m), stop: stop, fetches: make(chan struct{}, maxFetches)}
		sources = append(sources, s)
		f.running.Go(func() {
			defer s.api.Close()
			for wait := time.Duration(0); pause(polling, wait); {
				promise, _ := f.ring.Plan().Promise()
				o := s.poll(polling, f.ring.Lineage(), f.known.Load, promise)
				f.post(polling, func() error { return f.take(ctx, s, o) })
				if wait = pollEvery; o.lie != nil {
					wait = pollLied
				} else if o.failure != nil {
					wait = pollFailed
				}
			}
		})
	}
	f.sources.Store(&sources)
}

func (f *follower) take(ctx context.Context, s *source, o offer) error {
	if o.lie != nil {
		f.caught(s.Name, o.lie)
	}
	if roster := o.lineage.Roster(); roster.Epoch > f.ring.Lineage().Roster().Epoch {
		f.log.Info("entered a new epoch", "epoch", roster.Epoch, "controllers", roster.N())
		if err := config.SaveTrust(f.config.Trust, o.lineage); err != nil {
			return fmt.Errorf("cannot save the new roster: %w", err)
		}
		f.ring.SetLineage(o.lineage)
		f.connect(ctx)
	}
	if o.head.Certificate != nil && durable.Compare(&o.head.Header, f.known.Load()) > 0 {
		f.target = o.head
		f.known.Store(&o.head.Header)
	}
	s.failure = o.failure
	s.grant(time.Now(), o.lease)
	return nil
}

func (f *follower) caught(name string, err error) {
	f.metrics.offences.WithLabelValues(name).Inc()
	f.log.Warn("a controller lied", "controller", name, "error", err)
}

// turn does what the catch-up asks for, and returns how long the loop may sleep.
func (f *follower) turn(ctx context.Context) (sleep time.Duration, err error) {
	now := time.Now()
	f.aim(now)
	out := f.catchup.Poll(now, f.have)
	for _, r := range out.Requests {
		f.fetch(ctx, r)
	}
	for _, job := range out.Jobs {
		f.running.Go(func() {
			f.workers <- struct{}{}
			result := job()
			<-f.workers
			f.post(ctx, func() error {
				f.catchup.Done(time.Now(), result)
				return nil
			})
		})
	}
	for _, o := range out.Offences {
		f.caught(f.nameOf(o.Member), o.Err)
	}
	if out.Advance != nil {
		if err := f.adopt(f.have, out.Advance); err != nil {
			return 0, err
		}
		// From now on there may be watchers, who need every block.
		f.have, f.catchup.PreferBlocks = out.Advance.Head, true
		f.insist()
	}
	if sleep = maxSleep; !out.Wake.IsZero() {
		sleep = min(sleep, time.Until(out.Wake))
	}
	f.judge()
	return sleep, nil
}

// aim sets the catch-up's target. Blocks cannot cross from one epoch to the next, so it goes to the
// end of each epoch in turn, unless those blocks are gone.
func (f *follower) aim(now time.Time) {
	lineage, target := f.ring.Lineage(), f.target
	for _, change := range lineage.Since(f.have.Header.Epoch) {
		last, err := cert.ParseHeader(change.GetCertificate().GetHeader())
		if err != nil { // A recovery has no certificate.
			break
		}
		if f.have.Header.Version() != last.Version() {
			if !f.catchup.Leaping() {
				target = durable.Head{Header: last, Certificate: change.GetCertificate()}
			}
			break
		}
		f.have = durable.Head{View: f.have.View, Header: cert.Anchor(last.Epoch+1, last.Version(), last.Time, last.Root)}
	}
	if target.Certificate != nil && durable.Compare(&target.Header, &f.have.Header) > 0 {
		f.catchup.WantFrom(now, lineage.Roster(), lineage.At(target.Header.Epoch), target.Header, target.Certificate)
	}
}

// fetch sends a request, or drops it, which the catch-up allows for.
func (f *follower) fetch(ctx context.Context, r catchup.Request) {
	sources := *f.sources.Load()
	i := slices.IndexFunc(sources, func(s *source) bool { return s.ID == r.To })
	if i < 0 || len(sources[i].fetches) == maxFetches {
		return
	}
	s := sources[i]
	s.fetches <- struct{}{}
	f.running.Go(func() {
		defer func() { <-s.fetches }()
		limited, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		if reply, err := s.api.Catchup(limited, r.Request); err == nil {
			f.post(ctx, func() error {
				f.catchup.Receive(time.Now(), r.To, reply)
				return nil
			})
		}
	})
}

func (f *follower) nameOf(id ident.Member) string {
	if m := f.ring.Lineage().Roster().Member(id); m != nil {
		return m.Name
	}
	return fmt.Sprint("member ", id)
}
