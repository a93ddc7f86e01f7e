package transport

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"testing"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
	"github.com/cairn-sdn/cairn/lab/kit/must"
)

func TestACallerLearnsTheProtocolThatItCannotSpeak(t *testing.T) {
	for name, c := range map[string]struct {
		serial int64
		names  []string
		want   int64
	}{
		"the same":                    {serial: Protocol},
		"a later one":                 {serial: Protocol + 1, want: Protocol + 1},
		"the first":                   {serial: FirstProtocol, want: FirstProtocol},
		"the first, by its own names": {serial: FirstProtocol, names: []string{"cairn-peer/3"}, want: FirstProtocol},
	} {
		key := keys.Generate[keys.Controller]()
		template := &x509.Certificate{SerialNumber: big.NewInt(c.serial)}
		der := must.Get(x509.CreateCertificate(rand.Reader, template, template, key.Signer().Public(), key.Signer()))
		server := (&Identity{tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.Signer()}}).Server(func(Key) error { return nil })
		client := NewIdentity(keys.Generate[keys.Reader]()).Client(key.Public().Array())
		server.NextProtos, client.NextProtos = c.names, []string{"cairn-peer"}

		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		go Accept(t.Context(), l, func(raw net.Conn) {
			defer raw.Close()
			_ = tls.Server(raw, server).HandshakeContext(t.Context())
		})
		raw := must.Get(net.Dial("tcp", l.Addr().String()))
		err := tls.Client(raw, client).HandshakeContext(t.Context())
		if other, _ := Mismatch(err); other.Theirs != c.want || (err == nil) != (c.want == 0) {
			t.Errorf("%s: protocol %d, from %v", name, other.Theirs, err)
		}
		must.Pass(t, raw.Close())
	}
}
