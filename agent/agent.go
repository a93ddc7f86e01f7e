// Package agent runs on a switch, and gets its ports and flows into the certified view.
//
// A [Driver] connects it to one kind of switch. The agent shakes hands with its neighbours over the
// links themselves, signs what it observes, and sends each report to f+1 controllers until it
// holds a certified receipt. It believes nothing that a controller cannot prove, and keeps nothing
// on disk but its key and the list of controllers. A driver may keep more, as that of Open vSwitch does its rules.
package agent

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cairn-sdn/cairn/agent/internal/probe"
	"github.com/cairn-sdn/cairn/internal/mem/prefetch"
	"github.com/cairn-sdn/cairn/internal/net/datagram"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/wake"
	"github.com/cairn-sdn/cairn/internal/switches/reporter"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// maxQueuedFrames bounds the frames that wait on one port. More are lost, as on a busy link. Relaying takes up to 26.
	maxQueuedFrames = 48
	// flowEventsPerTurn bounds the changes of flows that a keep-alive may have to wait for.
	flowEventsPerTurn = 2048
	// keptEvents bounds the room that an empty queue keeps.
	keptEvents = 256
)

// event is a call of the machine, made in a turn of the runner.
type event func(m *reporter.Machine, now time.Time)

// Agent speaks for one switch. Its methods are safe for concurrent use, also before Run.
type Agent struct {
	config  Config
	started atomic.Bool
	wake    chan struct{}
	// scheduled says that Config.Schedule owes a call of turn, or that Run has yet to set that.
	scheduled atomic.Bool
	turn      func()
	// probes is nil until the first probe, and belongs to the turns.
	probes *probe.Prober

	mu sync.Mutex
	// flowEvents has a queue of its own, which the other events overtake.
	events, flowEvents []event
	// frames counts those among events by port, and framed says that there are some.
	frames  map[string]int
	framed  bool
	status  Status
	changes bool // whether a change waits that status does not know of
	stopped bool
}

// New returns an agent that has yet to run.
func New(config Config) (*Agent, error) {
	if reflect.ValueOf(config.Key).IsZero() || config.Trust == nil || config.Driver == nil {
		return nil, errors.New("an agent needs a key, a trust and a driver")
	}
	switch config.KeepAlive = cmp.Or(config.KeepAlive, DefaultKeepAlive); {
	case config.KeepAlive == LightOnly && fences(config.Installer):
		return nil, errors.New("a switch that fences needs keep-alives, or a gate would outlast its neighbour")
	case config.KeepAlive == LightOnly:
		config.KeepAlive = 0
	case config.KeepAlive < time.Millisecond || config.KeepAlive > MaxKeepAlive:
		return nil, fmt.Errorf("the time between keep-alives is from 1ms to %v, not %v", MaxKeepAlive, config.KeepAlive)
	}
	if config.Observer == nil {
		config.Observer = NopObserver{}
	}
	if config.Seals == nil {
		config.Seals = new(SealCache)
	}
	a := &Agent{config: config, wake: make(chan struct{}, 1), frames: map[string]int{}}
	a.scheduled.Store(true)
	return a, nil
}

// Run works until ctx ends, and returns nil once its connections are closed. It signs nothing after
// it has seen the end. An Agent runs once: a new boot takes a new Agent.
func (a *Agent) Run(ctx context.Context) error {
	if a.started.Swap(true) {
		return errors.New("the agent has run before")
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if a.config.Dial == nil && a.config.Datagrams == nil {
		conn, err := openSocket()
		if err != nil {
			return err
		}
		a.config.Datagrams = &Datagrams{datagram.NewSocket(conn), openSocket}
		read := make(chan error)
		go func() {
			err := a.config.Datagrams.Run()
			fail(err)
			read <- err
		}()
		a.run(ctx)
		return errors.Join(conn.Close(), <-read)
	}
	a.run(ctx)
	return nil
}

func (a *Agent) run(ctx context.Context) {
	if a.config.Dial == nil {
		a.config.Dial = transport.TCP{}.DialNarrow
	}
	config := reporter.Config{
		Key: a.config.Key, Lineage: a.config.Trust, Observer: a.config.Observer,
		KeepAlive: a.config.KeepAlive, Certificates: a.config.Certificates,
	}
	config.Fences = fences(a.config.Installer)
	_, config.Installs = a.config.Installer.(Chooser)
	_, config.Numbers = a.config.Installer.(SegmentRouter)
	_, config.Echoes = a.config.Installer.(Echoer)
	if driver, ok := a.config.Installer.(TokenFencer); ok {
		config.Tokens, config.Gates = true, driver.Gates()
	}
	_, _ = rand.Read(config.Seed[:]) // It never fails.
	r := newRunner(ctx, a, reporter.New(time.Now(), config))
	a.turn = func() {
		a.scheduled.Store(false)
		r.turn(nil)
	}
	a.scheduled.Store(false)
	// The first turn waits for no schedule, since the machine's timers have begun.
	for r.turn(nil); ctx.Err() == nil; {
		select {
		case <-a.wake:
			r.turn(nil)
		case <-ctx.Done():
		}
	}
	r.turn(nil) // It sees the end.
	r.sayFarewell()
	a.stop()
	r.aside.Wait() // Deferred, this would turn a driver's panic into a silent hang.
}

// SetPort tells of a change of light or cost. If the link is to be up, the tag is certified once a
// record shows that both ends signed it.
func (a *Agent) SetPort(port Port, tag Tag) error {
	if err := reporter.CheckPort(port); err != nil {
		return err
	}
	a.post(true, func(m *reporter.Machine, now time.Time) { m.SetPort(now, port, tag) })
	return nil
}

// SetFlow tells of a flow that was added, or that replaced one with its table, priority and match.
func (a *Agent) SetFlow(flow *pb.Flow, tag Tag) error {
	f, err := reporter.NewFlow(flow)
	if err != nil {
		return err
	}
	a.postFlows(func(m *reporter.Machine, now time.Time) { m.SetFlow(now, f, tag) })
	return nil
}

// DeleteFlow tells that the flow with this table, priority and match is gone.
func (a *Agent) DeleteFlow(flow *pb.Flow, tag Tag) error {
	f, err := reporter.NewFlow(flow)
	if err != nil {
		return err
	}
	a.postFlows(func(m *reporter.Machine, now time.Time) { m.DeleteFlow(now, f, tag) })
	return nil
}

// Reconcile reads the driver's listings and the certified record again, and reports what differs.
// The tag is certified once the view holds the listed flows and no others.
func (a *Agent) Reconcile(tag Tag) {
	a.postFlows(func(m *reporter.Machine, now time.Time) { m.Reconcile(now, tag) })
}

// Deliver passes on a frame that arrived on a port. It copies the bytes.
func (a *Agent) Deliver(port string, frame []byte) {
	if len(frame) > MaxFrame || !a.admit(port) {
		return
	}
	frame = bytes.Clone(frame)
	a.post(false, func(m *reporter.Machine, now time.Time) { m.Deliver(now, port, frame) })
}

// Status returns the agent's state. It is not Settled while a change waits to be taken in.
func (a *Agent) Status() Status {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.status
}

func (a *Agent) admit(port string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stopped || a.frames[port] == maxQueuedFrames {
		return false
	}
	a.frames[port]++
	a.framed = true
	return true
}

func (a *Agent) post(change bool, e event) { a.enqueue(&a.events, change, e) }

func (a *Agent) postFlows(e event) { a.enqueue(&a.flowEvents, true, e) }

func (a *Agent) enqueue(queue *[]event, change bool, e event) {
	prefetch.Value(a)
	a.mu.Lock()
	if !a.stopped {
		*queue = append(*queue, e)
	}
	if change {
		a.changes, a.status.Settled = true, false
	}
	a.mu.Unlock()
	a.poke()
}

// poke has some goroutine take a turn.
func (a *Agent) poke() {
	if a.config.Schedule == nil {
		wake.Signal(a.wake)
	} else if !a.scheduled.Swap(true) {
		a.config.Schedule(a.turn)
	}
}

// take returns the events for one turn, and keeps the memory of the last lot for the next. If some are
// left, it asks for another turn.
func (a *Agent) take(spent []event) []event {
	if clear(spent); cap(spent) > keptEvents {
		spent = nil
	}
	a.mu.Lock()
	n := min(len(a.flowEvents), flowEventsPerTurn)
	events := append(a.events, a.flowEvents[:n]...) //nolint:gocritic // a.events is replaced below.
	clear(a.flowEvents[:n])
	more := n < len(a.flowEvents)
	if a.events = spent[:0]; more || cap(a.flowEvents) > keptEvents {
		a.flowEvents = a.flowEvents[n:]
	} else {
		a.flowEvents = a.flowEvents[:0]
	}
	a.changes = more
	if a.framed {
		clear(a.frames)
		a.framed = false
	}
	a.mu.Unlock()
	if more {
		a.poke()
	}
	return events
}

func (a *Agent) publish(s Status) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.Settled = s.Settled && !a.changes
	a.status = s
}

func (a *Agent) stop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stopped, a.events, a.flowEvents, a.status.Connected = true, nil, nil, 0
}
