package web

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	"golang.org/x/net/http2"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

const seats = 8

// front is a rationed server, as its callers see it.
type front struct {
	*testing.T
	address string
	key     transport.Key
	// states holds the last state that the ration has heard of, by the caller's address.
	states *sync.Map
}

// frontOf takes a server that is not yet serving.
func frontOf(t *testing.T, server *http.Server, l net.Listener) front {
	d, follow := front{T: t, address: l.Addr().String(), states: new(sync.Map)}, server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		follow(conn, state)
		d.states.Store(conn.RemoteAddr().String(), state)
	}
	return d
}

func newFront(t *testing.T) front {
	key, l := keys.Generate[keys.Controller](), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(Check(func() error { return nil }), seats, slog.New(slog.DiscardHandler))
	server.TLSConfig, server.ReadHeaderTimeout = transport.NewIdentity(key).Server(func(transport.Key) error { return nil }), 0
	d := frontOf(t, server, l)
	d.key = key.Public().Array()
	go func() { _ = server.ServeTLS(l, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	return d
}

func newReader() *transport.Identity { return transport.NewIdentity(keys.Generate[keys.Reader]()) }

func (d front) knock() net.Conn {
	conn := must.Get(net.Dial("tcp", d.address))
	d.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (d front) http1(as *transport.Identity) net.Conn {
	conn := tls.Client(d.knock(), as.Client(d.key))
	if !d.answers(conn) {
		d.Fatal("a new connection was not served")
	}
	return conn
}

// http2 returns once the server has taken the connection's settings, with the largest frame that it accepts.
func (d front) http2(as *transport.Identity) (_ net.Conn, largest uint32) {
	config := as.Client(d.key)
	config.NextProtos = []string{http2.NextProtoTLS}
	conn := tls.Client(d.knock(), config)
	must.Get(io.WriteString(conn, http2.ClientPreface))
	frames := http2.NewFramer(conn, conn)
	for err := frames.WriteSettings(); err == nil; {
		if settings, ok := must.Get(frames.ReadFrame()).(*http2.SettingsFrame); ok && settings.IsAck() {
			break
		} else if ok {
			largest, _ = settings.Value(http2.SettingMaxFrameSize)
		}
	}
	return conn, largest
}

// answers returns once the server counts the connection as idle again, which it does only after it has answered.
func (d front) answers(conn net.Conn) bool {
	_, _ = io.WriteString(conn, "HEAD / HTTP/1.1\r\nHost: cairn\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
	must.Await(d, "the connection is idle", func() bool {
		state, _ := d.states.Load(conn.LocalAddr().String())
		return state != http.StateActive
	})
	return err == nil && response.Body.Close() == nil
}

func TestNobodyKeepsAReaderOut(t *testing.T) {
	greedy := newReader()
	for name, occupy := range map[string]func(front) net.Conn{
		"silent strangers":    front.knock,
		"one key on HTTP/1.1": func(d front) net.Conn { return d.http1(greedy) },
		"one key on HTTP/2": func(d front) net.Conn {
			conn, _ := d.http2(greedy)
			return conn
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newFront(t)
			early := d.http1(newReader())
			var taken []net.Conn
			for range 3 * seats {
				taken = append(taken, occupy(d))
			}
			d.http1(newReader())
			if !d.answers(early) {
				t.Error("a reader with one connection lost it")
			}
			for _, conn := range taken[:2*seats+2] {
				_, _ = io.Copy(io.Discard, conn) // It ends only if the server has closed it.
			}
		})
	}
}

// A connection keeps a buffer for the largest frame that it has been sent.
func TestFramesAreSmall(t *testing.T) {
	if _, largest := newFront(t).http2(newReader()); largest != maxFrame {
		t.Errorf("the server takes frames of %d bytes", largest)
	}
}

func TestTheIdleMakeRoomBeforeTheBusy(t *testing.T) {
	for _, multiplexed := range []bool{false, true} {
		l, finish := must.Get(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})
		server := NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				_ = http.NewResponseController(w).Flush()
				<-finish
				_, _ = io.WriteString(w, "whole")
			}
		}), seats, slog.New(slog.DiscardHandler))
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(multiplexed)
		protocols.SetHTTP1(!multiplexed)
		server.Protocols = new(*protocols)
		server.Protocols.SetHTTP1(true)
		d := frontOf(t, server, l)
		go func() { _ = server.Serve(l) }()
		context.AfterFunc(t.Context(), func() { _ = server.Close() })

		stream := must.Get((&http.Client{Transport: &http.Transport{Protocols: protocols}}).Get("http://" + l.Addr().String())) //nolint:bodyclose // It is closed below.
		var idle []net.Conn
		for i := range 3 * seats {
			if idle = append(idle, d.knock()); i%2 == 0 && !d.answers(idle[i]) {
				t.Fatal("a new connection was not served")
			}
		}
		_, _ = io.Copy(io.Discard, idle[0]) // It ends only if the server has closed it.
		close(finish)
		if body, err := io.ReadAll(stream.Body); string(body) != "whole" {
			t.Errorf("a stream in use gave %q, %v", body, err)
		}
		must.Pass(t, stream.Body.Close())
	}
}

// The strangers' requests never end. A reader is silent while more of them come, and then again once it has been admitted.
func TestBusyStrangersDisplaceOnlyEachOther(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			Admitted(r, transport.Key{1})
		}
	}), seats, slog.New(slog.DiscardHandler))
	server.ReadHeaderTimeout = 0
	d := frontOf(t, server, l)
	go func() { _ = server.Serve(l) }()
	context.AfterFunc(t.Context(), func() { _ = server.Close() })
	crowd := func(request string, state http.ConnState) {
		for range 3 * seats {
			conn := d.knock()
			must.Get(io.WriteString(conn, request))
			must.Await(t, "the server has the stranger", func() bool {
				found, _ := d.states.Load(conn.LocalAddr().String())
				return found == state
			})
		}
	}
	const endless = "POST / HTTP/1.1\r\nHost: cairn\r\nContent-Length: 9\r\n\r\n"
	crowd(endless, http.StateActive)
	reader := d.knock()
	if crowd(endless, http.StateActive); !d.answers(reader) {
		t.Fatal("a reader lost its connection before its first request")
	}
	crowd("HEAD", http.StateNew)
	if crowd("GET / HTTP/1.1\r\nHost: cairn\r\n\r\n", http.StateIdle); !d.answers(reader) {
		t.Error("a reader lost its connection between two requests")
	}
}
