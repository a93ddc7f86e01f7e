// Package dispatch gets the services' rules from a controller to its switches. It derives each round
// off the commit path, swaps signatures of the result with the other controllers, and hands a switch
// its change once f+1 match.
package dispatch

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/cairn-sdn/cairn/internal/controller/paths"
	"github.com/cairn-sdn/cairn/internal/query/routers"
	"github.com/cairn-sdn/cairn/internal/query/versions"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/decision"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// backlog is how many of the newest rounds a controller that is behind chooses from. The slower its rounds are, the more it
// has to choose from, and the rarer a tick it takes. So all take the same few, until a round lasts half this many ticks.
const backlog = 128

// Rounds get one part in timeShare of the time, as each repeats all that is still on its way. Reports count as slow for slowFor after
// they last were. A paced round is spared only once that has outlasted a burst, whose repairs should not wait, and a rare one only in an overload.
const (
	timeShare  = 2
	slowFor    = 500 * time.Millisecond
	burstTakes = 2 * time.Second
)

// Reports that have been slow for overloadAfter are in an overload, as when a network first boots. Those of rules then take seconds,
// and rounds only repeat themselves. So they get one part in overloadShare of the time, down to one in 32 ticks.
const (
	overloadAfter = 8 * time.Second
	overloadShare = 4
)

// backlogTakes is how long the reports that waited through an outage need to commit.
const backlogTakes = 3 * time.Second

// Config is what a Dispatcher needs.
type Config struct {
	Ring    *versions.Ring
	Routers *routers.Cache
	Signer  cert.Signer
	// Share sends this controller's signature to the others, and Decide a decision to a switch.
	// Neither may block, and Decide is called on several goroutines at once.
	Share  func(*pb.DecisionSeal)
	Decide func(sw ident.Switch, version uint64, prove func() *pb.Decision)
	// Slow returns when reports were last slow to commit.
	Slow func() time.Time
	// Offence records a peer's bad input.
	Offence func(ident.Member, error)
	// Derived is told how long each round took, and what it found left to do.
	Derived func(time.Duration, paths.Summary)
}

// Dispatcher is one controller's part in deciding rules.
type Dispatcher struct {
	config  Config
	wake    chan struct{}
	deriver paths.Deriver
	// took is how long the last round did, and briskAt when reports were last seen not to be slow.
	took    time.Duration
	briskAt time.Time
	// signing has one round signed while the next is derived.
	signing sync.WaitGroup

	mu sync.Mutex
	// open holds this controller's newest uncertified rounds, and shares each peer's newest signatures.
	open   []*round
	shares map[ident.Member][]*pb.DecisionSeal
}

// New returns a Dispatcher that has yet to run.
func New(config Config) *Dispatcher {
	return &Dispatcher{config: config, wake: make(chan struct{}, 1), shares: map[ident.Member][]*pb.DecisionSeal{}}
}

// Run works until ctx ends, and returns its error.
func (d *Dispatcher) Run(ctx context.Context) error {
	var certifying sync.WaitGroup
	defer certifying.Wait()
	defer d.signing.Wait()
	certifying.Go(func() { d.certify(ctx) })

	// The first round reads every rule in the view. It waits until the controller has caught up, so as not to delay its first vote.
	for done, begun := uint64(0), false; ctx.Err() == nil; {
		changed := d.config.Ring.Changed()
		if !begun {
			begun, _ = d.config.Ring.Fresh()
		}
		r, seen, ok := d.next(time.Now(), done)
		if done = seen; ok && begun {
			d.derive(r)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// next chooses a round after the version done, and says up to which version none is left to do.
// No version of earlier rules is a round. Controllers that cannot keep up must skip the same rounds, or no f+1 would sign any one, so they
// prefer the round with the tick that the highest power of two divides.
func (d *Dispatcher) next(now time.Time, done uint64) (best paths.Round, seen uint64, ok bool) {
	latest := d.config.Ring.Latest()
	if latest == nil {
		return best, done, false
	}
	for v, found := latest.View, 0; v.Version() > done && v.Rules() >= decision.Rules && found < backlog; {
		before := d.config.Ring.At(v.Version() - 1)
		if before == nil {
			break
		}
		if r, is := paths.RoundAt(v, before.View.Time()); is {
			if found++; !ok || r.Rarity() > best.Rarity() {
				best, ok = r, true
			}
		}
		v = before.View
	}
	if ok && best.Rarity() >= d.leastRarity(now) {
		best.Resumed = d.resumed(best.View)
		return best, best.View.Version(), true
	}
	return best, latest.View.Version(), false
}

// resumed reports whether the log stood still shortly before a version. A controller that lacks those versions may think not,
// and for that long its signatures may match no other's.
func (d *Dispatcher) resumed(v *view.View) bool {
	latency, _ := v.Plan().Promise()
	for later := v; v.Time()-later.Time() < backlogTakes.Microseconds(); {
		before := d.config.Ring.At(later.Version() - 1)
		if before == nil {
			break
		}
		if later.Time()-before.View.Time() > max(time.Second, 2*latency).Microseconds() {
			return true
		}
		later = before.View
	}
	return false
}

// leastRarity returns that of the rounds to decide. It spares few, if they are cheap.
func (d *Dispatcher) leastRarity(now time.Time) int {
	if now.Sub(d.config.Slow()) >= slowFor || d.briskAt.IsZero() {
		d.briskAt = now
	}
	ticks, overloaded := uint(timeShare*d.took/paths.Tick), bits.Len(uint(overloadShare*d.took/paths.Tick))
	switch {
	case ticks == 0:
		return 0
	case now.Sub(d.briskAt) <= burstTakes:
		return min(bits.Len(ticks)+1, paths.Paced)
	case now.Sub(d.briskAt) > overloadAfter && overloaded > paths.Rare:
		return min(overloaded, paths.Rarest)
	}
	return min(bits.Len(ticks)+1, paths.Rare)
}

func (d *Dispatcher) derive(r paths.Round) {
	router, began := d.config.Routers.At(r.View), time.Now()
	defer func() {
		d.took = time.Since(began)
		d.config.Derived(d.took, d.deriver.Summary())
	}()
	changes := d.deriver.Derive(r, router)
	d.signing.Wait()
	d.signing.Go(func() { d.sign(r, changes) })
}

func (d *Dispatcher) sign(r paths.Round, changes map[ident.Switch]*pb.RuleChange) {
	roster := r.View.Plan().Roster()
	if len(changes) == 0 || roster.Member(d.config.Signer.ID) == nil {
		return
	}
	seed, _ := r.View.Seed() // Nothing is decided without one.
	digests := digestsOf(changes)
	decision.Salt(changes, seed, r.View.Version())
	set := decision.NewSet(changes)
	own := decision.Sign(d.config.Signer, roster.Epoch, r.View.Version(), set.Root())
	d.config.Share(own)
	d.mu.Lock()
	d.open = keep(d.open, &round{set: set, digests: digests, roster: roster, trip: r.View.Plan().Head().RoundTrip(), own: own, signatures: own.Signatures, asked: map[ident.Member]bool{}})
	d.mu.Unlock()
	d.nudge()
}
