// Package datagram carries messages between switches and controllers in sealed UDP datagrams. A server needs nothing but its
// cookie keys to open any client's, so its restart costs no handshake.
//
// # Keys
//
// A client's hello holds a new X25519 share, and is signed for one server. The server's welcome holds the share that goes with
// its cookie key, and is signed together with the hello. So the keys take one round trip, and prove both ends.
//
// As in Network Time Security (RFC 8915), the server seals the key and the client's identity into a cookie, which the client puts
// before each datagram. All sealing is by XChaCha20-Poly1305 under random nonces, so no restart or old disk can repeat one.
// Once a cookie key is erased, and the clients have renewed theirs, nobody can open what was sent under it.
//
// # Replays
//
// A cookie names the client's address. A datagram from any other is not acted on: it gets a smaller answer, which holds a
// cookie for that address, sealed for the client alone. So a replay redirects nothing, and a new address costs one round trip.
// The same goes for a cookie that comes after a newer one of its client's, since that may lead to where the client no longer is.
// Datagrams are numbered, and each end takes each once. A server that has restarted may take one once more.
// A hello that is replayed draws a welcome, which only its first sender can use.
//
// # Ways
//
// A server answers from the address that the client last called. A client that has no answers sends a datagram from a new socket
// to each of the server's addresses, and moves to whichever is answered first. That takes a new cookie, and no handshake.
//
// # Forms
//
//	a hello:       transport.Protocol, association, identity, share, signature, the time, padding
//	a welcome:     association, share, cookie, signature, the hello's time plus its wait at the server
//	to a server:   cookie, nonce, sealed(number, index, count, part)
//	to a client:   association, nonce, sealed(number, index, count, part)
//	a new cookie:  the same, with the number of the datagram that it answers, and a count of 0
//	a refusal:     association, the nonce of the datagram whose cookie did not open
package datagram

import (
	"bytes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/cairn-sdn/cairn/internal/net/transport"
)

const (
	// MaxMessage bounds a server's message, which is split if it must be. It is lost if any part is.
	MaxMessage = 12 << 10
	// MaxRequest bounds a client's. The largest report fits, so a switch is heard where no stream passes.
	MaxRequest = 34 << 10

	keySize, nonceSize = chacha20poly1305.KeySize, chacha20poly1305.NonceSizeX
	headerSize         = 8 + 2
	sealSize           = nonceSize + headerSize + chacha20poly1305.Overhead
	maxParts           = MaxRequest/(transport.MaxDatagram-cookieSize-sealSize) + 1
)

func newCipher(key []byte) cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(key) // Only a wrong length is an error.
	return aead
}

// sessionKey seals the datagrams of one client and server. A cipher is no more than a copy of it, so none is kept in memory of its own.
type sessionKey [keySize]byte

// part is the content of one datagram. Those of a message have consecutive numbers.
type part struct {
	number       uint64
	index, count uint8
	data         []byte
}

var buffers = sync.Pool{New: func() any { return new([transport.MaxDatagram]byte) }}

// send seals the part behind a prefix, lends the datagram to write, and returns its nonce. The seal covers the prefix, whose
// length tells the two directions apart.
func (p part) send(write func([]byte), key *sessionKey, prefix []byte) [nonceSize]byte {
	buffer := buffers.Get().(*[transport.MaxDatagram]byte)
	defer buffers.Put(buffer)
	head := buffer[:copy(buffer[:], prefix)+nonceSize]
	nonce := head[len(prefix):]
	_, _ = rand.Read(nonce) // It never fails.
	plain := append(append(binary.BigEndian.AppendUint64(head[len(head):], p.number), p.index, p.count), p.data...)
	sealed := newCipher(key[:]).Seal(plain[:0], nonce, plain, prefix)
	write(buffer[:len(head)+len(sealed)])
	return [nonceSize]byte(nonce)
}

// open returns the part that follows a prefix of some length, in room if that is large enough.
func open(key *sessionKey, room, datagram []byte, prefix int) (part, bool) {
	if len(datagram) < prefix+sealSize {
		return part{}, false
	}
	plain, err := newCipher(key[:]).Open(room[:0], datagram[prefix:prefix+nonceSize], datagram[prefix+nonceSize:], datagram[:prefix])
	if err != nil {
		return part{}, false
	}
	return part{binary.BigEndian.Uint64(plain), plain[8], plain[9], plain[headerSize:]}, true
}

// split passes on the parts of a message, numbered from *next, for datagrams with a prefix of some length.
func split(message []byte, prefix int, next *uint64, send func(part)) {
	room := transport.MaxDatagram - prefix - sealSize
	p := part{count: uint8((len(message) + room - 1) / room)}
	for p.data = range slices.Chunk(message, room) {
		p.number = *next
		send(p)
		p.index++
		*next++
	}
}

// joiner holds the last few messages of which parts are missing.
type joiner []partial

type partial struct {
	first uint64
	parts [][]byte
}

// add returns the message that a part completes, or nil. That of a lone part is its own data, and other parts are copied.
func (j *joiner) add(p part) []byte {
	const maxPartial = 4
	if p.index >= p.count || p.count > maxParts || len(p.data) == 0 {
		return nil
	}
	if p.count == 1 {
		return p.data
	}
	first := p.number - uint64(p.index)
	i := slices.IndexFunc(*j, func(m partial) bool { return m.first == first && len(m.parts) == int(p.count) })
	if i < 0 {
		if len(*j) == maxPartial {
			*j = slices.Delete(*j, 0, 1)
		}
		i, *j = len(*j), append(*j, partial{first, make([][]byte, p.count)})
	}
	parts := (*j)[i].parts
	if parts[p.index] = bytes.Clone(p.data); slices.ContainsFunc(parts, func(b []byte) bool { return b == nil }) {
		return nil
	}
	*j = slices.Delete(*j, i, i+1)
	return bytes.Join(parts, nil)
}
