package ovs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/internal/state/rule"
	"github.com/cairn-sdn/cairn/internal/switches/openflow"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// Past these bounds frames and decisions are lost, and sent again by those who sent them.
const maxQueuedFrames, maxQueuedDecisions = 4096, 256

// sink is the part of an agent that hears of the bridge.
type sink interface {
	SetPort(agent.Port, agent.Tag) error
	SetFlow(*pb.Flow, agent.Tag) error
	DeleteFlow(*pb.Flow, agent.Tag) error
	Reconcile(agent.Tag)
	Deliver(port string, frame []byte)
}

// session is one spell of contact with the bridge, and all that it has said in that time. Nothing carries
// over to the next, since a restart may have changed every flow and every port's number.
type session struct {
	// conn watches the ports and carries frames, which must not wait behind flows. Bundles go by control.
	conn, control *openflow.Conn
	monitor       *openflow.Monitor
	log           *slog.Logger
	frames        chan openflow.Frame // In is the port to leave by.
	// wake has the writer look for work, and retrusted has watchSettings look at the links.
	wake, retrusted chan struct{}

	// mu holds up frames, so no work under it grows with the flows that are not Cairn's.
	mu sync.Mutex
	// sink is nil until the session is the bridge's current one.
	sink  sink
	ports portTable
	// rules and fences have, by key, the flows of Cairn's tables that bear a service's cookie, and the fence's or the leases'.
	rules, fences map[string]openflow.Flow
	// trusted is nil until the agent's first word, which never comes if it only reports. Unproved is a part of it.
	trusted, unproved []string
	// What is yet to be written to the bridge: decisions, rules to take off port numbers that have
	// lost their ports, the trap, the fence with its gates, and the leases' renewal. Uncleared says that Cairn's
	// rules or fence have changed, which an agent that only reports is to remove.
	decisions                                         []decided
	vacated                                           []openflow.PortNumber
	orphaned, untrapped, unfenced, lapsing, uncleared bool
}

var trapKey = trap.Key()

// connect returns once the session holds the bridge's whole state.
func connect(ctx context.Context, path string, log *slog.Logger) (*session, error) {
	s := &session{
		log: log, frames: make(chan openflow.Frame, maxQueuedFrames), wake: make(chan struct{}, 1), retrusted: make(chan struct{}, 1),
		ports: newPortTable(), rules: map[string]openflow.Flow{}, fences: map[string]openflow.Flow{}, orphaned: true, lapsing: true,
	}
	var err error
	if s.control, err = dial(ctx, path, func(openflow.Event) {}, setTrap); err != nil {
		return nil, err
	}
	if s.conn, err = dial(ctx, path, s.handle, func(c *openflow.Conn) error { return c.Watch(listener) }); err != nil {
		_ = s.control.Close()
		return nil, err
	}
	if s.monitor, err = monitor(ctx, path, s.flowChanged); err != nil {
		_, _ = s.control.Close(), s.conn.Close()
		return nil, err
	}
	return s, nil
}

func setTrap(c *openflow.Conn) error { return c.Apply([]openflow.Change{{Flow: trap}}) }

func monitor(ctx context.Context, path string, handle func(openflow.Change)) (*openflow.Monitor, error) {
	m, err := openflow.NewMonitor(ctx, func(handle func(openflow.Event)) (*openflow.Conn, error) {
		return dial(ctx, path, handle, (*openflow.Conn).Sync)
	}, handle)
	if _, refused := errors.AsType[openflow.Error](err); refused {
		return nil, fmt.Errorf("%w: %w; the flow monitor of OpenFlow 1.4 needs Open vSwitch 3.0 or later", ErrUnfit, err)
	}
	return m, err
}

// dial opens a connection, and makes its first request.
func dial(ctx context.Context, path string, handle func(openflow.Event), first func(*openflow.Conn) error) (*openflow.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	conn, err := openflow.Open(socket, handle)
	if errors.Is(err, openflow.ErrVersion) {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	} else if err != nil {
		return nil, err
	}
	if err := first(conn); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func (s *session) handle(event openflow.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch e := event.(type) {
	case openflow.PortChange:
		s.portChanged(e)
	case openflow.Frame:
		port, known := s.ports.numbered[e.In]
		if payload, ok := unwrap(e.Data); ok && known && s.sink != nil {
			s.sink.Deliver(port.Name, payload)
		}
	}
}

func (s *session) portChanged(e openflow.PortChange) {
	old, known := s.ports.all[e.Number]
	if s.ports.all[e.Number] = e.Port; e.Remove {
		delete(s.ports.all, e.Number)
	}
	if known && old.Name != e.Name {
		s.settle(old.Name)
	}
	s.settle(e.Name)
}

// settle gives a name to the port that now bears it, or to none.
func (s *session) settle(name string) {
	was, had := s.ports.named[name]
	is, has, err := s.ports.bearer(name)
	if err != nil {
		s.log.Warn("leaving a port out", "name", name, "error", err)
	}
	same := had == has && (!has || was.Number == is.Number)
	if had && !same {
		s.ports.remove(was)
		s.tell(was, false)
		s.vacated, s.orphaned = append(s.vacated, was.Number), true
	}
	if has {
		s.ports.put(is)
		s.tell(is, is.Live)
	}
	if same {
		return
	}
	s.unfenced = true
	s.signal()
	if s.sink != nil {
		// The flows that name this number now mean another port, or none.
		s.sink.Reconcile(0)
	}
}

func (s *session) tell(p openflow.Port, light bool) {
	if i := slices.Index(s.trusted, p.Name); i >= 0 && !light {
		// The agent will say so too, but by then another port may have the name.
		s.trusted, s.unfenced = slices.Delete(slices.Clone(s.trusted), i, i+1), true
		s.signal()
	}
	if s.sink != nil && !p.Number.Reserved() {
		s.log.Debug("port", "name", p.Name, "light", light)
		s.warn(s.sink.SetPort(agent.Port{Name: p.Name, Light: light}, 0))
	}
}

func (s *session) flowChanged(e openflow.Change) {
	key := e.Key()
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, was := s.fences[key]; was {
		delete(s.fences, key)
		s.unfenced = true
		s.signal()
	}
	switch delete(s.rules, key); {
	case e.Remove:
	case e.Table == 0 && e.Cookie == rule.FenceCookie, e.Table == rule.LeaseTable && e.Cookie == rule.LeaseCookie:
		s.fences[key], s.unfenced, s.uncleared = e.Flow, true, true
		s.signal()
	case isRule(e.Flow) && e.Table == 0:
		s.rules[key], s.uncleared = e.Flow, true
		s.signal()
	}
	if key == trapKey {
		// Another controller may clear the table at any time.
		s.untrapped = e.Remove || !slices.EqualFunc(e.Actions, trap.Actions, openflow.Action.Equal)
		s.signal()
	}
	switch {
	case s.sink == nil:
	case e.Remove:
		s.warn(s.sink.DeleteFlow(s.ports.describe(e.Flow), 0))
	default:
		s.warn(s.sink.SetFlow(s.ports.describe(e.Flow), 0))
	}
}

func (s *session) warn(err error) {
	if err != nil {
		s.log.Warn("a change on the bridge cannot be reported", "error", err)
	}
}

func (s *session) signal() { poke(s.wake) }

func poke(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// serve writes to the bridge until the connection or ctx ends or the bridge turns unfit, and returns why.
func (s *session) serve(ctx context.Context, c *Config) error {
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer s.control.Close()
	defer s.conn.Close()
	defer s.monitor.Close()
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	unfit := make(chan error, 1)
	helpers.Go(func() { unfit <- s.watchSettings(watching, c) })
	helpers.Go(func() { s.writeFlows(!c.ReportOnly) })
	for {
		select {
		case err := <-unfit:
			return err
		case f := <-s.frames:
			_ = s.conn.Send(f.In, f.Data) // Done tells of a failure.
		case <-s.conn.Done():
			return s.conn.Close()
		case <-s.control.Done():
			return s.control.Close()
		case <-s.monitor.Done():
			return s.monitor.Close()
		case <-ctx.Done():
			// The agent's last frames ask its neighbours to wait for it.
			for len(s.frames) > 0 {
				f := <-s.frames
				_ = s.conn.Send(f.In, f.Data)
			}
			return s.conn.Sync()
		}
	}
}
