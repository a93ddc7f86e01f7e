package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/proto/pb"
)

// greet serves one byte to each client that the configuration admits.
func greet(t *testing.T, config *tls.Config) string {
	l, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Accept(t.Context(), l, func(raw net.Conn) {
		defer raw.Close()
		_, _ = tls.Server(raw, config).Write([]byte{1})
	})
	return l.Addr().String()
}

func call(ctx context.Context, id *Identity, addr string, server Key) error {
	conn, err := id.Dial(ctx, nil, addr, server)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err
}

func TestBothEndsMustHoldTheirKeys(t *testing.T) {
	server, client, other := keys.Generate[keys.Controller](), keys.Generate[keys.Switch](), keys.Generate[keys.Switch]()
	admit := func(key Key) error {
		if key != client.Public().Array() {
			return errors.New("unknown")
		}
		return nil
	}
	addr, serverKey := greet(t, NewIdentity(server).Server(admit)), server.Public().Array()
	if err := call(t.Context(), NewIdentity(client), addr, serverKey); err != nil {
		t.Fatal(err)
	}
	if call(t.Context(), NewIdentity(other), addr, serverKey) == nil {
		t.Error("an unknown client was admitted")
	}
	err := call(t.Context(), NewIdentity(client), addr, other.Public().Array())
	if err == nil || !strings.Contains(err.Error(), "does not hold the key") {
		t.Errorf("the wrong server gave %v", err)
	}

	borrow := func(id *Identity) *Identity {
		id.certificate.PrivateKey = other.Signer()
		return id
	}
	if call(t.Context(), borrow(NewIdentity(client)), addr, serverKey) == nil {
		t.Error("a client with a borrowed certificate was admitted")
	}
	if call(t.Context(), NewIdentity(client), greet(t, borrow(NewIdentity(server)).Server(admit)), serverKey) == nil {
		t.Error("a server with a borrowed certificate was believed")
	}
}

func TestFrames(t *testing.T) {
	ping := &pb.Ping{Nonce: 7, Term: 3}
	want, _ := ping.MarshalVT()
	stream := AppendMessage(AppendFrame(nil, nil), ping)
	r := bytes.NewReader(stream)
	for _, want := range [][]byte{nil, want} {
		if got, err := ReadFrame(r, len(want)); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %x, %v; want %x", got, err, want)
		}
	}
	if _, err := ReadFrame(r, 1); !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %v", err)
	}
	frame := stream[FrameHeaderSize:]
	if _, err := ReadFrame(bytes.NewReader(frame), len(want)-1); !errors.Is(err, ErrFrameSize) {
		t.Errorf("over the limit: %v", err)
	}
	for n := 1; n < len(frame); n++ {
		if _, err := ReadFrame(bytes.NewReader(frame[:n]), 100); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut to %d bytes: %v", n, err)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(AppendFrame(nil, []byte("frame")))
	f.Fuzz(func(t *testing.T, b []byte) {
		payload, err := ReadFrame(bytes.NewReader(b), 64)
		if err == nil && (len(payload) > 64 || !bytes.HasPrefix(b, AppendFrame(nil, payload))) {
			t.Fatalf("read %x from %x", payload, b)
		}
	})
}
