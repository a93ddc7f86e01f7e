package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// fitful gives a random few bytes at a time, and once the handshake is over a timeout between them.
type fitful struct {
	net.Conn
	random *rand.Rand
	shaken bool
}

func (f *fitful) Read(p []byte) (int, error) {
	if f.shaken && f.random.IntN(3) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return f.Conn.Read(p[:min(len(p), 1+f.random.IntN(1<<f.random.IntN(16)))])
}

func TestRecordsEchoWhatCryptoTLSSendsHoweverItIsCutUp(t *testing.T) {
	serverKey, clientKey := keys.Generate[keys.Controller](), keys.Generate[keys.Switch]()
	l, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for seed := range uint64(20) {
		random, sent := rand.New(rand.NewPCG(seed, 0)), make([]byte, 200_000)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent[:150_000]) // Zeros at the end look like padding.
		echoed := make(chan []byte)
		go func() {
			defer close(echoed)
			client, err := NewIdentity(clientKey).Dial(t.Context(), nil, l.Addr().String(), serverKey.Public().Array())
			if err != nil {
				return
			}
			defer client.Close()
			go func() {
				for rest := sent; len(rest) > 0; {
					n, _ := client.Write(rest[:min(len(rest), 1+random.IntN(1<<random.IntN(17)))])
					rest = rest[max(n, 1):]
				}
				_ = client.CloseWrite()
			}()
			got, _ := io.ReadAll(client)
			echoed <- got
		}()
		raw, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		conn := &fitful{Conn: raw, random: rand.New(rand.NewPCG(seed, 1))}
		server, key, err := Handshake(conn, NewIdentity(serverKey).Server(func(Key) error { return nil }))
		if err != nil || key != clientKey.Public().Array() {
			t.Fatalf("the handshake gave the key %x, and %v", key, err)
		}
		var got bytes.Buffer
		for conn.shaken = true; ; {
			if _, err := got.ReadFrom(server); err == nil {
				break
			} else if !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatal(err)
			}
		}
		if _, err := server.Write(got.Bytes()); err != nil || raw.Close() != nil || !bytes.Equal(<-echoed, sent) || server.buffer != nil {
			t.Fatalf("seed %d: the echo differs, or a buffer is kept: %v", seed, err)
		}
	}
}

func pair(t testing.TB, suite uint16, wire io.ReadWriter) (writer, reader *Records) {
	writer, reader = &Records{conn: wire}, &Records{conn: wire}
	if err := errors.Join(writer.out.derive(suite, []byte("a secret of at least some length")), reader.in.derive(suite, []byte("a secret of at least some length"))); err != nil {
		t.Fatal(err)
	}
	return writer, reader
}

func TestARecordThatIsAlteredRepeatedOrLeftOutIsRefused(t *testing.T) {
	for _, suite := range []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256} {
		var wire bytes.Buffer
		writer, _ := pair(t, suite, &wire)
		_, _ = writer.Write([]byte("one"))
		_, _ = writer.Write([]byte("two"))
		whole := wire.Bytes()
		one, two := whole[:len(whole)/2:len(whole)/2], whole[len(whole)/2:]
		read := func(b []byte) (string, error) {
			_, reader := pair(t, suite, bytes.NewBuffer(bytes.Clone(b)))
			got, err := io.ReadAll(reader)
			return string(got), err
		}
		if got, err := read(whole); got != "onetwo" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
		for want, b := range map[string][]byte{"one": append(one, one...), "": two} {
			if got, err := read(b); got != want || !errors.Is(err, ErrRecord) {
				t.Errorf("got %q, %v; want %q", got, err, want)
			}
		}
		for bit := range 8 * len(one) {
			altered := bytes.Clone(whole)
			altered[bit/8] ^= 1 << (bit % 8)
			if got, _ := read(altered); got != "" {
				t.Errorf("with bit %d altered, got %q", bit, got)
			}
		}
	}
}

func FuzzRecords(f *testing.F) {
	f.Add([]byte{applicationData, 3, 3, 0, 0}, []byte("data"))
	f.Add([]byte{applicationData, 3, 3, 0x41, 0}, make([]byte, 3000))
	f.Fuzz(func(t *testing.T, junk, data []byte) {
		var wire bytes.Buffer
		writer, reader := pair(t, tls.TLS_AES_128_GCM_SHA256, &wire)
		_, _ = writer.Write(data)
		wire.Write(junk)
		if got, _ := io.ReadAll(reader); !bytes.Equal(got, data) {
			t.Fatalf("read %d bytes, and %d were written", len(got), len(data))
		}
	})
}
