package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACallerLearnsTheProtocolThatItCannotSpeak(t *testing.T) {
	key := keys.Generate[keys.Controller]()
	called, caller := NewIdentity(key), NewIdentity(keys.Generate[keys.Controller]())
	for name, c := range map[string]struct {
		caller, called *Identity
		want           ProtocolError
	}{
		"the same":      {caller, called, ProtocolError{}},
		"a later one":   {caller, newIdentity(key.Signer(), 9), ProtocolError{9, Protocol}},
		"the first":     {caller, newIdentity(key.Signer(), 1), ProtocolError{1, Protocol}},
		"two peers":     {caller.AmongPeers(), called.AmongPeers(), ProtocolError{}},
		"an older peer": {caller.AmongPeers(), called, ProtocolError{Protocol, PeerProtocol}},
		"a newer peer":  {caller, called.AmongPeers(), ProtocolError{PeerProtocol, Protocol}},
	} {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go Accept(t.Context(), l, func(raw net.Conn) {
			defer raw.Close()
			_ = tls.Server(raw, c.called.Server(func(Key) error { return nil })).HandshakeContext(t.Context())
		})
		raw := must.Get(net.Dial("tcp", l.Addr().String()))
		err := tls.Client(raw, c.caller.Client(key.Public().Array())).HandshakeContext(t.Context())
		if other, _ := errors.AsType[ProtocolError](err); other != c.want || (err == nil) != (c.want == ProtocolError{}) {
			t.Errorf("%s: %+v, from %v", name, other, err)
		}
		must.Pass(t, raw.Close())
	}
}
