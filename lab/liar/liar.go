// Package liar makes a controller lie. Each lie is a small actor that stands between an honest
// replica and its driver, and changes what the replica hears and sends. Like the replica, actors
// read no clock and draw only from a seed, so the simulator runs the same ones as the drills.
//
// What a liar tells readers is changed by a wrapper round the API.
package liar

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/internal/replica"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/state/view"
	"github.com/cairn-sdn/cairn/lab/workload"
)

// Config says who a liar is.
type Config struct {
	Signer cert.Signer
	Seed   uint64
	// Gentle makes a flood small and slow, for a simulator that pays for every message.
	Gentle bool
	// Clock must give the replica its time of day.
	Clock *Clock
}

// Clock is a time of day that a liar can put forward. The zero value is right.
type Clock struct{ ahead atomic.Int64 }

// Wall is for replica.Config.
func (c *Clock) Wall(now time.Time) time.Time { return now.Add(time.Duration(c.ahead.Load())) }

func (c *Clock) set(ahead time.Duration) { c.ahead.Store(int64(ahead)) }

// Liar is a replica.Machine that is honest until it is told to lie. It is safe for concurrent use.
type Liar struct {
	mu      sync.Mutex
	honest  replica.Machine
	scene   scene
	lies    map[workload.LieKind]actor
	casting []actor
}

// actor is one lie.
type actor interface {
	// hear returns the event that the replica is to get instead, or nil.
	hear(*scene, replica.Event) replica.Event
	// speak changes scene.out.
	speak(*scene)
}

// deaf is part of an actor that lets the replica hear everything.
type deaf struct{}

func (deaf) hear(_ *scene, e replica.Event) replica.Event { return e }

// order is that in which lies get their turn: first those that make up messages, then those that
// alter them, and last those that withhold them.
var order = []struct {
	kind workload.LieKind
	cast func(workload.Lie) actor
}{
	{workload.Outrun, zero[outrun]},
	{workload.Rush, zero[rush]},
	{workload.Shuffle, zero[shuffle]},
	{workload.Freeze, zero[freeze]},
	{workload.Jam, zero[jam]},
	{workload.Postdate, zero[postdate]},
	{workload.Censor, func(lie workload.Lie) actor { return &censor{one: lie.OneSwitch} }},
	{workload.Hoard, zero[hoard]},
	{workload.Accuse, zero[accuser]},
	{workload.Forge, func(lie workload.Lie) actor { return &smuggle{kind: lie.Kind, source: new(forge)} }},
	{workload.Replay, func(lie workload.Lie) actor { return &smuggle{kind: lie.Kind, source: new(replay)} }},
	{workload.Echo, zero[echo]},
	{workload.Rival, zero[rival]},
	{workload.Gaps, zero[gaps]},
	{workload.Stuff, zero[stuff]},
	{workload.Swamp, zero[swamp]},
	{workload.Cram, zero[cram]},
	{workload.Phantom, zero[phantom]},
	{workload.Behind, zero[behind]},
	{workload.BadSnapshot, zero[badSnapshot]},
	{workload.Equivocate, zero[equivocate]},
	{workload.Pad, zero[pad]},
	{workload.Partial, zero[partial]},
	{workload.Mute, zero[mute]},
	{workload.Dark, zero[dark]},
	{workload.Tease, zero[tease]},
	{workload.Creep, zero[creep]},
	{workload.Slow, func(lie workload.Lie) actor { return &slow{every: lie.Every} }},
	{workload.Flood, zero[flood]},
	{workload.BadRoute, zero[falseReceipts]},
	{workload.StaleRead, zero[staleRead]},
	{workload.Starve, zero[toSwitches]},
	{workload.Lavish, zero[toSwitches]},
	{workload.Withhold, zero[toSwitches]},
	{workload.Grab, zero[toSwitches]},
	{workload.Disown, zero[toSwitches]},
}

// zero casts an actor that starts from its zero value.
func zero[T any, P interface {
	*T
	actor
}](workload.Lie) actor {
	return P(new(T))
}

// New wraps a replica whose newest stored view is v.
func New(honest replica.Machine, config Config, v *view.View) *Liar {
	return &Liar{honest: honest, lies: map[workload.LieKind]actor{}, scene: scene{
		Config: config, rand: rand.New(rand.NewPCG(config.Seed, uint64(config.Signer.ID))), view: v, acts: map[string]uint64{},
	}}
}

// Lie adds a lie, or replaces the one of its kind. It begins at the next Flush.
func (l *Liar) Lie(lie workload.Lie) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.casting = []actor{new(collude)}
	for _, part := range order {
		if part.kind == lie.Kind {
			l.lies[lie.Kind] = part.cast(lie)
		}
		if a := l.lies[part.kind]; a != nil {
			l.casting = append(l.casting, a)
		}
	}
}

// SetFellows says who else lies. The list may include the liar itself.
func (l *Liar) SetFellows(fellows []ident.Member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scene.fellows = slices.Clone(fellows)
}

// Honest ends every lie, and gives up any stolen key. Messages that were being held back are lost.
func (l *Liar) Honest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.lies)
	l.scene.Clock.set(0)
	l.casting, l.scene.lane, l.scene.loot = nil, ownLane{}, nil
}

// Acts counts how often each kind of lie has really changed, made up or withheld something. A key
// such as "forge/block" counts one way of doing so, and is included in its kind's count.
func (l *Liar) Acts() map[string]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.scene.acts)
}

// telling returns the actor of a lie, or nil.
func (l *Liar) telling(kind workload.LieKind) actor {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lies[kind]
}

func (l *Liar) acted(kind workload.LieKind, how string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scene.acted(kind, how)
}

// Step implements replica.Machine.
func (l *Liar) Step(now time.Time, event replica.Event) {
	if event = l.hear(now, event); event != nil {
		l.honest.Step(now, event)
	}
}

func (l *Liar) hear(now time.Time, event replica.Event) replica.Event {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.scene.roster == nil {
		return event
	}
	l.scene.now = now
	if r, ok := event.(replica.Received); ok && len(l.casting) > 0 && r.From == l.scene.out.Status.Leader {
		l.scene.follow(r.Message)
	}
	for _, a := range l.casting {
		if event = a.hear(&l.scene, event); event == nil {
			break
		}
	}
	return event
}

func (l *Liar) takeBelated() (events []replica.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	events, l.scene.belated = l.scene.belated, nil
	return events
}

// Flush implements replica.Machine.
func (l *Liar) Flush(now time.Time) replica.Effects {
	for _, event := range l.takeBelated() {
		l.honest.Step(now, event)
	}
	effects := l.honest.Flush(now)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scene.observe(now, effects)
	if len(l.casting) > 0 {
		l.scene.out.Send = slices.Clone(effects.Send)
		l.scene.follow(nil)
		for _, e := range effects.Send {
			l.scene.follow(e.Message)
		}
		l.scene.withhold(l.scene.forks)
	}
	for _, a := range l.casting {
		a.speak(&l.scene)
	}
	return l.scene.out
}
