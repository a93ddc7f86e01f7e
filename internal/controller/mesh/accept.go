package mesh

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

// maxHandshakes bounds the callers that have not yet shown a key. A new caller displaces the oldest,
// so strangers who stall cannot keep a peer out.
const maxHandshakes = 512

// Serve takes the peers' connections until the mesh is closed, and closes the listener.
func (m *Mesh) Serve(l net.Listener) {
	config := m.config.Identity.Server(func(transport.Key) error { return nil }) // admit judges the key.
	config.NextProtos = append(protocols[:], meetProtocol)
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
				m.admit(ctx, tls.Server(&transport.Eager{Conn: raw}, config))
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
	if state.NegotiatedProtocol == meetProtocol {
		m.receive(handshake, conn, key)
		return
	}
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
	if !m.calls(p, channel) && chosen(handshake, conn) {
		m.converse(conn, newEar(conn), p, channel)
	}
}

// chosen sends the greeting, and reports whether the caller answers it. A caller may have
// several attempts under way, and answers on the one that it keeps.
func chosen(ctx context.Context, conn *tls.Conn) bool {
	defer context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })()
	if _, err := conn.Write(greeting); err != nil {
		return false
	}
	_, err := conn.Read(make([]byte, len(greeting)))
	return err == nil
}
