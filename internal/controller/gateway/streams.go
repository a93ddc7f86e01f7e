package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cairn-sdn/cairn/internal/controller/delivery"
	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/process/cores"
	"github.com/cairn-sdn/cairn/internal/process/elapsed"
	"github.com/cairn-sdn/cairn/internal/state/receipt"
	"github.com/cairn-sdn/cairn/proto/pb"
)

const (
	// handshakesPerCore, a second, take about a third of that core.
	handshakesPerCore = 800
	handshakeTimeout  = 10 * time.Second
	// idleLimit outlasts two keep-alives of a switch that has only streams.
	idleLimit = 150 * time.Second
	// backoffLimit is how long a switch may leave what it is sent untaken. It outlasts a few losses in a row on a full line.
	backoffLimit = 10 * time.Second
	// streamsPerSwitch lets a switch come back before its old connection is seen to be dead.
	streamsPerSwitch = 2
)

var errUnknownKey = errors.New("the plan lists no switch with this key")

func (g *Gateway) serveStreams(ctx context.Context, l net.Listener) {
	var running sync.WaitGroup
	defer running.Wait()
	queue := newHandshakes(g.config.Connections)
	running.Go(func() { queue.run(ctx, handshakesPerCore*cores.Count()) })
	config := transport.NewIdentity(g.config.Key).Server(func(key transport.Key) error {
		if _, ok := g.core.Plan().WithKey(key); !ok {
			return errUnknownKey
		}
		return nil
	})
	config.NextProtos = []string{receipt.SwitchProtocol}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, queue.await(hello.Context(), hello.Conn)
	}
	transport.IssueTickets(config, g.config.Key)
	warn := rate.Sometimes{Interval: time.Minute}
	transport.Accept(ctx, l, func(raw net.Conn) {
		if !queue.enter(raw) {
			warn.Do(func() {
				g.config.Log.Warn("turning switches away: raise the limit on open files", "connections", g.config.Connections)
			})
			_ = raw.Close()
			return
		}
		running.Go(func() {
			defer queue.leave(raw)
			defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
			if s := g.shake(ctx, tls.Server(raw, config)); s != nil {
				queue.shaken(raw)
				defer g.streams.add(s)()
				g.read(ctx, s)
			}
		})
	})
}

var warnMismatch = rate.Sometimes{Interval: 10 * time.Second}

// shake blames nobody when it fails, since nobody has proved who they are.
func (g *Gateway) shake(ctx context.Context, conn *tls.Conn) *stream {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	transport.LimitBackoff(conn.NetConn(), backoffLimit)
	err := conn.HandshakeContext(ctx)
	if err == nil {
		err = transport.CheckProtocol(conn.ConnectionState())
	}
	if err != nil {
		if other, mismatched := errors.AsType[transport.ProtocolError](err); mismatched {
			warnMismatch.Do(func() { g.config.Log.Warn("refusing a switch's agent", "address", conn.RemoteAddr(), "reason", other) })
		}
		return nil
	}
	key, err := transport.PeerKey(conn.ConnectionState())
	if err != nil {
		return nil
	}
	s := &stream{holder: key, conn: conn}
	s.outbox.Open(func(frames []byte) {
		if _, err := conn.Write(frames); err != nil {
			_ = conn.NetConn().Close()
		}
	})
	return s
}

// read takes messages until the connection ends, the switch sends bad input, or its key leaves the plan.
func (g *Gateway) read(ctx context.Context, s *stream) {
	defer s.end()
	for conn := s.conn; conn.SetReadDeadline(time.Now().Add(idleLimit)) == nil; {
		frame, err := transport.ReadFrame(conn, receipt.MaxSwitchMessage)
		sw, listed := g.core.Plan().WithKey(s.holder)
		if listed && errors.Is(err, transport.ErrFrameSize) {
			g.config.Offence(g.nameOf(sw), err)
		}
		if !listed || err != nil {
			return
		}
		for wait := g.core.Admit(time.Now(), sw, len(frame)); wait > 0; wait = g.core.Admit(time.Now(), sw, len(frame)) {
			if !elapsed.Pause(ctx, wait) {
				return
			}
		}
		if !g.receive(sw, delivery.Path{Way: s, Stream: true}, frame) {
			return
		}
	}
}

// stream is a switch's connection.
type stream struct {
	holder transport.Key

	mu sync.Mutex
	// conn is nil once it has ended, since a path may be kept for long after.
	conn   *tls.Conn
	outbox transport.Outbox
}

func (s *stream) key() transport.Key { return s.holder }

// send loses the message if the switch has left too much unread.
func (s *stream) send(m *pb.HomeMessage) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		s.outbox.Add(m, receipt.MaxHomeMessage)
	}
	return true
}

// close has the reader end the stream. TLS's farewell could block.
func (s *stream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		_ = s.conn.NetConn().Close()
	}
}

func (s *stream) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conn = nil
	s.outbox.Clear()
}

// streams lists the open streams of each key, oldest first.
type streams struct {
	mu   sync.Mutex
	open map[transport.Key][]*stream
}

// add lists a stream, and closes the oldest of its key if that has too many.
func (all *streams) add(s *stream) (remove func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if own := all.open[s.holder]; len(own) >= streamsPerSwitch {
		own[len(own)-streamsPerSwitch].close()
	}
	all.open[s.holder] = append(all.open[s.holder], s)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if all.open[s.holder] = slices.DeleteFunc(all.open[s.holder], func(o *stream) bool { return o == s }); len(all.open[s.holder]) == 0 {
			delete(all.open, s.holder)
		}
	}
}

func (all *streams) newest(key transport.Key) *stream {
	all.mu.Lock()
	defer all.mu.Unlock()
	if own := all.open[key]; len(own) > 0 {
		return own[len(own)-1]
	}
	return nil
}

func (all *streams) count() (n int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, own := range all.open {
		n += len(own)
	}
	return n
}
