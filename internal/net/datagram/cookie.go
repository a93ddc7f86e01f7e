package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/cairn-sdn/cairn/internal/net/transport"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
)

// KeyLife is how long a server makes cookies under one key. It opens them for as long again, and clients renew theirs sooner.
const KeyLife = 24 * time.Hour

// A cookie is the ID of a CookieKey, a nonce, and a sealed grant.
const (
	idSize, addressSize = 4, 16 + 2
	cookieSize          = idSize + nonceSize + keySize + 32 + 8 + addressSize + chacha20poly1305.Overhead
)

// association names a client's key, so that many clients can share a socket. It is the start of each of its cookies' nonces.
type association [8]byte

func associationOf(cookie []byte) association { return association(cookie[idSize:]) }

// CookieKey is a server's secret.
type CookieKey struct {
	ID     uint32
	Secret [keySize]byte
}

// serverKey is a CookieKey, and the X25519 key that lasts as long.
type serverKey struct {
	CookieKey
	exchange exchange
}

func serverKeys(keys []CookieKey) (all []serverKey) {
	for _, k := range keys {
		all = append(all, serverKey{k, newExchange(ident.Sum(append([]byte("cairn datagrams' exchange"), k.Secret[:]...)))})
	}
	return all
}

// NewCookieKey returns a random key. Its ID is no protocol's number, with which a hello begins.
func NewCookieKey() CookieKey {
	var b [idSize + keySize]byte
	_, _ = rand.Read(b[:]) // It never fails.
	return CookieKey{binary.BigEndian.Uint32(b[:]) | 1<<31, [keySize]byte(b[idSize:])}
}

// grant is what a cookie says.
type grant struct {
	key    sessionKey
	holder transport.Key
	// serial orders one holder's cookies.
	serial  int64
	address [addressSize]byte
}

func nextSerial(newest int64) int64 { return max(time.Now().UnixNano(), newest+1) }

func addressBytes(a netip.AddrPort) [addressSize]byte {
	ip := a.Addr().As16()
	return [addressSize]byte(binary.BigEndian.AppendUint16(ip[:], a.Port()))
}

func (k *CookieKey) seal(name association, g grant) []byte {
	nonce := make([]byte, nonceSize)
	_, _ = rand.Read(nonce[copy(nonce, name[:]):]) // It never fails.
	cookie := append(binary.BigEndian.AppendUint32(make([]byte, 0, cookieSize), k.ID), nonce...)
	return newCipher(k.Secret[:]).Seal(cookie, nonce, slices.Concat(g.key[:], g.holder[:], binary.BigEndian.AppendUint64(nil, uint64(g.serial)), g.address[:]), nil)
}

func keyOf(keys []serverKey, cookie []byte) *serverKey {
	for i := range keys {
		if keys[i].ID == binary.BigEndian.Uint32(cookie) {
			return &keys[i]
		}
	}
	return nil
}

// openCookie returns a cookie's grant and the key that sealed it, which is nil if none of them did.
func openCookie(keys []serverKey, cookie []byte) (g grant, k *serverKey) {
	if k = keyOf(keys, cookie); k == nil {
		return g, nil
	}
	plain, err := newCipher(k.Secret[:]).Open(nil, cookie[idSize:idSize+nonceSize], cookie[idSize+nonceSize:], nil)
	if err != nil {
		return g, nil
	}
	rest := plain[keySize+len(g.holder):]
	return grant{[keySize]byte(plain), transport.Key(plain[keySize:]), int64(binary.BigEndian.Uint64(rest)), [addressSize]byte(rest[8:])}, k
}
