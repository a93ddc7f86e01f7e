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
	"github.com/cairn-sdn/cairn/internal/signed/evidence"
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
	// conn watches and carries frames. The monitor shows in full only what another connection
	// writes, so bundles go by control.
	conn, control *openflow.Conn
	log           *slog.Logger
	frames        chan openflow.Frame // In is the port to leave by.
	// wake has the writer look for work, and retrusted has watchSettings look at the links.
	wake, retrusted chan struct{}
	// narrow belongs to watchSettings: the links that it has last complained of.
	narrow []string

	mu sync.Mutex
	// sink is nil until the session is the bridge's current one.
	sink  sink
	ports portTable
	// fences has those of the flows that bear the fence's cookie.
	flows, fences map[string]openflow.Flow
	// trusted is nil until the agent's first word, which never comes if it only reports.
	trusted []string
	// What is yet to be written to the bridge: decisions, rules to take off port numbers that have
	// lost their ports, the trap, the fence with its gates, and the gates' renewal.
	decisions                    []decided
	vacated                      []openflow.PortNumber
	untrapped, unfenced, lapsing bool
}

type decided struct{ set, remove []*pb.Flow }

// connect returns once the session holds the bridge's whole state.
func connect(ctx context.Context, path string, log *slog.Logger) (*session, error) {
	s := &session{
		log: log, frames: make(chan openflow.Frame, maxQueuedFrames), wake: make(chan struct{}, 1), retrusted: make(chan struct{}, 1),
		ports: newPortTable(), flows: map[string]openflow.Flow{}, fences: map[string]openflow.Flow{}, lapsing: true,
	}
	var err error
	if s.control, err = dial(ctx, path, func(openflow.Event) {}, setTrap); err != nil {
		return nil, err
	}
	if s.conn, err = dial(ctx, path, s.handle, watch); err != nil {
		_ = s.control.Close()
		return nil, err
	}
	return s, nil
}

func setTrap(c *openflow.Conn) error { return c.Apply([]openflow.Change{{Flow: trap}}) }

func watch(c *openflow.Conn) error {
	err := c.Watch(listener)
	if _, refused := errors.AsType[openflow.Error](err); refused {
		return fmt.Errorf("%w: %w; the flow monitor of OpenFlow 1.4 needs Open vSwitch 3.0 or later", ErrUnfit, err)
	}
	return err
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
	case openflow.Change:
		s.flowChanged(e)
	case openflow.Frame:
		port, known := s.ports.numbered[e.In]
		if payload, ok := unwrap(e.Data); ok && known && s.sink != nil {
			s.sink.Deliver(port.Name, payload)
		}
	}
}

func (s *session) portChanged(e openflow.PortChange) {
	old, known := s.ports.numbered[e.Number]
	same := known && !e.Remove && old.Name == e.Name
	if known && !same {
		s.ports.remove(old)
		s.tell(old, false)
		s.vacated = append(s.vacated, old.Number)
	}
	if !e.Remove {
		if err := s.checkName(e.Port); err != nil {
			s.log.Warn("leaving a port out", "number", e.Number, "name", e.Name, "error", err)
		} else {
			s.ports.put(e.Port)
			s.tell(e.Port, e.Live)
		}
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

func (s *session) checkName(p openflow.Port) error {
	if other, ok := s.ports.named[p.Name]; ok && other.Number != p.Number {
		return errors.New("another port's name starts with the same 15 bytes, which is all that OpenFlow shows")
	}
	return evidence.CheckPort(p.Name)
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
	if e.Cookie == rule.FenceCookie || s.flows[key].Cookie == rule.FenceCookie {
		if delete(s.fences, key); !e.Remove && e.Cookie == rule.FenceCookie {
			s.fences[key] = e.Flow
		}
		s.unfenced = true
		s.signal()
	}
	if e.Remove {
		delete(s.flows, key)
	} else {
		s.flows[key] = e.Flow
	}
	if key == trap.Key() {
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
