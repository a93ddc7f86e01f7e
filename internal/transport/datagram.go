package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
)

const (
	// MaxDatagram fits an MTU of 1,500 under IPv6 and UDP.
	MaxDatagram = 1452
	// A datagram is its channel's id, its number, and then sealed: a byte of flags, and the payload.
	datagramHeader = 16
	// MaxPayload is what one datagram carries. A message may take MaxParts of them.
	MaxPayload, MaxParts = MaxDatagram - datagramHeader - 1 - tagSize, 3
	// ChannelKeySize is the length of a channel's key.
	ChannelKeySize = 16

	moreFollows, continues = 1, 2
)

// ErrDatagram reports a datagram that is forged, repeated or overtaken.
var ErrDatagram = errors.New("bad datagram")

// Channel seals and opens the datagrams that accompany one TLS connection, which has carried its key.
// One goroutine may seal while another opens.
type Channel struct {
	ID   uint64
	aead cipher.AEAD
	// A nonce is the sender's side and the datagram's number.
	sealing, opening [12]byte
	sent, newest     uint64
	// partial is the message so far, if its next part is awaited.
	partial []byte
}

// NewChannel returns the server's end of a channel, or the client's.
func NewChannel(id uint64, key [ChannelKeySize]byte, server bool) *Channel {
	block, _ := aes.NewCipher(key[:]) // Neither fails for a key of this size.
	aead, _ := cipher.NewGCM(block)
	c := &Channel{ID: id, aead: aead}
	if server {
		c.sealing[0] = 1
	} else {
		c.opening[0] = 1
	}
	return c
}

// ChannelOf returns the id that a datagram claims, or 0.
func ChannelOf(datagram []byte) uint64 {
	if len(datagram) < datagramHeader {
		return 0
	}
	return binary.BigEndian.Uint64(datagram)
}

// Parts returns how many datagrams a message takes.
func Parts(message []byte) int { return max(len(message)+MaxPayload-1, MaxPayload) / MaxPayload }

// Seal writes one part of a message into b's memory. The parts are to be sealed in order.
func (c *Channel) Seal(b, message []byte, part int) []byte {
	var flags byte
	if message = message[part*MaxPayload:]; len(message) > MaxPayload {
		message, flags = message[:MaxPayload], moreFollows
	}
	if part > 0 {
		flags |= continues
	}
	c.sent++
	binary.BigEndian.PutUint64(c.sealing[4:], c.sent)
	b = append(append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b[:0], c.ID), c.sent), flags), message...)
	return c.aead.Seal(b[:datagramHeader], c.sealing[:], b[datagramHeader:], nil)
}

// Open takes a datagram, and returns in new memory the message that it completes, if it does.
func (c *Channel) Open(datagram []byte) (message []byte, whole bool, err error) {
	if ChannelOf(datagram) != c.ID || c.ID == 0 {
		return nil, false, ErrDatagram
	}
	number, sealed := binary.BigEndian.Uint64(datagram[8:]), datagram[datagramHeader:]
	binary.BigEndian.PutUint64(c.opening[4:], number)
	body, err := c.aead.Open(sealed[:0], c.opening[:], sealed, nil)
	if err != nil || number <= c.newest || len(body) == 0 {
		return nil, false, ErrDatagram
	}
	follows := number == c.newest+1 && c.partial != nil && len(c.partial) < MaxParts*MaxPayload
	message, c.partial, c.newest = c.partial, nil, number
	if body[0]&continues == 0 {
		message = nil
	} else if !follows {
		return nil, false, nil
	}
	if message = append(message, body[1:]...); body[0]&moreFollows != 0 {
		c.partial = message
		return nil, false, nil
	}
	return message, true, nil
}
