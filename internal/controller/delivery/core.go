// Package delivery decides what a controller does with its switches' messages. It is pure, so the simulator runs it.
//
// There are no sessions. Each message says all that its answer depends on, and all that is kept of a switch may be lost
// at no cost but its timer. A report names its carrier, which submits it and gives the receipt (carry.go), and standbys,
// which hold it in case the carrier fails (standby.go). Every answer grants credit (credit.go), and may ask for quiet (quiet.go). Whatever a switch lacks is
// proved in an answer (answer.go), or pushed to where it last spoke from (push.go).
//
// The switches are divided among shards, each with its own lock. The controller's loop only calls Follow, which takes
// none of those locks and looks at no single report.
package delivery

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/process/latch"
	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/internal/state/plan"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Config is what a Core needs.
type Config struct {
	Self ident.Member
	// Key opens what switches have sealed in their polls.
	Key    keys.Private[keys.Controller]
	Shards int
	// Plan and Lineage stand until the replica gives newer ones.
	Plan    *plan.Plan
	Lineage *cert.Lineage
	// Secret must be random. The keys of sealed answers are made from it.
	Secret [32]byte
}

// Path is a way back to a switch.
type Path struct {
	// Way is the driver's. It must be comparable, and not nil.
	Way any
	// Stream says that it is a connection, which may soon be closed.
	Stream bool
}

// Output gathers what the driver must do.
type Output struct {
	// Submit and Events are for the replica.
	Submit   []*evidence.Entry
	Events   []replica.Event
	Replies  []Reply
	Offences []Offence
	// Took has the time from each carried report's arrival until its receipt.
	Took []time.Duration
	// TakenUp counts the reports that were submitted in another's place, Stale the messages refused for want of a quorum, and
	// Deferred the requests for credit that have to wait.
	TakenUp, Stale, Deferred int
	// Stranded names the switches that have begun to speak through their neighbours.
	Stranded []string
}

// Offence is bad input from a switch.
type Offence struct {
	Switch ident.Switch
	Err    error
}

// Reset empties the output, and keeps its memory.
func (o *Output) Reset() {
	clear(o.Submit)
	clear(o.Replies)
	*o = Output{Submit: o.Submit[:0], Replies: o.Replies[:0], Took: o.Took[:0]}
}

// Core is one controller's side of delivery. It is safe for concurrent use.
type Core struct {
	self   ident.Member
	key    keys.Private[keys.Controller]
	secret [32]byte
	state  atomic.Pointer[state]
	shards []shard
	polls  polls
	// earlier is the trail from before the start.
	earlier atomic.Pointer[trail]
}

// New returns a Core that knows no switch.
func New(config Config) *Core {
	c := &Core{self: config.Self, key: config.Key, secret: config.Secret, shards: make([]shard, max(config.Shards, 1))}
	c.earlier.Store(new(trail))
	c.state.Store(&state{plan: config.Plan, lineage: config.Lineage})
	for i := range c.shards {
		s := &c.shards[i]
		s.core, s.index, s.mu, s.decisions = c, i, latch.New(), map[ident.Switch]*decision{}
	}
	c.polls.carriers, c.polls.servedAt = map[ident.Switch]elapsed.Allowance{}, map[ident.Switch]time.Time{}
	return c
}

// state is what the replica last said. It is immutable.
type state struct {
	// latest is the newest version that switches may be given, or nil.
	latest        *version
	plan          *plan.Plan
	lineage       *cert.Lineage
	writableUntil time.Time
	freshUntil    time.Time
	unable        []ident.Member
	trip          time.Duration
	trail         trail
	// edition rises whenever the plan, the epoch or the convicted controllers change.
	edition int
}

func (st *state) writable(now time.Time) bool {
	return st.latest != nil && now.Before(st.writableUntil)
}

// lag returns how far the latest version may be behind the newest while the controller takes writes. It does that
// for a promise after its head was confirmed, and, as when its peers' disks are slow, while its proofs trail that head by up to two more.
func (st *state) lag(now time.Time) time.Duration {
	if now.Before(st.freshUntil) {
		return st.promise()
	}
	return 3 * st.promise()
}

func (st *state) promise() time.Duration {
	promise, _ := st.plan.Promise()
	return promise
}

// Plan returns the plan by which switches are numbered and admitted.
func (c *Core) Plan() *plan.Plan { return c.state.Load().plan }

// Follow takes the effects of each of the replica's flushes, and reports whether the shards should be advanced now.
func (c *Core) Follow(e *replica.Effects) (advance bool) {
	was := c.state.Load()
	advance = len(e.Saved) > 0 || !e.Status.WritableUntil.Equal(was.writableUntil) || !slices.Equal(e.Status.Unable, was.unable) ||
		e.Status.Lineage != was.lineage
	if advance {
		c.state.Store(was.after(e))
	}
	if len(e.Saved)+len(e.Carried)+len(e.Refusals) > 0 {
		for i := range c.shards {
			c.shards[i].inbox.add(e)
		}
	}
	return advance || len(e.Refusals) > 0
}

func (st *state) after(e *replica.Effects) *state {
	next := *st
	next.lineage, next.writableUntil, next.unable, next.trip = e.Status.Lineage, e.Status.WritableUntil, e.Status.Unable, e.Status.QuorumTrip
	next.freshUntil = e.Status.FreshUntil
	next.trail = st.trail.with(e.Saved)
	for _, commit := range slices.Backward(e.Saved) {
		if commit.Head.Certificate != nil {
			next.latest, next.plan = newVersion(commit.Head), commit.Head.View.Plan()
			break
		}
	}
	if is, was := next.latest, st.latest; is != was &&
		(was == nil || next.plan.Hash() != st.plan.Hash() || is.Header.Epoch != was.Header.Epoch || !slices.Equal(is.convicted, was.convicted)) {
		next.edition++
	}
	return &next
}

// inbox holds the replica's lists until a shard reads its own switches' part of them.
type inbox struct {
	mu sync.Mutex
	tidings
}

type tidings struct {
	saved    [][]ident.Switch
	leapt    bool // Any stream may have moved.
	carried  [][]replica.Carried
	refusals [][]replica.Refusal
}

func (in *inbox) add(e *replica.Effects) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, commit := range e.Saved {
		in.saved, in.leapt = append(in.saved, commit.Switches), in.leapt || commit.CaughtUp
	}
	if in.carried = append(in.carried, e.Carried...); len(e.Refusals) > 0 {
		in.refusals = append(in.refusals, e.Refusals)
	}
}

func (in *inbox) take() (t tidings) {
	in.mu.Lock()
	defer in.mu.Unlock()
	t, in.tidings = in.tidings, tidings{}
	return t
}

// Shards returns the number of shards.
func (c *Core) Shards() int { return len(c.shards) }

func (c *Core) shardOf(sw ident.Switch) *shard { return &c.shards[int(sw)%len(c.shards)] }

// Receive takes a message whose carrier has proved that it is from that switch. Nobody may change it afterwards.
func (c *Core) Receive(now time.Time, sw ident.Switch, path Path, m *pb.SwitchMessage, out *Output) {
	s := c.shardOf(sw)
	var relayed *pb.RelayParcel
	if m.Relayed != nil {
		relayed = c.answerPoll(now, sw, m.Relayed, out)
	}
	defer s.enter(now, out).leave()
	if err := s.receive(s.account(sw), path, m, relayed); err != nil {
		out.Offences = append(out.Offences, Offence{sw, err})
	}
}

// Advance has one shard act on what the replica has said, and on the time. It returns when to call it again at the latest.
func (c *Core) Advance(now time.Time, shard int, out *Output) (wake time.Time) {
	s := &c.shards[shard]
	t := s.inbox.take() // The state is read afterwards, so that it has these commits.
	defer s.enter(now, out).leave()
	s.follow(t)
	s.sweep()
	wait := min(s.standBy(), s.announce(), s.promise()/10)
	s.grant()
	return now.Add(wait)
}
