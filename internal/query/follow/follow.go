// Package follow keeps a copy of a cluster's view up to date, without a vote. Mirrors and clients use it.
//
// It believes no controller. It asks all of them for their newest certificates, and fetches and replays
// whatever the highest one vouches for. Once it is level, the nearest controller also sends it each block
// as that becomes final. It calls itself fresh only on the word of f+1, and for no longer than they would.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/remote"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/query/coalesce"
	"github.com/cairn-sdn/cairn/internal/query/lookup"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/query/vouch"
	"github.com/cairn-sdn/cairn/internal/replica/catchup"
	"github.com/cairn-sdn/cairn/internal/replica/durable"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/internal/state/view"
)

const maxSleep = 100 * time.Millisecond

// Config says whom a follower follows, and whom it tells. Its functions are called one at a time.
type Config struct {
	Identity *transport.Identity
	Dial     transport.DialFunc
	Lineage  *cert.Lineage
	// Head is the version to start from. With no View, the follower starts from nothing.
	Head durable.Head
	// Patience, unless 0, makes it want every block after Head, and wait so long for the controllers that may
	// hold what the others lack.
	Patience time.Duration
	// Routes makes it keep the link costs that routes are found from.
	Routes bool
	// Flows makes it list the flows among each version's differences.
	Flows bool
	// FeedBytes is about how many bytes of differences it keeps for watchers, and as many again for those of flows.
	FeedBytes int
	Log       *slog.Logger

	// Advanced hears of each step. An error from it, or from Entered, ends Run.
	Advanced func(Step) error
	// Entered hears of each new epoch.
	Entered func(*cert.Lineage) error
	// Caught hears of each answer that was shown to be false.
	Caught func(controller string, err error)
}

// Follower drives a catchup.Follower over the controllers' APIs. All its state belongs to one loop,
// to which other goroutines post functions.
type Follower struct {
	// Ring holds the recent versions.
	Ring *versions.Ring

	config Config
	// feeds has one without flows, so that those cannot crowd out the rest, and then one with them if Flows is set.
	feeds    []*feed
	barriers coalesce.Group[struct{}]
	events   chan func() error
	workers  chan struct{}
	running  sync.WaitGroup

	catchup *catchup.Follower
	tail    *tail
	have    durable.Head
	target  durable.Head // the highest certificate seen, without its view
	series  lookup.Series
	tally   vouch.Tally // of the sources
	fresh   bool
	// promised is the promise under which freshness was last judged.
	promised time.Duration
	// postponed waits to be shown, and shown is the newest version that has been.
	postponed []postponedStep
	shown     uint64

	// These are also read by others.
	sources  atomic.Pointer[[]*source]
	known    atomic.Pointer[cert.Header]
	progress atomic.Pointer[Progress]
	witness  remote.Witness
}

// New returns a follower. The caller must call Run.
func New(config Config) *Follower {
	f := &Follower{
		config: config, feeds: []*feed{newFeed(config.FeedBytes, false)}, have: config.Head, catchup: catchup.NewFollower(0, rand.Uint64()),
		events: make(chan func() error, 64), workers: make(chan struct{}, cores.Count()),
	}
	if config.Flows {
		f.feeds = append(f.feeds, newFeed(config.FeedBytes, true))
	}
	f.config.Head, f.have.View = durable.Head{}, cmp.Or(f.have.View, new(view.View))
	f.Ring = versions.NewRing(f.have.View.Plan(), config.Lineage)
	f.catchup.EachView, f.catchup.PreferBlocks, f.catchup.SkipLinks = true, config.Patience > 0, !config.Routes
	if f.have.Header.Version() > 0 { // Before that, a leap leaves no gap between versions that are held.
		f.catchup.Patience = config.Patience
	}
	f.meet(config.Lineage.Roster())
	f.known.Store(new(f.have.Header))
	f.progress.Store(&Progress{At: time.Now(), Why: "starting"})
	f.leap(f.have)
	f.shown = f.have.Header.Version()
	f.witness.See(f.have.Certificate)
	return f
}

// Controllers returns the API of each member, by name.
func (f *Follower) Controllers() map[string]*remote.Server {
	all := map[string]*remote.Server{}
	for _, s := range *f.sources.Load() {
		all[s.Name] = s.api
	}
	return all
}

// Run follows the cluster until ctx ends, when it returns nil.
func (f *Follower) Run(ctx context.Context) error {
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
		if err != nil && errors.Is(err, ctx.Err()) {
			return nil
		} else if err != nil {
			return err
		}
		wake.Reset(sleep)
	}
}

func (f *Follower) post(ctx context.Context, event func() error) {
	select {
	case f.events <- event:
	case <-ctx.Done():
	}
}

// meet makes the members of a roster the sources.
func (f *Follower) meet(roster *cert.Roster) {
	var sources []*source
	f.tally = vouch.Tally{F: roster.F(), Quorum: roster.Quorum()}
	for _, m := range roster.Members {
		s := &source{Member: m, roster: roster, api: remote.Controller(f.config.Identity, f.config.Dial, &m), fetches: make(chan struct{}, maxFetches)}
		sources, f.tally.Words = append(sources, s), append(f.tally.Words, &s.word)
	}
	f.sources.Store(&sources)
}

// connect starts to poll the sources.
func (f *Follower) connect(ctx context.Context) {
	for _, s := range *f.sources.Load() {
		polling, stop := context.WithCancel(ctx)
		s.ctx, s.stop = polling, stop
		f.running.Go(func() {
			defer s.api.Close()
			for wait := time.Duration(0); elapsed.Pause(polling, wait); {
				o := s.poll(polling, f.Ring.Lineage(), f.known.Load, f.witness.ShowTo(&s.audience), f.promise())
				f.post(polling, func() error { return f.take(ctx, s, o) })
				if wait = pollEvery; o.lie != nil {
					wait = pollLied
				} else if o.failure != nil {
					wait = pollFailed
				}
			}
		})
	}
}

// promise returns the longest that a controller's word for freshness may last.
func (f *Follower) promise() time.Duration {
	p := f.Ring.Plan()
	if p == nil {
		return plan.DefaultLatency
	}
	latency, _ := p.Promise()
	return latency
}

func (f *Follower) take(ctx context.Context, s *source, o offer) error {
	if o.lie != nil {
		f.config.Caught(s.Name, o.lie)
		s.noTailUntil = time.Now().Add(tailLied)
	}
	if roster := o.lineage.Roster(); roster.Epoch > f.Ring.Lineage().Roster().Epoch {
		if err := f.config.Entered(o.lineage); err != nil {
			return err
		}
		f.Ring.SetLineage(o.lineage)
		f.dropTail(f.tail, 0)
		for _, old := range *f.sources.Load() {
			old.stop()
		}
		f.meet(roster)
		f.connect(ctx)
	}
	f.aimAtLeast(o.head)
	s.note(time.Now(), o)
	return nil
}

// aimAtLeast raises the target to a head that has been verified.
func (f *Follower) aimAtLeast(head durable.Head) {
	if head.Certificate != nil && durable.Compare(&head.Header, f.known.Load()) > 0 {
		f.target = durable.Head{Header: head.Header, Certificate: head.Certificate}
		f.known.Store(new(head.Header))
	}
}

// turn does what the catch-up asks for, and returns how long the loop may sleep.
func (f *Follower) turn(ctx context.Context) (sleep time.Duration, err error) {
	now := time.Now()
	if sleep = f.tailDue(now); sleep <= 0 {
		sleep = maxSleep
		f.aim(now)
	}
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
		f.config.Caught(f.nameOf(o.Member), o.Err)
	}
	if out.Advance != nil {
		if err := f.adopt(out.Advance); err != nil {
			return 0, err
		}
	}
	if f.tail == nil && f.target.Certificate != nil && durable.Compare(&f.have.Header, &f.target.Header) >= 0 {
		f.startTail(ctx, now)
	}
	if !out.Wake.IsZero() {
		sleep = min(sleep, time.Until(out.Wake))
	}
	f.hearBacking(now)
	sleep = min(sleep, f.release())
	f.judge()
	return sleep, nil
}

// fetch sends a request, or drops it, which the catch-up allows for.
func (f *Follower) fetch(ctx context.Context, r catchup.Request) {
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

func (f *Follower) nameOf(id ident.Member) string {
	if m := f.Ring.Lineage().Roster().Member(id); m != nil {
		return m.Name
	}
	return fmt.Sprint("member ", id)
}
