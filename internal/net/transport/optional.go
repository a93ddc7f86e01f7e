package transport

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"sync"
)

// handshakeRecord is the first byte of TLS. No request of HTTP begins with it.
const handshakeRecord = 22

// ToAnyone returns the configuration for proving this identity to a server whose key is not known. The proof is bound to the
// connection, so a false server cannot use it at a true one.
func (id *Identity) ToAnyone() *tls.Config {
	config := id.config(anyKey)
	config.InsecureSkipVerify = true
	return config
}

func anyKey(Key) error { return nil }

// OptionalTLS returns a listener whose callers may speak mutual TLS, with any key, or send plain bytes. See CallerOf.
func (id *Identity) OptionalTLS(l net.Listener) net.Listener {
	return optionalListener{l, id.Server(anyKey)}
}

type optionalListener struct {
	net.Listener
	config *tls.Config
}

// Accept leaves the choice to the connection's first use, so a silent caller holds up no other.
func (l optionalListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &optionalConn{raw, sync.OnceValue(func() io.ReadWriter {
		plain := peekedConn{raw, bufio.NewReaderSize(raw, 1)}
		if first, err := plain.reader.Peek(1); err == nil && first[0] == handshakeRecord {
			return tls.Server(plain, l.config)
		}
		return plain
	})}, nil
}

type optionalConn struct {
	net.Conn
	stream func() io.ReadWriter
}

func (c *optionalConn) Inner() net.Conn             { return c.Conn }
func (c *optionalConn) Read(b []byte) (int, error)  { return c.stream().Read(b) }
func (c *optionalConn) Write(b []byte) (int, error) { return c.stream().Write(b) }

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

// CallerOf returns the key that the caller of an OptionalTLS listener has proved, if any.
func CallerOf(conn net.Conn) (Key, bool) {
	if optional, ok := conn.(*optionalConn); ok {
		if secure, ok := optional.stream().(*tls.Conn); ok {
			state := secure.ConnectionState()
			key, err := PeerKey(state)
			return key, err == nil && state.HandshakeComplete
		}
	}
	return Key{}, false
}
