package transport

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/cairn-sdn/cairn/internal/signed/keys"
)

// Key is the public key that identifies one end of a connection.
type Key = [keys.PublicSize]byte

// Identity is one party's self-signed certificate. Make it once, and use it for many connections.
type Identity struct {
	certificate tls.Certificate
	signer      crypto.Signer
	protocol    int64
}

// NewIdentity wraps a key in a certificate. Only the key, the Protocol and any pass in it matter: names and dates are never
// read, because the plan says which keys are trusted, and for how long.
func NewIdentity[R keys.Role](key keys.Private[R]) *Identity {
	return newIdentity(key.Signer(), Protocol)
}

// AmongPeers returns the same key's identity for the connections between controllers, which states and demands PeerProtocol.
func (id *Identity) AmongPeers() *Identity { return newIdentity(id.signer, PeerProtocol) }

func newIdentity(signer crypto.Signer, protocol int64) *Identity {
	return &Identity{tls.Certificate{Certificate: [][]byte{selfSign(signer, protocol, nil)}, PrivateKey: signer}, signer, protocol}
}

// Bearing returns the same identity with a pass in its certificate, for a server that does not know the key.
func (id *Identity) Bearing(pass []byte) *Identity {
	bearer := *id
	bearer.certificate.Certificate = [][]byte{selfSign(id.signer, id.protocol, pass)}
	return &bearer
}

// PeerPass returns the pass that a connection's other end bears, or nil.
func PeerPass(state tls.ConnectionState) []byte {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	return state.PeerCertificates[0].SubjectKeyId
}

func selfSign(signer crypto.Signer, protocol int64, pass []byte) []byte {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(protocol),
		SubjectKeyId: pass, // X.509 leaves the content of this field open.
		Subject:      pkix.Name{CommonName: "cairn"},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		panic(fmt.Sprintf("transport: signing a fixed certificate: %v", err))
	}
	return der
}

// Certificate returns the certificate and its private key, for export to other TLS clients.
func (id *Identity) Certificate() tls.Certificate { return id.certificate }

// Server returns the configuration of a listener that admits the keys for which admit returns nil.
// Admit runs before the client has proved that it holds the key, so its refusals blame nobody.
func (id *Identity) Server(admit func(Key) error) *tls.Config {
	config := id.config(admit)
	config.ClientAuth = tls.RequireAnyClientCert
	return config
}

// Client returns the configuration for a connection to the holder of one key, who must speak this identity's protocol.
func (id *Identity) Client(server Key) *tls.Config {
	config := id.config(func(key Key) error {
		if key != server {
			return errors.New("the server does not hold the key that the plan lists for it")
		}
		return nil
	})
	// This skips only the search for a certificate authority. The handshake still proves that the
	// server holds the certificate's key, and VerifyConnection still runs.
	config.InsecureSkipVerify = true
	verifyKey := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return cmp.Or(verifyKey(state), checkProtocol(state, id.protocol))
	}
	return config
}

func (id *Identity) config(admit func(Key) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{id.certificate},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := PeerKey(state)
			if err != nil {
				return err
			}
			return admit(key)
		},
	}
}

// Dial connects to the holder of a key and shakes hands. A nil dial means TCP. Under TLS 1.3, a
// server's refusal of this identity shows only at the first read.
func (id *Identity) Dial(ctx context.Context, dial DialFunc, addr string, server Key) (*tls.Conn, error) {
	if dial == nil {
		dial = TCP{}.Dial
	}
	raw, err := dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, id.Client(server))
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", addr, err)
	}
	return conn, nil
}

var errNoCertificate = errors.New("the peer sent no certificate")

// PeerKey returns the key of a connection's other end.
func PeerKey(state tls.ConnectionState) (Key, error) {
	if len(state.PeerCertificates) == 0 {
		return Key{}, errNoCertificate
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok || len(key) != keys.PublicSize {
		return Key{}, errors.New("the peer's certificate does not hold an Ed25519 key")
	}
	return Key(key), nil
}
