package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// maxHandshakes bounds the callers that have not yet shown a key. A new caller displaces the oldest,
// so strangers who stall cannot keep a peer out.
const maxHandshakes = 512

// readBuffer holds one TLS record.
const readBuffer = 16 << 10

// Serve takes the peers' connections until the mesh is closed, and closes the listener.
func (m *Mesh) Serve(l net.Listener) {
	config := m.config.Identity.Server(func(transport.Key) error { return nil }) // admit judges the key.
	config.NextProtos = protocols[:]
	m.tasks.Go(func() {
		var recent [maxHandshakes]context.CancelFunc
		i := 0
		transport.Accept(m.ctx, l, func(raw net.Conn) {
			if i = (i + 1) % maxHandshakes; recent[i] != nil {
				recent[i]()
			}
			ctx, cancel := context.WithTimeout(m.ctx, handshakeLimit)
			recent[i] = cancel
			m.tasks.Go(func() {
				defer raw.Close()
				defer cancel()
				m.admit(ctx, tls.Server(raw, config))
			})
		})
	})
}

func (m *Mesh) admit(handshake context.Context, conn *tls.Conn) {
	if conn.HandshakeContext(handshake) != nil {
		return
	}
	state := conn.ConnectionState()
	key, _ := transport.PeerKey(state) // The handshake has checked it.
	p := m.withKey(key)
	if p == nil {
		m.hearStranger(handshake, conn)
		return
	}
	channel := Channel(slices.Index(protocols[:], state.NegotiatedProtocol))
	if channel < 0 {
		m.config.Offence(p.name, fmt.Errorf("it does not speak %s", protocols[Normal]))
		return
	}
	if !chosen(handshake, conn) {
		return
	}
	ctx, stop := context.WithCancel(p.ctx)
	defer stop()
	p.in[channel].attach(stop)
	defer closeWith(ctx, conn.NetConn())()
	m.tasks.Go(func() { beat(ctx, conn) })
	if err := m.read(ctx, conn, p, channel); errors.Is(err, ErrMalformed) || errors.Is(err, transport.ErrFrameSize) || errors.Is(err, errFlood) {
		m.config.Offence(p.name, Abuse{p.id, err})
	} else if channel == Normal && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET)) {
		p.in[channel].hangUp()
		m.config.Arrived()
	}
}

// chosen sends the first heartbeat, and reports whether the caller answers it. A caller may have
// several attempts under way, and answers on the one that it keeps.
func chosen(ctx context.Context, conn *tls.Conn) bool {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	if _, err := conn.Write(heartbeat); err != nil {
		return false
	}
	_, err := conn.Read(make([]byte, len(heartbeat)))
	return err == nil
}

func (m *Mesh) read(ctx context.Context, conn *tls.Conn, p *peer, channel Channel) error {
	in := p.in[channel]
	// A peer that is in debt cannot get round its token bucket by calling again.
	if err := in.limiter.WaitN(ctx, messageCharge); err != nil {
		return err
	}
	defer m.config.Arrived()
	for frames := bufio.NewReaderSize(conn, readBuffer); ; {
		if err := p.serveCutOff(ctx); err != nil {
			return err
		}
		frame, err := transport.ReadFrame(frames, MaxMessageSize)
		if err != nil {
			return err
		}
		p.received.Add(uint64(transport.FrameHeaderSize + len(frame)))
		if now := time.Now(); in.strained(now) && !p.invited(now, channel) {
			return errFlood
		}
		if err := in.put(ctx, frame, channel); err != nil {
			return err
		}
		// Messages that came together share a turn.
		if !transport.HoldsFrame(frames) || len(in.queue) >= turnMessages {
			m.config.Arrived()
		}
	}
}

// beat shows the caller that the connection works. It is all that travels in this direction. All
// connections beat at the same moments, so that one waking serves them all.
func beat(ctx context.Context, conn *tls.Conn) {
	tick := time.NewTimer(0)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return
		}
		if _, err := conn.Write(heartbeat); err != nil {
			return
		}
		now := time.Now()
		tick.Reset(now.Truncate(heartbeatEvery).Add(heartbeatEvery).Sub(now))
	}
}
