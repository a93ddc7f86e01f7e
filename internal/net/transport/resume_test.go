package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

func ticketing(key keys.Private[keys.Controller], admit func(Key) error) *tls.Config {
	config := NewIdentity(key).Server(admit)
	IssueTickets(config, key)
	return config
}

func admitAll(Key) error { return nil }

// meet has a client read one byte from a server, and reports whether it resumed.
func meet(t testing.TB, client, server *tls.Config) (resumed bool, err error) {
	l, err := TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		if raw, err := l.Accept(); err == nil {
			defer raw.Close()
			_, _ = tls.Server(raw, server).Write([]byte{1})
		}
	}()
	raw, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	conn := tls.Client(raw, client)
	_, err = conn.Read(make([]byte, 1))
	return conn.ConnectionState().DidResume, err
}

func TestATicketOutlastsARestartButNotTheTrustInEitherKey(t *testing.T) {
	server, other, own := keys.Generate[keys.Controller](), keys.Generate[keys.Controller](), keys.Generate[keys.Switch]()
	ticket := new(Ticket)
	client := func(of keys.Private[keys.Controller]) *tls.Config {
		config := NewIdentity(own).Client(of.Public().Array())
		ticket.Use(config)
		return config
	}
	var seen Key
	for _, restarted := range []bool{false, true, true} {
		seen = Key{}
		resumed, err := meet(t, client(server), ticketing(server, func(key Key) error { seen = key; return nil }))
		if err != nil || resumed != restarted || seen != own.Public().Array() {
			t.Fatalf("restarted %v: resumed %v as %x, %v", restarted, resumed, seen, err)
		}
	}
	for name, try := range map[string][2]*tls.Config{
		"a revoked client":              {client(server), ticketing(server, func(Key) error { return errors.New("revoked") })},
		"a server with another key":     {client(server), ticketing(other, admitAll)},
		"a server whose key is retired": {client(other), ticketing(server, admitAll)},
	} {
		if _, err := meet(t, try[0], try[1]); err == nil {
			t.Errorf("%s gets through", name)
		}
		if resumed, err := meet(t, client(server), ticketing(server, admitAll)); !resumed {
			t.Fatalf("the ticket is lost after %s: %v", name, err)
		}
	}
}

// BenchmarkHandshake times both ends, which take turns.
func BenchmarkHandshake(b *testing.B) {
	key := keys.Generate[keys.Controller]()
	for _, name := range []string{"full", "resumed"} {
		b.Run(name, func(b *testing.B) {
			client, server := NewIdentity(keys.Generate[keys.Switch]()).Client(key.Public().Array()), ticketing(key, admitAll)
			if name == "resumed" {
				new(Ticket).Use(client)
			}
			for b.Loop() {
				if _, err := meet(b, client, server); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
